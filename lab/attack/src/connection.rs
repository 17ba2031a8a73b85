//! A link to a node under a fresh identity, written from `docs/wire.md`.
//!
//! It shares no code with a node's transport, so it checks that document, and it can write what a
//! transport never would: empty records, and records that are cut short.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;

use ferro_chain::hashing::sha256;
use ferro_wire::peers::{Hello, PeerMessage};
use ferro_wire::{Message, Purpose};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
use ring::hmac;
use ring::signature::{Ed25519KeyPair, KeyPair};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpSocket, TcpStream};
use x25519_dalek::{PublicKey, StaticSecret};

const PROTOCOL: &[u8; 32] = b"Noise_XX_25519_ChaChaPoly_SHA256";
const PROLOGUE: &[u8] = b"ferro link 2";
const TAG_BYTES: usize = 16;
/// What one record carries of a lane.
const SEGMENT_BYTES: usize = 16_000;
/// On loopback, connections come from this many addresses, as if the attacker rented them.
const SOURCE_ADDRESSES: u8 = 20;
/// Above the ports that Linux hands out. A crowd would use those up, for the honest nodes too.
const SOURCE_PORTS: Range<u16> = 61_000..65_535;

/// The half of a link that writes.
pub struct Writer {
    pub(super) socket: OwnedWriteHalf,
    pub(super) cipher: Cipher,
}

/// The half of a link that reads.
pub struct Reader {
    socket: BufReader<OwnedReadHalf>,
    cipher: Cipher,
    /// Decrypted bytes that are not a whole segment yet.
    segments: Vec<u8>,
    lanes: [Vec<u8>; 4],
}

/// One direction's key, and the number of its next record.
#[derive(Clone)]
pub(super) struct Cipher {
    key: LessSafeKey,
    records: u64,
}

/// Opens a TCP connection that leaves nothing behind in the kernel when it is dropped.
pub(super) async fn connect(address: SocketAddr) -> io::Result<TcpStream> {
    let mut tries = 0;
    let stream = loop {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        if address.ip() == Ipv4Addr::LOCALHOST {
            let [host, high, low, ..] = random()?;
            let port =
                SOURCE_PORTS.start + u16::from_be_bytes([high, low]) % SOURCE_PORTS.len() as u16;
            socket.set_reuseaddr(true)?;
            // A system with a single loopback address refuses, and then that address has to do.
            _ = socket.bind((Ipv4Addr::new(127, 68, 0, 1 + host % SOURCE_ADDRESSES), port).into());
        }
        match socket.connect(address).await {
            Err(error) if error.kind() == io::ErrorKind::AddrNotAvailable && tries < 20 => {
                tries += 1
            }
            connected => break connected?,
        }
    };
    stream.set_nodelay(true)?;
    stream.set_zero_linger()?;
    Ok(stream)
}

/// Dials a node and shakes hands. The caller must then greet it.
pub async fn open(address: SocketAddr) -> io::Result<(Reader, Writer)> {
    let (reading, mut writing) = connect(address).await?.into_split();
    let mut reading = BufReader::new(reading);
    let (ephemeral, fixed) = (StaticSecret::from(random()?), StaticSecret::from(random()?));
    let first = PublicKey::from(&ephemeral).to_bytes();
    writing.write_all(&[&[0, 32], &first[..]].concat()).await?;
    let mut noise = Transcript { chain: *PROTOCOL, hash: *PROTOCOL };
    [PROLOGUE, &first, &[]].into_iter().for_each(|bytes| noise.mix(bytes));

    let reply = read_record(&mut reading).await?;
    let (theirs, rest) = reply.split_first_chunk::<32>().ok_or_else(garbled)?;
    let (sealed, payload) = rest.split_at_checked(32 + TAG_BYTES).ok_or_else(garbled)?;
    noise.mix(theirs);
    let their_fixed = noise.agree(&ephemeral, *theirs).open(sealed.to_vec(), &noise.hash)?;
    let mut cipher = noise.agree(&ephemeral, their_fixed.try_into().map_err(|_| garbled())?);
    noise.mix(sealed);
    cipher.open(payload.to_vec(), &noise.hash)?;
    noise.mix(payload);

    let (our_fixed, mut last) = (PublicKey::from(&fixed).to_bytes(), Vec::new());
    cipher.seal(&our_fixed, &noise.hash, &mut last);
    noise.mix(&last);
    noise.agree(&fixed, *theirs).seal(&identity_proof(&our_fixed)?, &noise.hash, &mut last);
    writing.write_all(&[&(last.len() as u16).to_be_bytes(), &last[..]].concat()).await?;

    let [outgoing, incoming] = derive_keys(&noise.chain, &[]).map(Cipher::new);
    let (segments, lanes) = Default::default();
    let reader = Reader { socket: reading, cipher: incoming, segments, lanes };
    Ok((reader, Writer { socket: writing, cipher: outgoing }))
}

/// The greeting of a peer that takes no connections and insists on a slot.
pub fn hello(network: u64, purpose: Purpose) -> Message {
    let hello = Hello {
        version: ferro_wire::VERSION,
        features: Default::default(),
        network,
        purpose,
        listen_port: 0,
        insists: true,
    };
    PeerMessage::Hello(hello).into()
}

