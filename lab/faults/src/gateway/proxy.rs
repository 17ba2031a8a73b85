//! Stands between the gateways and one node, and delays, reorders and loses calls and replies.

use std::io;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::witness::lock;

/// Delays are spread evenly over the orders of magnitude from a millisecond up to this.
const LONGEST_DELAY_MS: f64 = 4_000.0;
/// A gateway asks for the tip twenty times a second. If those calls went wrong as often as others,
/// no node would ever count as up, and little else would be tested.
const PROBES_SPARED: u32 = 20;

pub(super) struct Proxy {
    /// Where gateways reach it.
    pub url: String,
    node: String,
    /// How long each call and each reply is on its way.
    distance: Duration,
    /// How many calls in a hundred go wrong.
    pub percent: AtomicU32,
    /// While this is set, nothing passes. What was sent meanwhile arrives afterwards.
    pub is_cut: watch::Sender<bool>,
    rng: Mutex<ChaCha8Rng>,
}

/// What becomes of one call.
#[derive(Clone, Copy, PartialEq)]
enum Mishap {
    LateCall,
    LateReply,
    LostCall,
    LostReply,
    /// The connection breaks at once, and the call arrives later all the same.
    Straggler,
}

impl Proxy {
    /// Serves the node at `node_url` for as long as the runtime lasts.
    pub async fn start(
        node_url: &str,
        distance: Duration,
        percent: u32,
        seed: u64,
    ) -> io::Result<Arc<Self>> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let proxy = Arc::new(Self {
            url: format!("http://{}", listener.local_addr()?),
            node: node_url.trim_start_matches("http://").trim_end_matches('/').to_owned(),
            distance,
            percent: percent.into(),
            is_cut: watch::Sender::new(false),
            rng: ChaCha8Rng::seed_from_u64(seed).into(),
        });
        let server = proxy.clone();
        tokio::spawn(async move {
            while let Ok((gateway, _)) = listener.accept().await {
                tokio::spawn(server.clone().serve(gateway));
            }
        });
        Ok(proxy)
    }

    async fn serve(self: Arc<Self>, gateway: TcpStream) -> io::Result<()> {
        let node = TcpStream::connect(&self.node).await?;
        [&gateway, &node].iter().try_for_each(|stream| stream.set_nodelay(true))?;
        let [mut gateway, mut node] = [gateway, node].map(BufReader::new);
        let distance = Some(self.distance).filter(|distance| !distance.is_zero());
        loop {
            let call = read_message(&mut gateway).await?;
            if call.starts_with(b"GET /events") {
                node.write_all(&call).await?;
                return self.stream(node, gateway).await;
            }
            let (mishap, delay) = self.draw(&call).unzip();
            match mishap {
                Some(Mishap::LostCall) => return Ok(()),
                Some(Mishap::Straggler) => gateway.shutdown().await?,
                _ => {}
            }
            let is_late = matches!(mishap, Some(Mishap::LateCall | Mishap::Straggler));
            self.hold(delay.filter(|_| is_late).or(distance)).await;
            node.write_all(&call).await?;
            let reply = read_message(&mut node).await?;
            if matches!(mishap, Some(Mishap::LostReply | Mishap::Straggler)) {
                return Ok(());
            }
            self.hold(delay.filter(|_| !is_late).or(distance)).await;
            gateway.write_all(&reply).await?;
        }
    }

    async fn stream(
        &self,
        mut node: BufReader<TcpStream>,
        mut gateway: BufReader<TcpStream>,
    ) -> io::Result<()> {
        let mut bytes = vec![0; 1 << 16];
        loop {
            let count = node.read(&mut bytes).await.unwrap_or(0);
            self.hold(None).await;
            if count == 0 {
                return Ok(());
            }
            gateway.write_all(&bytes[..count]).await?;
        }
    }

    async fn hold(&self, delay: Option<Duration>) {
        if let Some(delay) = delay {
            sleep(delay).await;
        }
        _ = self.is_cut.subscribe().wait_for(|is_cut| !is_cut).await;
    }

    fn draw(&self, call: &[u8]) -> Option<(Mishap, Duration)> {
        use Mishap::*;
        let is_probe = call.ends_with(br#""id":0,"method":"getblockchaininfo"}]"#)
            || String::from_utf8_lossy(call).contains(r#""method":"getgroupinfo""#);
        let (mut rng, out_of) = (lock(&self.rng), if is_probe { 100 * PROBES_SPARED } else { 100 });
        rng.random_ratio(self.percent.load(Relaxed), out_of).then(|| {
            let mishap =
                [LateCall, LateReply, LostCall, LostReply, Straggler][rng.random_range(0..5)];
            (mishap, Duration::from_secs_f64(LONGEST_DELAY_MS.powf(rng.random()) / 1e3))
        })
    }
}

/// One HTTP request or response, whose head gives the length of any body.
async fn read_message(stream: &mut BufReader<TcpStream>) -> io::Result<Vec<u8>> {
    let (mut message, mut body_bytes) = (Vec::new(), 0);
    while !message.ends_with(b"\r\n\r\n") {
        let start = message.len();
        if stream.read_until(b'\n', &mut message).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let line = String::from_utf8_lossy(&message[start..]).to_lowercase();
        if let Some(length) = line.strip_prefix("content-length:") {
            body_bytes = length.trim().parse().map_err(io::Error::other)?;
        }
    }
    let head_bytes = message.len();
    message.resize(head_bytes + body_bytes, 0);
    stream.read_exact(&mut message[head_bytes..]).await?;
    Ok(message)
}
