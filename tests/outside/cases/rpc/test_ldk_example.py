"""Two Lightning nodes of the unchanged examples/ldk, each a process that takes commands by the line."""
import os
import shutil
import subprocess
import time
from contextlib import contextmanager

from clients import Pay
from ferro import FAUCET_ADDRESS, P2WPKH, coin
from harness import Net, happens, need, wait
from lightningd import fill
from pages import ROOT
from verdicts import reporting_case

DRIVER = """
use std::cell::RefCell;

use bitcoin::BlockHash;
use ferro_ldk_example::{Ferro, LightningNode, Log};
use lightning::chain::channelmonitor::ChannelMonitor;
use lightning::events::{Event, bump_transaction::BumpTransactionEvent};
use lightning::ln::channelmanager::{PaymentId, RecipientOnionFields, Retry};
use lightning::routing::router::{PaymentParameters, RouteParameters};
use lightning::sign::{EntropySource, InMemorySigner};
use lightning::util::ser::{ReadableArgs, Writeable};

fn pay(node: &LightningNode, sat: u64) -> bool {
    let to = PaymentParameters::for_keysend(node.channels.list_channels()[0].counterparty.node_id, 144, false);
    let route = RouteParameters::from_payment_params_and_value(to, 1_000 * sat);
    let (fields, id) = (RecipientOnionFields::spontaneous_empty(), PaymentId(node.keys.get_secure_random_bytes()));
    node.channels.send_spontaneous_payment(None, fields, id, route, Retry::Attempts(0)).is_ok()
}

/// From a copy of the monitor, so that the node knows nothing of it.
fn commitment(node: &LightningNode) -> String {
    let backup = node.monitors.get_monitor(node.channels.list_channels()[0].channel_id).unwrap().encode();
    let (_, copy) = <(BlockHash, ChannelMonitor<InMemorySigner>)>::read(&mut &backup[..], (&*node.keys, &*node.keys)).unwrap();
    let (nowhere, found) = (Ferro::new(node.address, ""), RefCell::default());
    copy.broadcast_latest_holder_commitment_txn(&&nowhere, &&nowhere, &&Log);
    let handler = |event| {
        if let Event::BumpTransaction(BumpTransactionEvent::ChannelClose { commitment_tx: tx, .. }) = event {
            found.replace(bitcoin::consensus::encode::serialize_hex(&tx));
        }
        Ok(())
    };
    copy.process_pending_events(&&handler, &&Log).unwrap();
    found.into_inner()
}

fn main() {
    let args: Vec<String> = std::env::args().collect();
    let runtime = tokio::runtime::Builder::new_multi_thread().enable_all().build().unwrap();
    let ferro = Ferro::new(args[2].parse().unwrap(), "user:password");
    let mut node = runtime.block_on(LightningNode::start(ferro, [args[3].parse().unwrap(); 32], args[1].clone().into())).unwrap();
    for line in std::io::stdin().lines().map(Result::unwrap) {
        let (words, channels): (Vec<&str>, _) = (line.split_whitespace().collect(), node.channels.list_channels());
        println!("{}", match words[0] {
            "id" => format!("{} {}", node.channels.get_our_node_id(), node.address),
            "script" => node.wallet.script().to_hex_string(),
            "balance" => node.wallet.balance().to_sat().to_string(),
            "usable" => channels.iter().filter(|it| it.is_usable).count().to_string(),
            "connect" => runtime.block_on(node.connect(words[1].parse().unwrap(), words[2].parse().unwrap())).is_ok().to_string(),
            "open" => node.channels.create_channel(words[1].parse().unwrap(), 1_000_000, 0, 0, None, None).is_ok().to_string(),
            "pay" => pay(&node, words[1].parse().unwrap()).to_string(),
            "commitment" => commitment(&node),
            "force" => (node.channels)
                .force_close_broadcasting_latest_txn(&channels[0].channel_id, &channels[0].counterparty.node_id, String::new())
                .is_ok().to_string(),
            _ => match runtime.block_on(node.step()) {
                Ok(all) => Vec::from_iter(all.iter().map(|it| {
                    let answer = it.refusal.as_ref().map_or("saved", |refusal| &refusal.reason);
                    format!("{} {answer}", it.txs.last().unwrap().compute_txid())
                })).join(","),
                Err(error) => format!("error {error}"),
            },
        });
    }
}
"""


