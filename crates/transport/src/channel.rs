//! An encrypted byte stream: Noise records, each a big-endian `u16` length and that many bytes.
//!
//! A call does a bounded amount of work whatever the records hold. All links of a thread share the
//! buffer that records are opened and sealed in, so a link owns memory only for a record that is
//! half read or half written, and that memory is counted.

use std::cell::RefCell;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use futures::{AsyncRead, AsyncWrite};

use crate::cipher::{RecordKey, TAG_BYTES};
use crate::frames::Frames;
use crate::socket::Socket;

const PREFIX_BYTES: usize = size_of::<u16>();
const MAX_RECORD_BYTES: usize = PREFIX_BYTES + u16::MAX as usize;
/// The most that one record holds, which its reader must have whole before it can use any.
pub(crate) const RECORD_BYTES: usize = 14 * 1024;
/// A system call, and a packet on a path that takes large ones, cost more than sealing these.
const RECORDS_PER_WRITE: usize = 4;

thread_local! {
    /// Room for the longest record, or for the records of one write.
    static SCRATCH: RefCell<Vec<u8>> = RefCell::new(vec![0; MAX_RECORD_BYTES]);
}

pub(crate) struct Channel {
    socket: Box<dyn Socket>,
    sealing: RecordKey,
    opening: RecordKey,
    /// Whether this end sends transactions in their compact form.
    pub(crate) is_compact: bool,
    /// The start of a record whose end has not arrived.
    unopened: Frames,
    /// The end of a write that the socket has not taken yet.
    unsent: Frames,
    /// Whether the socket has refused bytes since there was last nothing to send. What is sealed can no longer be
    /// overtaken, so a slow path gets one record at a time.
    is_congested: bool,
}

impl Channel {
    pub(crate) fn new(
        socket: Box<dyn Socket>,
        [sealing, opening]: [RecordKey; 2],
        is_compact: bool,
    ) -> Self {
        let (unopened, unsent) = Default::default();
        Self { socket, sealing, opening, is_compact, unopened, unsent, is_congested: false }
    }

    /// Reads from the socket once, and shows `take` what is in each record that is then whole. It
    /// reads at most `limit_bytes`, or the rest of the current record if that is more.
    pub(crate) fn poll_read(
        &mut self,
        cx: &mut Context<'_>,
        limit_bytes: usize,
        mut take: impl FnMut(&[u8]),
    ) -> Poll<io::Result<()>> {
        SCRATCH.with_borrow_mut(|sealed| {
            let start = self.unopened.waiting();
            let missing = record_len(start).map_or(0, |len| len - start.len());
            let room = &mut sealed[..limit_bytes.max(missing)];
            let len = ready!(Pin::new(&mut self.socket).poll_read(cx, room))?;
            if len == 0 {
                return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
            }
            let (key, mut read) = (&mut self.opening, &mut sealed[..len]);
            // Only the end of a record that has begun is copied to it. The rest is opened where it is.
            while let start @ [_, ..] = self.unopened.waiting()
                && !read.is_empty()
            {
                let missing = record_len(start).unwrap_or(PREFIX_BYTES) - start.len();
                let (end, rest) = read.split_at_mut(missing.min(read.len()));
                self.unopened.extend(end);
                let opened = open_records(key, self.unopened.waiting_mut(), &mut take)?;
                self.unopened.consume(opened);
                read = rest;
            }
            let opened = open_records(key, read, &mut take)?;
            self.unopened.extend(&read[opened..]);
            Poll::Ready(Ok(()))
        })
    }

