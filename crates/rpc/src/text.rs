//! The text of replies, within bounds on memory: for one answer, for one reply, and for all together.

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};

use axum::body::{Body, Bytes};
use axum::http::header::CONTENT_LENGTH;
use axum::response::{IntoResponse, Response};
use futures_util::stream;
use tokio::time::Instant;

use crate::error::{Code, RpcError};
use crate::limit::Permit;
use crate::roles::Role;

/// Stops one request from exhausting memory. No answer is longer, and no call of a batch is run once
/// the answers before it are.
const MAX_REPLY_BYTES: usize = 512 << 20;
/// Stops many clients, or a few that do not read, from doing so together.
const ALL_REPLIES_BYTES: usize = 2 << 30;
/// An answer of this size is always written, so that a change is never made and then not reported.
const SMALL_BYTES: usize = 1 << 20;
/// The step by which room is taken.
const STEP_BYTES: usize = 128 << 10;
/// A long text is kept in pieces of this size. One buffer would be copied as it grew, and the allocator could
/// seldom use the old ones again.
const PIECE_BYTES: usize = 256 << 10;

/// The memory that a server's large replies share. Clones share it.
#[derive(Clone, Debug)]
pub struct Budget {
    reply_bytes: usize,
    all_bytes: usize,
    /// A batch goes on until its reply is so long, even if there is no room.
    sure_bytes: usize,
    taken_bytes: Arc<AtomicUsize>,
    /// When a reply last found no room.
    last_shortage: Arc<Mutex<Option<Instant>>>,
}

/// Part of a [`Budget`], until it is dropped.
#[derive(Debug)]
pub struct Share {
    budget: Budget,
    bytes: usize,
}

/// A reply, as it grows and until it has been sent. Writing to it fails at a bound.
#[derive(Debug)]
pub struct Text {
    /// All but the last piece, and their length.
    full: Vec<Vec<u8>>,
    full_bytes: usize,
    last: Vec<u8>,
    share: Share,
    /// Where the answer that is being written starts.
    answer_start: usize,
    /// The room of the parts that are written as they are sent.
    held: Vec<Share>,
    /// The room that its request took, which covers answers that are written whatever the budget says.
    pub(crate) elements: Option<Permit>,
}

impl Default for Budget {
    fn default() -> Self {
        Self::new(MAX_REPLY_BYTES, ALL_REPLIES_BYTES)
    }
}

impl Budget {
    pub(crate) fn new(reply_bytes: usize, all_bytes: usize) -> Self {
        Self {
            reply_bytes,
            all_bytes,
            sure_bytes: SMALL_BYTES,
            taken_bytes: Arc::default(),
            last_shortage: Arc::default(),
        }
    }

    /// As much of it as callers in `role` may use. Outsiders leave a quarter to the others.
    pub fn for_role(&self, role: Role) -> Self {
        match role.is_outsider() {
            true => {
                Self { all_bytes: self.all_bytes / 4 * 3, sure_bytes: STEP_BYTES, ..self.clone() }
            }
            false => self.clone(),
        }
    }

    pub(crate) fn was_short_since(&self, moment: Instant) -> bool {
        *self.last_shortage() >= Some(moment)
    }

    fn last_shortage(&self) -> MutexGuard<'_, Option<Instant>> {
        self.last_shortage.lock().expect("nothing panics while it holds this")
    }

    /// Room for a reply of this length, if there is any.
    pub fn take(&self, bytes: usize) -> Option<Share> {
        self.take_beyond(SMALL_BYTES, bytes)
    }

    /// Room for what a reply must repeat of its request, before any of that is run.
    pub(crate) fn take_for_echo(&self, bytes: usize) -> Option<Share> {
        self.take_beyond(self.sure_bytes, bytes)
    }

    fn take_beyond(&self, sure_bytes: usize, bytes: usize) -> Option<Share> {
        let mut share = Share { budget: self.clone(), bytes: 0 };
        share.cover(bytes);
        (!share.is_overdrawn(sure_bytes)).then_some(share)
    }
}

impl Share {
    /// Takes or gives back room, to fit a reply of this length. A small one takes none.
    fn cover(&mut self, bytes: usize) {
        let bytes = bytes - bytes % STEP_BYTES;
        if bytes != self.bytes {
            self.budget.taken_bytes.fetch_add(bytes, Relaxed);
            self.budget.taken_bytes.fetch_sub(std::mem::replace(&mut self.bytes, bytes), Relaxed);
        }
    }

