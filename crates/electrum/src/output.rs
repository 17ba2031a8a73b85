//! What a connection writes. A long result is never copied into its line, and a long history is read as it leaves.

use std::io;

use ferro_rpc::error::RpcError;
use serde_json::value::RawValue;
use tokio::io::{AsyncWrite, AsyncWriteExt};

use crate::index::{History, Index, Item, ReadError};
use crate::session::Caller;

/// Some whole lines, or a part of one.
pub enum Part {
    Text(Vec<u8>),
    /// One copy serves all connections.
    Shared(&'static str),
    /// The start of a history's list, the rest of it, and what follows the list.
    History(Vec<u8>, Box<History>, &'static str),
}

/// One page of a history.
pub struct Page {
    items: Vec<Item>,
    /// Those as a list.
    json: Vec<u8>,
    rest: History,
}

impl From<Box<RawValue>> for Part {
    fn from(json: Box<RawValue>) -> Self {
        Self::Text(Box::<str>::from(json).into_boxed_bytes().into())
    }
}

impl Page {
    pub fn read(index: &Index, mut rest: History) -> Result<Self, ReadError> {
        let items = rest.next_page(index)?;
        let mut json = serde_json::to_vec(&items).expect("they are plain data");
        json.shrink_to_fit();
        Ok(Self { items, json, rest })
    }

    /// It and all later pages.
    pub fn show(mut self, caller: &Caller) -> Part {
        caller.note_history(&self.items);
        if self.rest.is_over() {
            return Part::Text(self.json);
        }
        self.json.pop();
        Part::History(self.json, self.rest.into(), "")
    }

    async fn following(caller: &Caller, rest: History) -> Result<Self, RpcError> {
        let mut page = caller.read_on(move |index| Self::read(index, rest)).await?;
        page.json.splice(..1, (!page.items.is_empty()).then_some(b','));
        Ok(page)
    }
}

impl Part {
    /// An object that has it as its only field.
    pub fn into_field(self, name: &str) -> Self {
        let open =
            |value: &[u8], end: &[u8]| [b"{\"", name.as_bytes(), b"\":", value, end].concat();
        match self {
            Self::Text(text) => Self::Text(open(&text, b"}")),
            Self::Shared(text) => Self::Text(open(text.as_bytes(), b"}")),
            Self::History(start, rest, _) => Self::History(open(&start, b""), rest, "}"),
        }
    }

    /// The memory that it takes of its own.
    pub fn held_bytes(&self) -> usize {
        match self {
            Self::Text(text) => text.capacity(),
            Self::Shared(_) => 0,
            Self::History(start, rest, _) => start.capacity() + rest.held_bytes(),
        }
    }

    /// What it counts as in a queue or a batch.
    pub fn weight_bytes(&self) -> usize {
        if let Self::Shared(text) = self { text.len() } else { self.held_bytes() }
    }

    /// After an error its line must not be ended, so that nobody takes a part of a history for the whole.
    pub async fn write(
        mut self,
        caller: &Caller,
        output: &mut (impl AsyncWrite + Unpin),
    ) -> io::Result<()> {
        loop {
            match self {
                Self::Text(text) => return output.write_all(&text).await,
                Self::Shared(text) => return output.write_all(text.as_bytes()).await,
                Self::History(start, rest, end) => {
                    output.write_all(&start).await?;
                    drop(start);
                    let page = Box::pin(Page::following(caller, *rest)).await;
                    self = page.map_err(io::Error::other)?.show(caller);
                    match &mut self {
                        Self::History(.., later_end) => *later_end = end,
                        Self::Text(text) => text.extend_from_slice(end.as_bytes()),
                        Self::Shared(_) => unreachable!("a page is no shared text"),
                    }
                }
            }
        }
    }
}
