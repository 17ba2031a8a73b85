//! Two byte streams over one channel, as yamux streams.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use ferro_relay::Direction;
use ferro_relay::wire::{Lane, Message, WireError};
use futures::{AsyncRead, AsyncWrite};
use yamux::{Connection, Mode, Stream};

use crate::frames::Frames;
use crate::handshake::Channel;

const READ_BYTES: usize = 16 * 1024;

/// The two lanes of a link, in both directions. Each end opens two streams, and only writes to them.
pub(crate) struct Lanes {
    connection: Connection<Channel>,
    writers: Vec<Stream>,
    readers: [Option<Stream>; 2],
    outgoing: [Frames; 2],
    incoming: [Frames; 2],
}

impl Lanes {
    pub(crate) fn new(channel: Channel, direction: Direction) -> Self {
        let mode = if direction == Direction::Outbound { Mode::Client } else { Mode::Server };
        let mut config = yamux::Config::default();
        config.set_max_num_streams(4).set_max_connection_receive_window(Some(4 << 20));
        Self {
            connection: Connection::new(channel, config, mode),
            writers: Vec::new(),
            readers: Default::default(),
            outgoing: Default::default(),
            incoming: Default::default(),
        }
    }

    /// Where to put what is to be sent in a lane.
    pub(crate) fn queue(&mut self, lane: Lane) -> &mut Frames {
        &mut self.outgoing[lane as usize]
    }

    pub(crate) fn unsent_bytes(&self) -> usize {
        self.outgoing.iter().map(|frames| frames.waiting().len()).sum()
    }

    pub(crate) fn unread_bytes(&self) -> usize {
        self.incoming.iter().map(|frames| frames.waiting().len()).sum()
    }

    /// Writes what is queued, urgent first. Ready once all of it is in the socket.
    pub(crate) fn poll_send(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        while self.writers.len() < 2 {
            let stream = ready!(self.connection.poll_new_outbound(cx)).map_err(io::Error::other)?;
            self.writers.push(stream);
        }
        if self.unsent_bytes() == 0 {
            return Poll::Ready(Ok(()));
        }
        for (stream, frames) in self.writers.iter_mut().zip(&mut self.outgoing) {
            while !frames.waiting().is_empty() {
                match Pin::new(&mut *stream).poll_write(cx, frames.waiting())? {
                    Poll::Ready(len) => frames.consume(len),
                    Poll::Pending => break,
                }
            }
        }
        self.drive(cx)?;
        if self.unsent_bytes() == 0 { Poll::Ready(Ok(())) } else { Poll::Pending }
    }

    /// The next whole message that has been read, urgent first.
    pub(crate) fn pop(&mut self) -> Option<Result<Message, WireError>> {
        self.incoming.iter_mut().find_map(Frames::pop)
    }

    pub(crate) fn discard_unread(&mut self) {
        self.incoming = Default::default();
    }

    /// Reads a bounded amount.
    pub(crate) fn poll_receive(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let driven = self.drive(cx);
        let mut buffer = [0; READ_BYTES];
        for (stream, frames) in self.readers.iter_mut().zip(&mut self.incoming) {
            let Some(stream) = stream else { continue };
            if let Poll::Ready(len @ 1..) = Pin::new(stream).poll_read(cx, &mut buffer)? {
                frames.extend(&buffer[..len]);
                return Poll::Ready(Ok(()));
            }
        }
        driven?;
        Poll::Pending
    }

    /// Writes what is queued, and then tells the peer that nothing follows.
    pub(crate) fn poll_close(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.unsent_bytes() > 0 {
            ready!(self.poll_send(cx))?;
        }
        self.connection.poll_close(cx).map_err(io::Error::other)
    }

    fn drive(&mut self, cx: &mut Context<'_>) -> io::Result<()> {
        while let Poll::Ready(next) = self.connection.poll_next_inbound(cx) {
            let stream = next.ok_or(io::ErrorKind::UnexpectedEof)?.map_err(io::Error::other)?;
            let lane = usize::from(stream.id().val() > 2);
            self.readers[lane] = Some(stream);
        }
        Ok(())
    }
}