    /// If it is, the clients that are slow to take their replies make way.
    fn is_overdrawn(&self, sure_bytes: usize) -> bool {
        let is_overdrawn = self.bytes >= sure_bytes
            && self.budget.taken_bytes.load(Relaxed) > self.budget.all_bytes;
        if is_overdrawn {
            *self.budget.last_shortage() = Some(Instant::now());
        }
        is_overdrawn
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.cover(0);
    }
}

impl Text {
    pub(crate) fn new(budget: &Budget) -> Self {
        let share = Share { budget: budget.clone(), bytes: 0 };
        Self {
            full: Vec::new(),
            full_bytes: 0,
            last: Vec::with_capacity(1 << 10),
            share,
            answer_start: 0,
            held: Vec::new(),
            elements: None,
        }
    }

    /// The last piece and where it starts, for adding parts whose length no client chooses.
    pub fn unbounded(&mut self) -> (&mut Vec<u8>, usize) {
        (&mut self.last, self.full_bytes)
    }

    /// Its length.
    pub fn size_bytes(&self) -> usize {
        self.full_bytes + self.last.len()
    }

    /// A copy in one piece.
    pub fn to_vec(&self) -> Vec<u8> {
        Vec::from_iter(self.full.iter().chain([&self.last]).map(Vec::as_slice)).concat()
    }

    /// Its pieces, in order. It keeps its room until the last is dropped.
    pub fn into_pieces(mut self) -> impl Iterator<Item = Bytes> {
        self.share.cover(self.size_bytes());
        let full = std::mem::take(&mut self.full).into_iter().map(Bytes::from);
        full.chain([Bytes::from_owner(LastPiece(self))])
    }

    /// Adds what must be written whatever the budget says. It is counted all the same.
    #[inline]
    pub(crate) fn append(&mut self, mut bytes: &[u8]) {
        while self.last.len() + bytes.len() > PIECE_BYTES {
            let fitting;
            (fitting, bytes) = bytes.split_at(PIECE_BYTES.saturating_sub(self.last.len()));
            self.last.reserve_exact(fitting.len());
            self.last.extend_from_slice(fitting);
            self.full_bytes += self.last.len();
            self.full.push(std::mem::replace(&mut self.last, Vec::with_capacity(PIECE_BYTES)));
        }
        self.last.extend_from_slice(bytes);
    }

    /// An error if the answer that was just written is not short, and has no room. It is for those that report no
    /// change, and so can be taken back.
    pub fn check_answer(&mut self) -> Result<(), RpcError> {
        let sure_bytes = self.share.budget.sure_bytes;
        self.share.cover(self.size_bytes());
        let is_long = self.size_bytes() - self.answer_start >= sure_bytes;
        match is_long && self.share.is_overdrawn(sure_bytes) {
            true => Err(Code::Misc.because(NO_ROOM)),
            false => Ok(()),
        }
    }

    /// Takes room for memory that the reply keeps in use, apart from its text, until it has been sent.
    pub fn hold(&mut self, bytes: usize) -> Result<(), RpcError> {
        self.held.push(self.share.budget.take(bytes).ok_or_else(|| Code::Misc.because(NO_ROOM))?);
        Ok(())
    }

    /// An error if no further call should be run. `unwritten_bytes` belong to the reply too.
    pub(crate) fn check_room(&mut self, unwritten_bytes: usize) -> Result<(), RpcError> {
        self.share.cover(self.size_bytes());
        if self.size_bytes() + unwritten_bytes > self.share.budget.reply_bytes {
            return Err(Code::Misc.because("Not run: the batch's reply is already too large"));
        }
        match self.share.is_overdrawn(self.share.budget.sure_bytes) {
            true => Err(not_run()),
            false => Ok(()),
        }
    }

    pub(crate) fn start_answer(&mut self) {
        self.answer_start = self.size_bytes();
    }

    pub(crate) fn take_answer_back(&mut self) {
        while self.full_bytes > self.answer_start
            && let Some(piece) = self.full.pop()
        {
            self.full_bytes -= piece.len();
            self.last = piece;
        }
        self.last.truncate(self.answer_start - self.full_bytes);
        if self.share.bytes > self.size_bytes() {
            self.last.shrink_to_fit();
            self.share.cover(self.size_bytes());
        }
    }

    fn make_room(&mut self, length: usize) -> io::Result<()> {
        let limit = self.share.budget.reply_bytes;
        if length - self.answer_start > limit {
            return Err(io::Error::other(format!(
                "The answer takes over {limit} bytes; ask for less"
            )));
        }
        self.share.cover(length);
        if self.share.is_overdrawn(SMALL_BYTES) {
            return Err(io::Error::other(NO_ROOM));
        }
        Ok(())
    }
}

