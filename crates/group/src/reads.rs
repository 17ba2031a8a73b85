//! Confirms that a member has applied all that was committed before some moment, by Raft's read index.

use std::collections::VecDeque;
use std::time::Duration;

use ferro_wire::{Moment, Reader, Writer};
use raft::ReadState;

/// A question or its answer may be lost.
const ASK_AGAIN: Duration = Duration::from_millis(60);
/// Later answers confirm the same tokens, so a member that cannot apply need not keep them all.
const MAX_ANSWERS: usize = 1024;

#[derive(Debug, Default)]
pub(crate) struct Reads {
    issued: u64,
    asked: u64,
    ask_again_at: Moment,
    /// Makes each question unlike every other. Raft matches acknowledgements to a question by its bytes, and then
    /// confirms all that came before it. So one that came twice would confirm those by an old acknowledgement.
    questions: u64,
    answered: u64,
    /// Tokens, each with the index that must be applied first.
    answers: VecDeque<(u64, u64)>,
    confirmed: u64,
}

impl Reads {
    pub fn issue(&mut self) -> u64 {
        self.issued += 1;
        self.issued
    }

    /// One question for every token so far. `least_index` must be applied too before they are confirmed.
    pub fn poll_question(&mut self, run: u64, least_index: u64, now: Moment) -> Option<Vec<u8>> {
        if self.answered == self.issued || (self.asked == self.issued && now < self.ask_again_at) {
            return None;
        }
        (self.asked, self.ask_again_at) = (self.issued, now + ASK_AGAIN);
        self.questions += 1;
        let mut question = Vec::new();
        question.u64(run).varint(self.issued).varint(least_index).varint(self.questions);
        Some(question)
    }

    pub fn handle_answer(&mut self, run: u64, answer: &ReadState) {
        let mut reader = Reader::new(&answer.request_ctx);
        if let (Ok(asker), Ok(token), Ok(least_index)) =
            (reader.u64(), reader.varint(), reader.varint())
            && asker == run
            && (self.answered + 1..=self.issued).contains(&token)
        {
            self.answers.truncate(MAX_ANSWERS - 1);
            self.answers.push_back((token, answer.index.max(least_index)));
            self.answered = token;
        }
    }

    /// The entries that an answer waits for may never be committed, so the new leader is asked.
    pub fn handle_leader_change(&mut self) {
        self.answers.clear();
        (self.asked, self.answered) = (self.confirmed, self.confirmed);
    }

    pub fn is_confirmed(&self, token: u64) -> bool {
        token <= self.confirmed
    }

    pub fn poll_confirmed(&mut self, applied: u64) -> Option<u64> {
        (self.confirmed, _) = self.answers.pop_front_if(|(_, index)| *index <= applied)?;
        Some(self.confirmed)
    }
}
