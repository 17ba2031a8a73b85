//! Keeps a leader from sending entries again while they are still on their way.
//!
//! Until Raft knows where a member's log ends, it repeats its append for every answer to a heartbeat. On a slow link
//! those copies would pile up faster than they arrive. So a repeat goes without its entries. If the first was lost,
//! the answer to the repeat has them sent again.

use std::collections::BTreeMap;

use raft::eraftpb::{Message, MessageType};

/// The term of the last unanswered append to each member, and the index before its entries.
#[derive(Debug, Default)]
pub(crate) struct Appends(BTreeMap<u64, (u64, u64)>);

impl Appends {
    pub fn strip_repeat(&mut self, message: &mut Message) {
        let start = (message.term, message.index);
        if message.msg_type == MessageType::MsgAppend
            && !message.entries.is_empty()
            && self.0.insert(message.to, start) == Some(start)
        {
            message.clear_entries();
        }
    }

    pub fn handle_message(&mut self, message: &Message) {
        let answers =
            |index: u64| message.index == index || message.index > index && !message.reject;
        if message.msg_type == MessageType::MsgAppendResponse
            && self.0.get(&message.from).is_some_and(|(_, index)| answers(*index))
        {
            self.0.remove(&message.from);
        }
    }
}
