//! A second address of a node, at which a test can count calls and make some of them late.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use ferro_launcher::NodeEntry;

use crate::harness::Node;

pub struct Tap {
    pub entry: NodeEntry,
    count: Arc<AtomicUsize>,
}

impl Tap {
    /// Each request that names `method` is counted, and reaches `node` after `delay`.
    pub fn new(node: &Node, method: &'static str, delay: Duration) -> Self {
        let (listener, address) = (TcpListener::bind("127.0.0.1:0").unwrap(), node.address());
        let rpc = format!("http://{}", listener.local_addr().unwrap());
        let tap = Self { entry: NodeEntry { rpc, ..node.entry.clone() }, count: Arc::default() };
        let count = tap.count.clone();
        let hold = move |bytes: &[u8]| {
            if String::from_utf8_lossy(bytes).contains(method) {
                count.fetch_add(1, Relaxed);
                thread::sleep(delay);
            }
        };
        thread::spawn(move || {
            for near in listener.incoming().flatten() {
                let Ok(far) = TcpStream::connect(address) else { continue };
                let ([near, far], hold) = ([near, far].map(Arc::new), hold.clone());
                let (source, sink) = (far.clone(), near.clone());
                thread::spawn(move || pass(&source, &sink, |_| {}));
                thread::spawn(move || pass(&near, &far, hold));
            }
        });
        tap
    }

    pub fn count(&self) -> usize {
        self.count.load(Relaxed)
    }
}

fn pass(mut source: &TcpStream, mut sink: &TcpStream, hold: impl Fn(&[u8])) -> io::Result<()> {
    let mut bytes = vec![0; 1 << 16];
    sink.set_nodelay(true)?;
    while let Ok(count @ 1..) = source.read(&mut bytes) {
        hold(&bytes[..count]);
        sink.write_all(&bytes[..count])?;
    }
    sink.shutdown(Shutdown::Both)
}