impl Writer {
    /// Sends a message in the urgent lane, and says how many bytes that took.
    pub async fn send(&mut self, message: &Message) -> io::Result<usize> {
        let mut lane = (message.encoded_len() as u32).to_le_bytes().to_vec();
        message.encode(&mut lane);
        let mut records = Vec::with_capacity(lane.len() + lane.len() / 500 + 32);
        for piece in lane.chunks(SEGMENT_BYTES) {
            let segment = [&(piece.len() as u16).to_le_bytes(), piece].concat();
            self.cipher.append_record(&segment, &mut records);
        }
        self.socket.write_all(&records).await.map(|()| records.len())
    }
}

impl Reader {
    /// The next message. It passes over those of kinds that it does not know.
    pub async fn next(&mut self) -> io::Result<Message> {
        loop {
            while let Some(bytes) = self.lanes.iter_mut().find_map(take_message) {
                if let Ok(message) = Message::decode(&bytes) {
                    return Ok(message);
                }
            }
            let record = read_record(&mut self.socket).await?;
            self.segments.extend(self.cipher.open(record, &[])?);
            let mut rest = &self.segments[..];
            while let Some((header, body)) = rest.split_first_chunk()
                && let header = usize::from(u16::from_le_bytes(*header))
                && let Some((segment, after)) = body.split_at_checked(header & 0x3fff)
            {
                self.lanes[header >> 14].extend_from_slice(segment);
                rest = after;
            }
            self.segments = rest.to_vec();
        }
    }

    /// Throws away what comes, until the link ends.
    pub(super) async fn await_end(&mut self) {
        _ = tokio::io::copy_buf(&mut self.socket, &mut tokio::io::sink()).await;
    }
}

impl Cipher {
    fn new(key: [u8; 32]) -> Self {
        let key = UnboundKey::new(&CHACHA20_POLY1305, &key).expect("the length is right");
        Self { key: LessSafeKey::new(key), records: 0 }
    }

    /// Appends `plain` to `wire` as the next record, with its length in front.
    pub(super) fn append_record(&mut self, plain: &[u8], wire: &mut Vec<u8>) {
        wire.extend(((plain.len() + TAG_BYTES) as u16).to_be_bytes());
        self.seal(plain, &[], wire);
    }

    fn seal(&mut self, plain: &[u8], context: &[u8], wire: &mut Vec<u8>) {
        let (start, nonce) = (wire.len(), self.next_nonce());
        wire.extend_from_slice(plain);
        let tag =
            self.key.seal_in_place_separate_tag(nonce, Aad::from(context), &mut wire[start..]);
        wire.extend_from_slice(tag.expect("a record is short").as_ref());
    }

    fn open(&mut self, mut record: Vec<u8>, context: &[u8]) -> io::Result<Vec<u8>> {
        let nonce = self.next_nonce();
        let plain = self.key.open_in_place(nonce, Aad::from(context), &mut record);
        let length = plain.map_err(|_| garbled())?.len();
        record.truncate(length);
        Ok(record)
    }

    fn next_nonce(&mut self) -> Nonce {
        let mut nonce = [0; 12];
        nonce[4..].copy_from_slice(&self.records.to_le_bytes());
        self.records += 1;
        Nonce::assume_unique_for_key(nonce)
    }
}

/// Noise's symmetric state: the chaining key, and the hash of the handshake so far.
struct Transcript {
    chain: [u8; 32],
    hash: [u8; 32],
}

impl Transcript {
    fn mix(&mut self, bytes: &[u8]) {
        self.hash = sha256(&[&self.hash, bytes]);
    }

    fn agree(&mut self, ours: &StaticSecret, theirs: [u8; 32]) -> Cipher {
        let [chain, key] = derive_keys(&self.chain, ours.diffie_hellman(&theirs.into()).as_bytes());
        self.chain = chain;
        Cipher::new(key)
    }
}

fn derive_keys(chain: &[u8], material: &[u8]) -> [[u8; 32]; 2] {
    let mac = |key: &[u8], data: &[u8]| -> [u8; 32] {
        let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), data);
        tag.as_ref().try_into().expect("SHA-256 gives 32 bytes")
    };
    let key = mac(chain, material);
    let first = mac(&key, &[1]);
    [first, mac(&key, &[&first[..], &[2]].concat())]
}

/// A new ed25519 key, and that key's signature over our Noise key.
fn identity_proof(noise_key: &[u8]) -> io::Result<Vec<u8>> {
    let identity = Ed25519KeyPair::from_seed_unchecked(&random()?).map_err(|_| garbled())?;
    let signature = identity.sign(&[b"ferro static key:", noise_key].concat());
    let key = identity.public_key().as_ref();
    Ok([key, signature.as_ref()].concat())
}

async fn read_record(socket: &mut BufReader<OwnedReadHalf>) -> io::Result<Vec<u8>> {
    let mut record = vec![0; socket.read_u16().await?.into()];
    socket.read_exact(&mut record).await.map(|_| record)
}

fn take_message(lane: &mut Vec<u8>) -> Option<Vec<u8>> {
    let end = 4 + u32::from_le_bytes(*lane.first_chunk()?) as usize;
    let message = lane.get(4..end)?.to_vec();
    lane.drain(..end);
    Some(message)
}

fn random() -> io::Result<[u8; 32]> {
    let mut bytes = [0; 32];
    getrandom::fill(&mut bytes).map(|()| bytes).map_err(io::Error::other)
}

fn garbled() -> io::Error {
    io::ErrorKind::InvalidData.into()
}
