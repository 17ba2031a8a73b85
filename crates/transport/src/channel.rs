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
    /// Whether this end sends transactions in their compact form.
    pub(crate) is_compact: bool,
    /// The start of a record whose end has not arrived.
    unopened: Frames,
    /// The end of a record that the socket has not taken yet.
    unsent: Frames,
}

impl Channel {
    pub(crate) fn new(socket: Box<dyn Socket>, noise: TransportState, is_compact: bool) -> Self {
        Self { socket, noise, is_compact, unopened: Frames::default(), unsent: Frames::default() }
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

#[cfg(test)]
mod tests {
    use std::future::poll_fn;
    use std::time::Duration;

    use futures::AsyncWriteExt;
    use tokio::net::{TcpListener, TcpStream};

    use super::*;
    use crate::Identity;
    use crate::noise::{Credentials, Opening};
    use crate::socket::prepare;

    async fn pair() -> (Channel, Channel) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let dialled = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let [ours, theirs] = [dialled, listener.accept().await.unwrap().0]
            .map(|stream| prepare(stream, Default::default(), Duration::ZERO).unwrap());
        let identity = Identity::from_secret([1; 32]);
        let credentials = Credentials::new(&identity, true);
        let respond = async |mut socket| {
            let opening = Opening::receive(&mut socket).await?;
            credentials.respond(socket, opening).await
        };
        let (a, b) = tokio::join!(credentials.initiate(ours, identity.id(), None), respond(theirs));
        (a.unwrap().1, b.unwrap().1)
    }

    fn seal(channel: &mut Channel, plain: &[u8]) -> Vec<u8> {
        let mut record = vec![0; plain.len() + 16];
        let len = channel.noise.write_message(plain, &mut record).unwrap();
        [&(len as u16).to_be_bytes(), &record[..]].concat()
    }

    #[tokio::test]
    async fn a_read_opens_few_records_even_if_all_are_empty() {
        let (mut attacker, mut node) = pair().await;
        let wire: Vec<u8> = (0..1_000).flat_map(|_| seal(&mut attacker, &[])).collect();
        attacker.socket.write_all(&wire).await.unwrap();
        let mut records = 0;
        poll_fn(|cx| node.poll_read(cx, 180, |_| records += 1)).await.unwrap();
        assert_eq!(records, 10);
    }

    #[tokio::test]
    async fn records_survive_any_cut_and_only_an_unfinished_one_holds_memory() {
        let (mut sender, mut node) = pair().await;
        for (len, cut) in [(0, 1), (1, 2), (100, 117), (20_000, 3), (65_519, 65_536)] {
            let (plain, mut got) = (vec![len as u8; len], None);
            let record = seal(&mut sender, &plain);
            let (sent, ()) = tokio::join!(sender.socket.write_all(&record[..cut]), async {
                while node.unopened.waiting().len() < cut {
                    poll_fn(|cx| node.poll_read(cx, 64, |_| panic!("too soon"))).await.unwrap();
                }
            });
            sent.unwrap();
            assert!(node.allocated_bytes() >= cut);
            sender.socket.write_all(&record[cut..]).await.unwrap();
            while got.is_none() {
                poll_fn(|cx| node.poll_read(cx, 64, |bytes| got = Some(bytes.to_vec())))
                    .await
                    .unwrap();
            }
            assert_eq!((got, node.allocated_bytes()), (Some(plain), 0));
        }
    }
}