    /// Has `fill` write a few records, until it has nothing, and offers them to the socket. Returns whether there were
    /// any. Call it only when [`poll_flush`](Self::poll_flush) is ready.
    pub(crate) fn write(
        &mut self,
        cx: &mut Context<'_>,
        mut fill: impl FnMut(&mut [u8]) -> usize,
    ) -> bool {
        SCRATCH.with_borrow_mut(|sealed| {
            let mut end = 0;
            for _ in 0..if self.is_congested { 1 } else { RECORDS_PER_WRITE } {
                let (prefix, body) = sealed[end..].split_at_mut(PREFIX_BYTES);
                let len = match fill(&mut body[..RECORD_BYTES]) {
                    0 => break,
                    len => len + TAG_BYTES,
                };
                self.sealing.seal(&mut body[..len]);
                prefix.copy_from_slice(&(len as u16).to_be_bytes());
                end += PREFIX_BYTES + len;
            }
            if end == 0 {
                self.is_congested = false;
                return false;
            }
            let written = Pin::new(&mut self.socket).poll_write(cx, &sealed[..end]);
            // After a failure the records stay too, so that the next flush reports it again.
            let taken = if let Poll::Ready(Ok(len)) = written { len } else { 0 };
            self.unsent.extend(&sealed[taken..end]);
            self.is_congested |= taken < end;
            true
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
    key: &mut RecordKey,
    bytes: &mut [u8],
    take: &mut impl FnMut(&[u8]),
) -> io::Result<usize> {
    let (len, mut rest) = (bytes.len(), bytes);
    while let Some(record) = record_len(rest).and_then(|len| rest.split_off_mut(..len)) {
        take(key.open(&mut record[PREFIX_BYTES..])?);
    }
    Ok(len - rest.len())
}

/// The length of the record that `bytes` start with, its prefix included.
fn record_len(bytes: &[u8]) -> Option<usize> {
    Some(PREFIX_BYTES + usize::from(u16::from_be_bytes(*bytes.first_chunk()?)))
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;
    use std::time::Duration;

    use futures::AsyncWriteExt;
    use tokio::net::{TcpListener, TcpStream};

    use super::*;
    use crate::Identity;
    use crate::cipher::Cipher;
    use crate::noise::{Credentials, Opening};
    use crate::pass::PassMaker;
    use crate::socket::prepare;

    async fn pair() -> (Channel, Channel) {
        pair_of([Cipher::of_this_host(); 2], None).await
    }

    async fn pair_of(ciphers: [Cipher; 2], passes: Option<&PassMaker>) -> (Channel, Channel) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let dialled = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let [ours, theirs] = [dialled, listener.accept().await.unwrap().0]
            .map(|stream| prepare(stream, Default::default(), Duration::ZERO).unwrap());
        let identity = Identity::from_secret([1; 32]);
        let [dialler, listener] = ciphers.map(|cipher| Credentials::new(&identity, cipher, true));
        let respond = async |mut socket| {
            let opening = Opening::receive(&mut socket).await?;
            listener.respond(socket, opening).await
        };
        let (a, b) = tokio::join!(dialler.initiate(ours, identity.id(), passes), respond(theirs));
        let (caller, channel) = b.unwrap();
        assert_eq!(caller.pass_key.is_some(), passes.is_some());
        (a.unwrap().1, channel)
    }

    fn seal(channel: &mut Channel, plain: &[u8]) -> Vec<u8> {
        let mut record = [plain, &[0; TAG_BYTES]].concat();
        channel.sealing.seal(&mut record);
        [&(record.len() as u16).to_be_bytes(), &record[..]].concat()
    }

    #[tokio::test]
    async fn a_link_uses_aes_only_if_both_ends_want_it() {
        use Cipher::{AesGcm, ChaChaPoly};
        let builder = Identity::from_secret([1; 32]).id();
        let makers = PassMaker::for_builders(&[builder]);
        for passes in [None, Some(&*makers[&builder])] {
            for (wanted, agreed) in [
                ([AesGcm, AesGcm], AesGcm),
                ([AesGcm, ChaChaPoly], ChaChaPoly),
                ([ChaChaPoly, AesGcm], ChaChaPoly),
                ([ChaChaPoly, ChaChaPoly], ChaChaPoly),
            ] {
                let mut ends = <[Channel; 2]>::from(pair_of(wanted, passes).await);
                for _ in 0..2 {
                    let [from, to] = &mut ends;
                    assert_eq!(from.sealing.cipher, agreed);
                    let mut record = seal(from, b"a package");
                    assert_eq!(to.opening.open(&mut record[PREFIX_BYTES..]).unwrap(), b"a package");
                    ends.reverse();
                }
            }
        }
    }

    #[tokio::test]
    async fn a_path_that_refuses_bytes_gets_one_record_at_a_time_until_it_has_caught_up() {
        let (mut sender, mut node) = pair().await;
        let write = async |sender: &mut Channel, len| {
            let mut records = 0;
            let mut fill = |_: &mut [u8]| {
                records += 1;
                len
            };
            poll_fn(|cx| Poll::Ready(sender.write(cx, &mut fill))).await;
            records
        };
        while sender.allocated_bytes() == 0 {
            assert_eq!(write(&mut sender, RECORD_BYTES).await, RECORDS_PER_WRITE);
        }
        for (len, records) in [(RECORD_BYTES, 1), (0, 1), (1, RECORDS_PER_WRITE)] {
            let flush = |cx: &mut Context<'_>| {
                while node.poll_read(cx, RECORD_BYTES, |_| {}).is_ready() {}
                sender.poll_flush(cx)
            };
            poll_fn(flush).await.unwrap();
            assert_eq!(write(&mut sender, len).await, records);
        }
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
    async fn records_come_in_order_whatever_the_reads_cut_off() {
        let (mut sender, mut node) = pair().await;
        let sent = Vec::from_iter((0..60).map(|len| vec![len as u8; len]));
        for limit_bytes in 1..200 {
            let wire: Vec<u8> = sent.iter().flat_map(|plain| seal(&mut sender, plain)).collect();
            sender.socket.write_all(&wire).await.unwrap();
            let mut got = Vec::new();
            while got.len() < sent.len() {
                let mut take = |bytes: &[u8]| got.push(bytes.to_vec());
                poll_fn(|cx| node.poll_read(cx, limit_bytes, &mut take)).await.unwrap();
            }
            assert_eq!((&got, node.allocated_bytes()), (&sent, 0), "{limit_bytes}");
        }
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
