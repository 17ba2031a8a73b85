//! An encrypted byte stream: Noise records, each a big-endian `u16` length and that many bytes.
//!
//! A call does a bounded amount of work whatever the records hold. All links of a thread share the
//! buffers that records are opened and sealed in, so a link owns memory only for a record that is
//! half read or half written, and that memory is counted.

use std::cell::RefCell;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use futures::{AsyncRead, AsyncWrite};
use snow::TransportState;

use crate::frames::Frames;
use crate::socket::Socket;

const PREFIX_BYTES: usize = size_of::<u16>();
const MAX_RECORD_BYTES: usize = PREFIX_BYTES + u16::MAX as usize;

thread_local! {
    /// Room for one record, sealed and plain.
    static SCRATCH: RefCell<[Vec<u8>; 2]> = RefCell::new([0; 2].map(|_| vec![0; MAX_RECORD_BYTES]));
}

pub(crate) struct Channel {
    socket: Box<dyn Socket>,
    noise: TransportState,
    /// The start of a record whose end has not arrived.
    unopened: Frames,
    /// The end of a record that the socket has not taken yet.
    unsent: Frames,
}

impl Channel {
    pub(crate) fn new(socket: Box<dyn Socket>, noise: TransportState) -> Self {
        Self { socket, noise, unopened: Frames::default(), unsent: Frames::default() }
    }

    /// Reads from the socket once, and shows `take` what is in each record that is then whole. It
    /// reads at most `limit_bytes`, or the rest of the current record if that is more.
    pub(crate) fn poll_read(
        &mut self,
        cx: &mut Context<'_>,
        limit_bytes: usize,
        mut take: impl FnMut(&[u8]),
    ) -> Poll<io::Result<()>> {
        SCRATCH.with_borrow_mut(|[sealed, plain]| {
            let start = self.unopened.waiting();
            let missing = record_len(start).map_or(0, |len| len - start.len());
            let room = &mut sealed[..limit_bytes.max(missing)];
            let len = ready!(Pin::new(&mut self.socket).poll_read(cx, room))?;
            if len == 0 {
                return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
            }
            let mut open = |bytes: &[u8]| open_records(&mut self.noise, bytes, plain, &mut take);
            if start.is_empty() {
                self.unopened.extend(&sealed[open(&sealed[..len])?..len]);
            } else {
                self.unopened.extend(&sealed[..len]);
                let opened = open(self.unopened.waiting())?;
                self.unopened.consume(opened);
            }
            Poll::Ready(Ok(()))
        })
    }

    /// Seals what `fill` writes as one record, and offers it to the socket. Call it only when
    /// [`poll_flush`](Self::poll_flush) is ready.
    pub(crate) fn write(
        &mut self,
        cx: &mut Context<'_>,
        fill: impl FnOnce(&mut [u8]) -> usize,
    ) -> io::Result<()> {
        SCRATCH.with_borrow_mut(|[sealed, plain]| {
            let len = fill(plain);
            let (prefix, body) = sealed.split_at_mut(PREFIX_BYTES);
            let len = self.noise.write_message(&plain[..len], body).map_err(invalid)?;
            prefix.copy_from_slice(&(len as u16).to_be_bytes());
            let record = &sealed[..PREFIX_BYTES + len];
            let written = Pin::new(&mut self.socket).poll_write(cx, record);
            // After a failure the record stays too, so that the next flush reports it again.
            let taken = if let Poll::Ready(Ok(len)) = written { len } else { 0 };
            self.unsent.extend(&record[taken..]);
            Ok(())
        })
    }

    /// Ready once the socket has taken all that was written.
    pub(crate) fn poll_flush(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        while let rest @ [_, ..] = self.unsent.waiting() {
            let len = ready!(Pin::new(&mut self.socket).poll_write(cx, rest))?;
            self.unsent.consume(len);
        }
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    /// Tells the peer that nothing follows.
    pub(crate) fn poll_close(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_close(cx)
    }

    pub(crate) fn allocated_bytes(&self) -> usize {
        self.unopened.allocated_bytes() + self.unsent.allocated_bytes()
    }
}

/// Opens the whole records at the start of `bytes`, and returns their length.
fn open_records(
    noise: &mut TransportState,
    bytes: &[u8],
    plain: &mut [u8],
    take: &mut impl FnMut(&[u8]),
) -> io::Result<usize> {
    let mut rest = bytes;
    while let Some(record) = record_len(rest).and_then(|len| rest.split_off(..len)) {
        let len = noise.read_message(&record[PREFIX_BYTES..], plain).map_err(invalid)?;
        take(&plain[..len]);
    }
    Ok(bytes.len() - rest.len())
}

/// The length of the record that `bytes` start with, its prefix included.
fn record_len(bytes: &[u8]) -> Option<usize> {
    Some(PREFIX_BYTES + usize::from(u16::from_be_bytes(*bytes.first_chunk()?)))
}

fn invalid(error: snow::Error) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error)
}