def build(directory):
    """That takes two minutes, unless CARGO_TARGET_DIR has it already."""
    (directory / "src").mkdir(parents=True)
    (directory / "src/main.rs").write_text(DRIVER)
    (directory / "Cargo.toml").write_text(
        f'[package]\nname = "channels"\nedition = "2024"\n[workspace]\n[profile.dev]\ndebug = false\n[dependencies]\n'
        f'ferro-ldk-example.path = "{ROOT}/examples/ldk"\nbitcoin = "0.32"\nlightning = "0.2"\n'
        'tokio = { version = "1", features = ["rt-multi-thread", "time"] }\n')
    shutil.copy(f"{ROOT}/Cargo.lock", directory)
    built = subprocess.run(["cargo", "build"], cwd=directory, capture_output=True, text=True)
    need(built.returncode == 0, f"the driver does not build: {built.stderr[-300:]}")
    return os.path.join(os.environ.get("CARGO_TARGET_DIR", directory / "target"), "debug/channels")


@contextmanager
def channels(count, deposits=1, **rules):
    """Alice opens them to Bob. `go_on` makes blocks, lets wallets work, and returns what those report."""
    net = Net(1, 1, **rules)
    with net as (builder, relay):
        def lightning(seed):
            process = subprocess.Popen([program, net.dir / f"ldk-{seed}", f"127.0.0.1:{relay.rpc_port}", str(seed)],
                                       stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
            net.closers.append(process.kill)
            return lambda line: (print(line, file=process.stdin), process.stdout.readline().strip())[1]

        def go_on(blocks=0, wallets=None):
            builder.mine(blocks)
            relay.reaches(builder.height())
            reports = [(wallet("step"), time.sleep(0.04))[0] for _ in range(12) for wallet in wallets or (alice, bob)]
            return [it for report in reports if report for it in report.split(",")]

        program = build(net.dir / "driver")
        relay.start(addnode=[builder.start().reaches(0)]).reaches(0)
        alice, bob = lightning(1), lightning(2)
        alice("connect " + bob("id"))
        builder.block(Pay([coin(0)], 500, [P2WPKH], extra=[(5_000_000, bytes.fromhex(alice("script")))] * deposits))
        go_on()
        for _ in range(count):
            alice("open " + bob("id")), go_on(), go_on(7)
        need(alice("usable") == str(count), "the channels did not open")
        yield builder, relay, alice, bob, go_on


@reporting_case
def ldk_example_arms_a_state_that_is_revoked_in_a_spike(is_spike):
    """examples/ldk/README.md: it "signs a ladder of justice transactions for each state that the peer revokes"."""
    with channels(1, block_vbytes=20_000) as (builder, relay, alice, bob, go_on):
        need(alice("pay 50000") == "true", "Alice cannot pay")
        go_on()
        revoked = bob("commitment")
        if is_spike:
            fill([builder], 100, 400, 500)
            wait(lambda: relay.estimatesmartfee(1, "conservative")["feerate"] >= 0.005, "the spike")
        go_on()
        need(bob("pay 38000") == "true", "Bob cannot pay")
        reports = go_on() + go_on()
        need(bob("commitment") != revoked, "the state was not revoked")
        builder.mine(10)
        need(builder.getrawmempool() == [], "the spike goes on")
        builder.generateblock(FAUCET_ADDRESS, [revoked])
        if happens(builder.getrawmempool, 10):
            return None
        return f"the spike is over, and no justice takes the cheat's 50,000 sat. The wallets had reported {reports}"


@reporting_case
def ldk_example_keeps_two_closes_that_were_both_saved(has_one_coin):
    """examples/ldk/src/lib.rs: once ferro has said `success`, the package "comes back by itself whenever it is displaced"."""
    with channels(2, deposits=1 if has_one_coin else 2) as (builder, relay, alice, _, go_on):
        need([alice("force"), alice("force")] == ["true"] * 2, "the channels did not close")
        saved = [it.split()[0] for it in go_on(0, [alice]) if it.endswith(" saved")]
        need(len(saved) == 2, f"saved: {saved}")
        commitments = [relay.getpackagestatus(child)["txids"][0] for child in saved]
        builder.mine(20)
        relay.reaches(builder.height())
        time.sleep(1)
        states = [relay.getpackagestatus(child)["state"] for child in saved]
        unconfirmed = [it for it in commitments if relay.gettxout(it, 1, False) is None]
        return f"20 blocks later, the closes are {states}, and {len(unconfirmed)} commitment is unconfirmed" if unconfirmed else None
