//! Floods the first builder of a local network from below the level of packages, and times honest
//! couriers meanwhile: one that is new for each question, and one that keeps its link. All of them
//! share one address. Read the builder's `/metrics` afterwards for its longest turn.

use std::collections::{BTreeSet, VecDeque};
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use clap::{Parser, ValueEnum};
use ferro_daemon::config::NetworkFile;
use ferro_transport::{Config, Event, Identity, Transport};
use ferro_wire::peers::{Hello, PeerMessage};
use ferro_wire::{Contact, Lane, LinkId, MAX_MESSAGE_BYTES, Message, Purpose, VERSION, Writer};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpSocket;
use tokio::time::{sleep, timeout};

const THREADS: usize = 3;
const DIALS_PER_THREAD: usize = 64;
/// The shortest transaction: one input and no output.
const TINY_TX: [u8; 51] = {
    let mut tx = [0; 51];
    (tx[0], tx[4]) = (2, 1);
    tx
};

static OPENED: AtomicU64 = AtomicU64::new(0);
static SENT_BYTES: AtomicU64 = AtomicU64::new(0);

#[derive(Parser)]
struct Args {
    /// The network file
    network: PathBuf,
    attack: Attack,
    #[arg(long, default_value_t = 15_000)]
    links: usize,
    #[arg(long, default_value_t = 100)]
    mb_per_s: u64,
    /// How long to measure, once the links are open
    #[arg(long, default_value_t = 10)]
    seconds: u64,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Attack {
    /// The shortest messages, which get each link paused
    Pings,
    /// The shortest questions that a builder answers
    Asks,
    /// The same, and the answers are never read
    Deaf,
    /// Offers of 512 tiny transactions
    Offers,
    /// The longest message, full of tiny transactions, which ends each link
    Decoding,
    /// A part of the longest message, and then nothing
    Halves,
    /// A handshake and one bad byte, again and again
    Churn,
    /// The first message of a handshake, again and again
    Handshakes,
}

#[derive(Clone, Copy)]
struct Target {
    contact: Contact,
    network: u64,
}

fn main() {
    let args = Args::parse();
    let network = NetworkFile::load(&args.network).unwrap().network();
    let target = Target { contact: network.published[0], network: network.id };
    assert!(target.contact.address.ip().is_loopback(), "only for a network on this machine");
    let (attack, links, rate) = (args.attack, args.links / THREADS, args.mb_per_s * 1_000_000);
    for _ in 0..THREADS {
        thread::spawn(move || match attack {
            Attack::Handshakes => block_on(start_handshakes(target)),
            _ => block_on(flood(target, attack, links, rate / THREADS as u64)),
        });
    }
    while OPENED.load(Relaxed) < (links * THREADS) as u64 {
        thread::sleep(Duration::from_millis(10));
    }
    let (opened, sent, span) = (OPENED.load(Relaxed), SENT_BYTES.load(Relaxed), args.seconds);
    let end = Instant::now() + Duration::from_secs(span);
    let kept = thread::spawn(move || block_on(probe(target, end, true)));
    println!("new link:  {}", block_on(probe(target, end, false)));
    println!("kept link: {}", kept.join().unwrap());
    let (opened, sent) = (OPENED.load(Relaxed) - opened, SENT_BYTES.load(Relaxed) - sent);
    println!("attacker: {} connections/s, {} MB/s", opened / span, sent / span / 1_000_000);
}

/// Keeps `links` links open, and tops their queues up in turn, at `bytes_per_s` in all.
async fn flood(target: Target, attack: Attack, links: usize, bytes_per_s: u64) {
    let (mut transport, bytes) = (new_transport(), ammunition(attack));
    let (mut dialling, mut up, mut ring) = (BTreeSet::new(), BTreeSet::new(), VecDeque::new());
    let (mut named, mut queued, mut counted, mut start) = (0, 0, 0, None);
    loop {
        while dialling.len() < DIALS_PER_THREAD && dialling.len() + up.len() < links {
            named += 1;
            dialling.insert(LinkId(named));
            transport.dial(LinkId(named), target.contact);
        }
        let until = Instant::now() + Duration::from_millis(2);
        while let Some(left) = until.checked_duration_since(Instant::now())
            && let Ok(event) = timeout(left, transport.next_event()).await
        {
            match event {
                Event::Up { link, .. } => {
                    OPENED.fetch_add(1, Relaxed);
                    dialling.remove(&link);
                    up.insert(link);
                    ring.push_back(link);
                    // Links that misbehave get their identity banned, which only a greeting shows.
                    if !matches!(attack, Attack::Decoding | Attack::Churn) {
                        transport.send(link, &hello(target));
                    }
                    if attack == Attack::Deaf {
                        transport.pause(link, transport.now() + Duration::from_hours(1));
                    }
                }
                Event::Down { link, .. } => _ = (dialling.remove(&link), up.remove(&link)),
                _ => {}
            }
        }
        if named < links as u64 && attack != Attack::Churn {
            continue;
        }
        let allowed = start.get_or_insert_with(Instant::now).elapsed().as_secs_f64();
        for _ in 0..ring.len().min(200) {
            let link = ring.pop_front().unwrap();
            if !up.contains(&link) {
                continue;
            }
            let is_due = (queued as f64) < allowed * bytes_per_s as f64;
            if is_due && transport.buffered_bytes(link) == 0 {
                transport.send_unframed(link, Lane::Usual, &bytes);
                queued += bytes.len();
                if matches!(attack, Attack::Halves | Attack::Decoding | Attack::Churn) {
                    continue;
                }
            }
            ring.push_back(link);
        }
        let sent = transport.total_traffic().sent_bytes;
        SENT_BYTES.fetch_add(sent - std::mem::replace(&mut counted, sent), Relaxed);
    }
}

/// What a link is topped up with.
fn ammunition(attack: Attack) -> Vec<u8> {
    let frame = |body: &[u8]| [&(body.len() as u32).to_le_bytes(), body].concat();
    let mut body = Vec::new();
    match attack {
        Attack::Pings => frame(&[0, 2, 0, 0, 0, 0]).repeat(400),
        Attack::Asks | Attack::Deaf => frame(&ask()).repeat(100),
        Attack::Offers => {
            frame(body.bytes(&[3, 0, 0, 0, 0, 0, 0]).varint(512).bytes(&TINY_TX.repeat(512)))
        }
        Attack::Decoding => {
            let package = [&[64], &*TINY_TX.repeat(64)].concat();
            frame(body.bytes(&[1, 5]).varint(160).bytes(&package.repeat(160)))
        }
        Attack::Halves => frame(&vec![0; MAX_MESSAGE_BYTES])[..MAX_MESSAGE_BYTES / 16].to_vec(),
        Attack::Churn | Attack::Handshakes => frame(&[0xff]),
    }
}

/// Opens sockets as fast as it can, and begins a handshake on each. It keeps more of them open than
/// a node does.
async fn start_handshakes(target: Target) {
    let (mut open, first_message) = (VecDeque::new(), [&[0, 32], &[9; 32][..]].concat());
    loop {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_zero_linger().unwrap();
        if let Ok(mut stream) = socket.connect(target.contact.address).await {
            stream.write_all(&first_message).await.ok();
            OPENED.fetch_add(1, Relaxed);
            open.push_back(stream);
            open.drain(..open.len().saturating_sub(1_500));
        }
    }
}

/// Asks questions until `end`, and describes how long the answers took. Like a courier, it dials
/// again 100 ms after a failure.
async fn probe(target: Target, end: Instant, keeps_link: bool) -> String {
    let (mut transport, mut link, mut is_up) = (new_transport(), LinkId(0), false);
    let (mut waits, mut failures) = (Vec::new(), 0);
    while Instant::now() < end {
        let start = Instant::now();
        loop {
            if is_up {
                transport.send_frame(link, Lane::Usual, &ask());
            } else {
                link.0 += 1;
                transport.dial(link, target.contact);
            }
            is_up = await_answer(&mut transport, link, target).await;
            if is_up {
                break;
            }
            failures += 1;
            sleep(Duration::from_millis(100)).await;
        }
        waits.push(start.elapsed());
        if !keeps_link {
            transport.close(link);
            is_up = false;
        }
        sleep(Duration::from_millis(if keeps_link { 1_000 } else { 50 })).await;
    }
    waits.sort();
    let ms = |percent: usize| waits[(waits.len() - 1) * percent / 100].as_millis();
    let (count, [p50, p90, most]) = (waits.len(), [50, 90, 100].map(ms));
    format!("{count} answers, p50 {p50} ms, p90 {p90} ms, longest {most} ms, {failures} links lost")
}

/// Says whether the builder answered before the link ended.
async fn await_answer(transport: &mut Transport, ours: LinkId, target: Target) -> bool {
    loop {
        match transport.next_event().await {
            Event::Up { link, .. } => {
                transport.send(link, &hello(target));
                transport.send_frame(link, Lane::Usual, &ask());
            }
            Event::Message { message: Message::Courier(_), .. } => return true,
            Event::Down { link, .. } if link == ours => return false,
            _ => {}
        }
    }
}

/// "Do you hold this txid?"
fn ask() -> Vec<u8> {
    [&[3, 1, 0, 0, 0, 0, 0, 1], &[7; 32][..]].concat()
}

fn hello(Target { network, .. }: Target) -> Message {
    let purpose = Purpose::Courier;
    PeerMessage::Hello(Hello {
        version: VERSION,
        features: Default::default(),
        network,
        purpose,
        listen_port: 0,
        insists: true,
    })
    .into()
}

fn new_transport() -> Transport {
    let mut secret = [0; 32];
    getrandom::fill(&mut secret).unwrap();
    let config = Config { max_total_bytes: 1 << 30, ..Config::default() };
    Transport::new(&Identity::from_secret(secret), config)
}

fn block_on<T>(work: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(work)
}
