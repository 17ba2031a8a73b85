//! A narrated tour: a rescue, a pin, a replacement cycle and a cheat, on a small network under traffic.

use std::error::Error;
use std::fmt::Display;
use std::path::Path;
use std::time::Duration;

use ferro_actors::StoryError;
use ferro_actors::channel::{Channel, anchor_child};
use ferro_actors::{Actor, until};
use ferro_chain::Tx;
use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_launcher::{NodeEntry, ScratchNetwork};
use ferro_load::LoadError;
use ferro_measure::{Report, Seconds};
use ferro_transport::Latency;
use ferro_workload::{FIRST_ATTACKER_COIN, Profile};
use tokio::time::{Instant, sleep};

const NODES: usize = 12;
const BUILDERS: usize = 4;
const TX_PER_S: f64 = 200.0;
/// With the ten seconds that it is then given to settle, the traffic lasts as long as the story.
const TRAFFIC: Duration = Duration::from_secs(22);
/// Time to read a line.
const PAUSE: Duration = Duration::from_millis(1_000);
const FEE_SAT: u64 = 6_000;

/// Whatever stopped the story or the traffic around it.
pub type Failure = Box<dyn Error + Send + Sync>;

/// Starts a network with `program`, which is the `ferro` binary, and tells the story on standard
/// output. With `stay`, it then keeps traffic and blocks coming until the future is dropped.
pub async fn run(program: &Path, stay: bool) -> Result<(), Failure> {
    println!("Starting {NODES} nodes, {BUILDERS} of them builders, as if spread over the world...");
    let options = ferro_launcher::Options {
        nodes: NODES,
        builders: BUILDERS,
        block_interval_s: 0,
        outbound: 4,
        latency: Latency::World,
        ..ferro_launcher::Options::default()
    };
    let network = ScratchNetwork::start(program, options).await?;
    let actor = |index: usize| Actor::new(&network.nodes()[index]);
    let story = Story { builder: actor(0)?, mallory: actor(NODES - 2)?, alice: actor(NODES - 1)? };
    println!("They are up. Other wallets now send {TX_PER_S} transactions a second.");

    let background = async { Ok(traffic(&network, TRAFFIC).await?) };
    let telling = async { story.tell().await.map_err(Failure::from) };
    let ((), report) = tokio::try_join!(telling, background)?;
    println!(
        "\nMeanwhile {} other transactions were accepted, and {:.1}% reached the builders.\n\
         Other channels were rescued too, 99% of them within {} s.",
        report.traffic.accepted_txs,
        report.delivery.percent(),
        Seconds(report.p99_s),
    );
    if !report.passed() {
        return Err(format!("the background traffic failed its checks\n{report}").into());
    }
    if stay {
        return linger(&network, &story.builder).await;
    }
    println!("Stopping the nodes. `ferro demo --stay` leaves them running for you to try.");
    Ok(())
}

struct Story {
    alice: Actor,
    mallory: Actor,
    builder: Actor,
}

impl Story {
    async fn tell(&self) -> Result<(), StoryError> {
        self.plain_rescue().await?;
        let channel = Channel::new(3, Utxo::genesis(2), Utxo::genesis(3));
        let fee_sat = self.pin(&channel).await?;
        self.cycle(&channel, fee_sat).await?;
        self.cheat().await
    }

    async fn plain_rescue(&self) -> Result<(), StoryError> {
        heading("1. A rescue").await;
        let rescue = Channel::new(3, Utxo::genesis(0), Utxo::genesis(1)).rescue(FEE_SAT);
        say("Alice", "must close a channel. Its commitment was signed long ago, with no fee.")
            .await;
        let refusal = self.alice.be_refused(&rescue[..1]).await?;
        say("the node", format!("refuses it alone: \"{}\".", refusal.reason)).await;
        say("Alice", format!("adds a child that pays {FEE_SAT} sat, and submits the two.")).await;
        self.deliver(&rescue).await?;
        self.confirm(&rescue[1]).await
    }

    /// Returns the fee that beat the pin.
    async fn pin(&self, channel: &Channel) -> Result<u64, StoryError> {
        heading("2. A pin").await;
        let pin = channel.pin(Utxo::genesis(FIRST_ATTACKER_COIN), [0, 1_000], 10);
        self.mallory.place(&pin).await?;
        until("the pin to reach Alice", async || self.alice.holds(&pin[1]).await).await?;
        say("Mallory", "blocks another channel with her own commitment and a big, slow child.")
            .await;
        let refusal = self.alice.be_refused(&channel.rescue(FEE_SAT)).await?;
        let reason = refusal.reason;
        let quote = refusal.shortfall_sat.ok_or_else(|| StoryError::Refused(reason.clone()))?;
        say("Alice", format!("is refused: \"{reason}\", {quote} sat short.")).await;
        self.alice.be_refused(&channel.rescue(FEE_SAT + quote - 1)).await?;
        say("Alice", format!("adds {} sat, and is refused again. She adds {quote}.", quote - 1))
            .await;
        self.deliver(&channel.rescue(FEE_SAT + quote)).await?;
        Ok(FEE_SAT + quote)
    }