/// Why a large answer is not given just now.
pub const NO_ROOM: &str = "too many large replies are under way; try again";

pub(crate) fn not_run() -> RpcError {
    Code::Misc.because(format!("Not run: {NO_ROOM}"))
}

impl io::Write for Text {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let length = self.size_bytes() + bytes.len();
        if length >= self.answer_start.max(self.share.bytes) + SMALL_BYTES {
            self.make_room(length)?;
        }
        self.append(bytes);
        Ok(bytes.len())
    }

    #[inline]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.write(bytes).map(drop)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl IntoResponse for Text {
    fn into_response(mut self) -> Response {
        if self.full.is_empty() {
            self.share.cover(self.size_bytes());
            return Body::from(Bytes::from_owner(LastPiece(self))).into_response();
        }
        let length = [(CONTENT_LENGTH, self.size_bytes())];
        let pieces = stream::iter(self.into_pieces().map(io::Result::Ok));
        (length, Body::from_stream(pieces)).into_response()
    }
}

struct LastPiece(Text);

impl AsRef<[u8]> for LastPiece {
    fn as_ref(&self) -> &[u8] {
        &self.0.last
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    /// Writes an answer of so many small steps, or takes it back.
    fn answer(text: &mut Text, steps: usize) -> bool {
        text.start_answer();
        let written = (0..2 * steps).try_for_each(|_| text.write_all(&[0; SMALL_BYTES / 2]));
        written.inspect_err(|_| text.take_answer_back()).is_ok()
    }

    #[test]
    fn a_reply_keeps_room_for_what_it_has_yet_to_write() {
        let budget = Budget::new(8 * SMALL_BYTES, 8 * SMALL_BYTES);
        let [mut first, mut second] = [(); 2].map(|()| Text::new(&budget.for_role(Role::ReadOnly)));
        assert!(first.hold(6 * SMALL_BYTES).is_ok() && second.hold(2 * SMALL_BYTES).is_err());
        assert!(Text::new(&budget.for_role(Role::Operator)).hold(2 * SMALL_BYTES).is_ok());
        drop(first);
        assert!(second.hold(2 * SMALL_BYTES).is_ok());
    }

    #[test]
    fn an_answer_a_reply_and_all_replies_together_each_have_a_bound() {
        let budget = Budget::new(4 * SMALL_BYTES, 7 * SMALL_BYTES);
        let [mut first, mut second] = [(); 2].map(|()| Text::new(&budget));
        assert!(!answer(&mut first, 5) && first.to_vec().is_empty());
        assert!(answer(&mut first, 3) && first.check_room(0).is_ok());
        assert!(answer(&mut first, 3) && first.check_room(0).is_err());

        assert!(!answer(&mut second, 2) && budget.take(2 * SMALL_BYTES).is_none());
        assert!(second.write_all(b"small").is_ok() && second.check_room(0).is_ok());
        drop(first);
        assert!(answer(&mut second, 2));
    }

    #[test]
    fn a_long_text_is_in_pieces_of_one_size_and_loses_only_what_is_taken_back() {
        let (mut text, mut expected) = (Text::new(&Budget::default()), Vec::new());
        let lengths = [1, PIECE_BYTES - 1, 3 * PIECE_BYTES + 7, 0, PIECE_BYTES];
        for (byte, length) in (0..).zip(lengths) {
            text.start_answer();
            text.write_all(&vec![0xff; 2 * length]).unwrap();
            text.take_answer_back();
            text.write_all(&vec![byte; length]).unwrap();
            expected.extend(vec![byte; length]);
        }
        let pieces = Vec::from_iter(text.into_pieces());
        assert!(pieces.iter().all(|piece| piece.len() <= PIECE_BYTES));
        assert!(pieces.concat() == expected);
    }

    #[test]
    fn unread_answers_of_under_a_megabyte_have_a_bound_together() {
        let budget = Budget::new(8 * SMALL_BYTES, 8 * SMALL_BYTES).for_role(Role::Stranger);
        let unread = Vec::from_iter((0..100).map_while(|_| {
            let mut text = Text::new(&budget);
            text.write_all(&[0; SMALL_BYTES / 2]).unwrap();
            text.check_answer().ok().map(|()| text.into_response())
        }));
        assert_eq!(unread.len(), 12);
    }
}
