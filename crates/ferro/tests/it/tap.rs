//! A second address of a node, at which a test can count calls, make some of them late, or lose its
//! connections.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use ferro_launcher::NodeEntry;

use crate::harness::Node;

pub struct Tap {
    pub entry: NodeEntry,
    count: Arc<AtomicUsize>,
    machine: Arc<Machine>,
}

/// A machine that reboots forgets its connections, and says so only when one is used.
#[derive(Default)]
struct Machine {
    boots: AtomicUsize,
    resets: AtomicUsize,
}

impl Tap {
    /// Each request that names `method` is counted, and reaches `node` after `delay`.
    pub fn new(node: &Node, method: &'static str, delay: Duration) -> Self {
        let count = Arc::<AtomicUsize>::default();
        let counter = count.clone();
        let hold = move |bytes: &mut [u8]| {
            if String::from_utf8_lossy(bytes).contains(method) {
                counter.fetch_add(1, Relaxed);
                thread::sleep(delay);
            }
        };
        let machine = Arc::<Machine>::default();
        Self { entry: forward(node, machine.clone(), hold), count, machine }
    }

    pub fn reboot(&self) {
        self.machine.boots.fetch_add(1, Relaxed);
    }

    /// How many requests have been lost on connections from before a reboot.
    pub fn resets(&self) -> usize {
        self.machine.resets.load(Relaxed)
    }

    pub fn count(&self) -> usize {
        self.count.load(Relaxed)
    }
}

/// An address at which `guard` sees each whole request first, and says whether it goes on to `node`.
/// Each has a connection of its own, so the node may restart while one is held.
pub fn with_guard(node: &Node, guard: impl Fn(&str) -> bool + Send + Sync + 'static) -> NodeEntry {
    with_edit(node, move |request| if guard(request) { request.to_owned() } else { String::new() })
}

/// The same, but what goes on is what `edit` returns, if anything.
pub fn with_edit(node: &Node, edit: impl Fn(&str) -> String + Send + Sync + 'static) -> NodeEntry {
    let (listener, address) = (TcpListener::bind("127.0.0.1:0").unwrap(), node.address());
    let rpc = format!("http://{}", listener.local_addr().unwrap());
    let serve = Arc::new(move |near: TcpStream| {
        let (mut reader, mut request) = (BufReader::new(&near), String::new());
        while reader.read_line(&mut request)? > "\r\n".len() {}
        let head = request.to_lowercase();
        let length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
        reader
            .take(length.map_or(0, |digits| digits.parse().unwrap()))
            .read_to_string(&mut request)?;
        let request = if request.is_empty() { request } else { edit(&request) };
        if request.is_empty() {
            return Ok(());
        }
        pass(&send(address, &request)?, &near, |_| true)
    });
    thread::spawn(move || {
        for near in listener.incoming().flatten() {
            let serve = serve.clone();
            thread::spawn(move || serve(near));
        }
    });
    NodeEntry { rpc, ..node.entry.clone() }
}

/// Sends a whole request on a connection of its own, which the node closes after its reply.
pub fn send(address: SocketAddr, request: &str) -> io::Result<TcpStream> {
    let mut far = TcpStream::connect(address)?;
    far.write_all(request.replacen("\r\n", "\r\nConnection: close\r\n", 1).as_bytes())?;
    Ok(far)
}

/// A switch for a guard.
#[derive(Clone, Default)]
pub struct Gate(Arc<(AtomicBool, AtomicUsize)>);

impl Gate {
    /// An address of `node` at which requests with `word` wait while this is shut.
    pub fn before(&self, node: &Node, word: &'static str) -> NodeEntry {
        let gate = self.clone();
        with_guard(node, move |request| {
            gate.0.1.fetch_add(request.contains(word).into(), Relaxed);
            while request.contains(word) && gate.is_shut() {
                thread::sleep(Duration::from_millis(10));
            }
            true
        })
    }

    pub fn shut(&self) {
        self.0.1.store(0, Relaxed);
        self.0.0.store(true, Relaxed);
    }

    pub fn open(&self) {
        self.0.0.store(false, Relaxed);
    }

    pub fn is_shut(&self) -> bool {
        self.0.0.load(Relaxed)
    }

    /// How many such requests have come since it was last shut.
    pub fn count(&self) -> usize {
        self.0.1.load(Relaxed)
    }
}

fn forward(
    node: &Node,
    machine: Arc<Machine>,
    on_request: impl Fn(&mut [u8]) + Clone + Send + 'static,
) -> NodeEntry {
    let (listener, address) = (TcpListener::bind("127.0.0.1:0").unwrap(), node.address());
    let rpc = format!("http://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        for near in listener.incoming().flatten() {
            let Ok(far) = TcpStream::connect(address) else { continue };
            let ([near, far], on_request) = ([near, far].map(Arc::new), on_request.clone());
            let (source, sink) = (far.clone(), near.clone());
            let (machine, boot) = (machine.clone(), machine.boots.load(Relaxed));
            let on_request = move |bytes: &mut [u8]| {
                let is_known = machine.boots.load(Relaxed) == boot;
                machine.resets.fetch_add((!is_known).into(), Relaxed);
                on_request(bytes);
                is_known
            };
            thread::spawn(move || pass(&source, &sink, |_| true));
            thread::spawn(move || pass(&near, &far, on_request));
        }
    });
    NodeEntry { rpc, ..node.entry.clone() }
}

/// Ends with the source, or when `see` says no.
fn pass(
    mut source: &TcpStream,
    mut sink: &TcpStream,
    see: impl Fn(&mut [u8]) -> bool,
) -> io::Result<()> {
    let mut bytes = vec![0; 1 << 16];
    sink.set_nodelay(true)?;
    while let Ok(count @ 1..) = source.read(&mut bytes)
        && see(&mut bytes[..count])
    {
        sink.write_all(&bytes[..count])?;
    }
    sink.shutdown(Shutdown::Both)
}