    async fn cycle(&self, channel: &Channel, fee_sat: u64) -> Result<(), StoryError> {
        heading("3. Replacement cycling").await;
        let [commitment, child] = channel.rescue(fee_sat);
        let coin = Utxo::genesis(FIRST_ATTACKER_COIN + 1);
        let rival = anchor_child(&commitment, coin.clone()).fee_sat(fee_sat + 1_000).build();
        until("the rescue to reach Mallory", async || self.mallory.holds(&child).await).await?;
        self.mallory.place(&[rival]).await?;
        say("Mallory", "outbids Alice's child with one of her own.").await;
        until("Alice's child to be displaced", async || {
            let status = self.alice.status(&child).await?;
            Ok(status.state == "waiting" && !self.builder.holds(&child).await?)
        })
        .await?;
        say("the node", "tells Alice that her package is \"waiting\".").await;

        say("Mallory", "replaces her child with an unrelated payment. Now nobody pays.").await;
        let start = Instant::now();
        self.mallory.place(&[TxBuilder::new([coin]).fee_sat(fee_sat + 2_000).build()]).await?;
        let receipts = self.receipts(&child, start).await?;
        say("Alice", format!("does nothing, and her package comes back. {receipts}")).await;
        self.confirm(&child).await
    }

    async fn cheat(&self) -> Result<(), StoryError> {
        heading("4. A cheat").await;
        let funding = Utxo::genesis(4);
        let revoked = TxBuilder::new([funding.clone()]).fee_sat(FEE_SAT).build();
        let justice = TxBuilder::new([Utxo::of(&revoked, 0)]).fee_sat(FEE_SAT).build();
        self.alice.arm(&justice, funding.outpoint).await?;
        say("Alice", "signs the justice for a state that Mallory has revoked, and goes offline.")
            .await;
        let state = self.alice.status(&justice).await?.state;
        say("the node", format!("keeps it \"{state}\", and shows it to nobody.")).await;

        say("Mallory", "has a builder confirm that state, which no pool has seen.").await;
        let start = Instant::now();
        self.builder.mine_exactly(std::slice::from_ref(&revoked)).await?;
        let receipts = self.receipts(&justice, start).await?;
        say("the node", format!("sends the justice by itself. {receipts}")).await;
        self.confirm(&justice).await?;
        until("the cheat to be listed", async || {
            Ok(self.alice.first_spender().await? == Some(revoked.txid()))
        })
        .await?;
        say("Alice", "comes back, finds the cheat in `listspends`, and has the whole channel.")
            .await;
        Ok(())
    }

    async fn deliver(&self, rescue: &[Tx; 2]) -> Result<(), StoryError> {
        let start = Instant::now();
        self.alice.place(rescue).await?;
        let saved_ms = start.elapsed().as_millis();
        let receipts = self.receipts(&rescue[1], start).await?;
        say("the node", format!("accepts the package, and has it on disk in {saved_ms} ms.")).await;
        say("builders", format!("have it. {receipts}")).await;
        Ok(())
    }

    async fn receipts(&self, child: &Tx, start: Instant) -> Result<String, StoryError> {
        until("every builder's receipt", async || {
            let status = self.alice.status(child).await?;
            Ok(status.state == "pooled" && status.builders.holding == status.builders.total)
        })
        .await?;
        let elapsed_ms = start.elapsed().as_millis();
        Ok(format!("Receipts from {BUILDERS} of {BUILDERS} builders in {elapsed_ms} ms."))
    }

    async fn confirm(&self, child: &Tx) -> Result<(), StoryError> {
        until("the builder to hold the rescue", async || self.builder.holds(child).await).await?;
        let block = self.builder.mine().await?;
        say(
            "a builder",
            format!("makes block {}, of {} transactions.", block.height, block.txids.len()),
        )
        .await;
        let is_confirmed = async || Ok(self.alice.status(child).await?.state == "confirmed");
        until("the rescue to confirm", is_confirmed).await?;
        say("the node", "tells Alice that her package is \"confirmed\".").await;
        Ok(())
    }
}

async fn traffic(network: &ScratchNetwork, duration: Duration) -> Result<Report, LoadError> {
    let profile = Profile { rescues_per_s: 5.0, ..Profile::peak(TX_PER_S, duration) };
    ferro_load::run(network.directory(), &ferro_load::Options::new(profile)).await
}

async fn linger(network: &ScratchNetwork, builder: &Actor) -> Result<(), Failure> {
    let dir = network.directory().path().display();
    println!("\nThe network stays up, with traffic and a block every 10 s, until Ctrl-C.");
    let address = |node: &NodeEntry| node.rpc.replace("://", &format!("://{}@", node.auth));
    for node in network.nodes() {
        println!("  {:<10} {}", node.name, address(node));
    }
    if let Some(alice) = network.nodes().last() {
        println!("Each has a dashboard. Open Alice's in a browser: {}", address(alice));
    }
    println!("Try: ferro rpc --dir {dir} getmempoolinfo");
    let blocks = async {
        loop {
            sleep(Duration::from_secs(10)).await;
            // Whoever is trying the network may well have killed this builder.
            _ = builder.mine().await;
        }
    };
    let payments = async {
        loop {
            traffic(network, Duration::from_secs(600)).await?;
        }
    };
    tokio::select! {
        never = blocks => never,
        failure = payments => failure,
    }
}

async fn heading(title: &str) {
    println!("\n{title}");
    sleep(PAUSE).await;
}

async fn say(who: &str, what: impl Display) {
    println!("  {who:>9} {what}");
    sleep(PAUSE).await;
}
