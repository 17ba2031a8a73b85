//! What links cost: CPU for each message, and memory for each link.
//!
//! Two threads each hold one end of every link. One sends messages of uneven sizes on random links
//! at random times; the other checks each, and echoes it.

use std::net::Ipv4Addr;
use std::time::Duration;

use clap::Parser;
use ferro_transport::{Config, Event, Identity, Transport};
use ferro_wire::peers::{MAX_CONTACTS, PeerMessage};
use ferro_wire::{Contact, LinkId, Message};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::time::{ClockId, clock_gettime};
use tokio::time::{Instant, timeout_at};

#[derive(Clone, Copy, Parser)]
struct Args {
    #[arg(long, default_value_t = 16)]
    links: u64,
    /// Messages a second, in each direction
    #[arg(long, default_value_t = 500.0)]
    rate: f64,
    #[arg(long, default_value_t = 5_000)]
    messages: u32,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

fn main() {
    let args = Args::parse();
    let before_kib = resident_kib();
    let (publish, published) = std::sync::mpsc::channel();
    let echo = std::thread::spawn(move || block_on(echo(args, publish)));
    let (idle_kib, used_kib) = block_on(drive(args, published.recv().unwrap()));
    let per_end = |kib: u64| (kib - before_kib) as f64 / (2 * args.links) as f64;
    println!(
        "{:.1} us of CPU to read and write a message; {:.1} KiB a link idle, {:.1} after use",
        echo.join().unwrap().as_secs_f64() * 1e6 / f64::from(args.messages),
        per_end(idle_kib),
        per_end(used_kib),
    );
}

/// Echoes all the messages, and returns this thread's CPU time from the first to the last.
async fn echo(args: Args, publish: std::sync::mpsc::Sender<Contact>) -> Duration {
    let identity = Identity::from_secret([1; 32]);
    let mut transport = Transport::new(&identity, Config::default());
    let address = transport.listen((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
    publish.send(Contact { id: identity.id(), address }).unwrap();
    let (mut links, mut echoed, mut first, mut last) = (0, 0, None, Duration::ZERO);
    loop {
        match transport.next_event().await {
            Event::Incoming(incoming) => {
                links += 1;
                transport.accept(LinkId(links), incoming);
            }
            Event::Message { link, message } => {
                first.get_or_insert_with(thread_cpu);
                transport.send(link, &message);
                echoed += 1;
                if echoed == args.messages {
                    last = thread_cpu();
                }
            }
            Event::Up { .. } => {}
            _ => return last - first.unwrap(),
        }
    }
}

/// Returns the process's memory with idle links, and after the traffic.
async fn drive(args: Args, contact: Contact) -> (u64, u64) {
    let mut transport = Transport::new(&Identity::from_secret([2; 32]), Config::default());
    for link in 0..args.links {
        transport.dial(LinkId(link), contact);
        assert!(matches!(transport.next_event().await, Event::Up { .. }));
    }
    let idle_kib = resident_kib();
    let mut rng = SmallRng::seed_from_u64(args.seed);
    let (mut due, mut unsent, mut unechoed) = (Instant::now(), args.messages, args.messages);
    while unechoed > 0 {
        if let Ok(event) = timeout_at(due, transport.next_event()).await {
            let Event::Message { message, .. } = event else { panic!("{event:?}") };
            let Message::Peer(PeerMessage::Contacts(echoed)) = message else { panic!() };
            assert!(echoed.iter().all(|each| *each == contact));
            unechoed -= 1;
        }
        while unsent > 0 && due <= Instant::now() {
            let message = PeerMessage::Contacts(vec![contact; rng.random_range(1..=MAX_CONTACTS)]);
            transport.send(LinkId(rng.random_range(0..args.links)), &message.into());
            due += Duration::from_secs_f64(-(1.0 - rng.random::<f64>()).ln() / args.rate);
            unsent -= 1;
        }
    }
    (idle_kib, resident_kib())
}

fn block_on<T>(work: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(work)
}

fn thread_cpu() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

fn resident_kib() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:"));
    line.and_then(|line| line.trim_end_matches("kB").trim().parse().ok()).unwrap_or(0)
}
