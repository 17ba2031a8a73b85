import ast
import os
import shutil
import subprocess
import time
import types

from clients import Pay, Server
from ferro import P2WPKH, Tx, coin
from harness import Net, happens, need, promise, spawn
from pages import ROOT
from verdicts import case


@case
def example_wallet_resumes_a_stream_that_has_had_no_event():
    """Runs `follow` as the example has it. The rival comes in the pause that it makes between two connections."""
    source = open(os.path.join(ROOT, "examples/wallet/wallet.py")).read()
    def wanted(it):
        return getattr(it, "name", "") == "follow" or isinstance(it, ast.Import | ast.ImportFrom) and "bitcoin" not in ast.unparse(it) or \
            isinstance(it, ast.Assign) and isinstance(it.value, ast.Constant)
    code = compile(ast.Module([it for it in ast.parse(source).body if wanted(it)], []), "wallet.py", "exec")

    def hears(node, k, is_in_pause):
        ours, rival, pauses, heard = Tx([coin(k)], 1_000), Tx([coin(k)], 9_000), [], []
        exec(code, names := {})
        names["time"] = types.SimpleNamespace(monotonic=time.monotonic, sleep=lambda s: (pauses.append(s), time.sleep(s)))
        node.accept(ours)
        time.sleep(2)
        events = names["follow"]({"rpc": f"http://127.0.0.1:{node.rpc_port}", "auth": "user:password"}, ours.txid)
        spawn(lambda: any(heard.append(it["event"]) or it["event"] == "displaced" or len(heard) > 4 for it in events))
        happens(lambda: pauses, 20 if is_in_pause else 1, 0.002)
        server.call("blockchain.transaction.broadcast_package", [rival.hex])
        need(node.holds(rival), "the rival was refused")
        return happens(lambda: "displaced" in heard, 3), heard

    with Net() as [node]:
        server = Server(node.start().reaches(0))
        need(*hears(node, 0, False))
        has_heard, heard = hears(node, 1, True)
        promise(has_heard, f"`displaced`, which carries the rival's witness, never came: {heard}")


DRIVER = """
use ferro_ldk_example::{Ferro, LightningNode};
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
            "connect" => runtime.block_on(node.connect(words[1].parse().unwrap(), words[2].parse().unwrap())).is_ok().to_string(),
            "open" => node.channels.create_channel(words[1].parse().unwrap(), 1_000_000, 0, 0, None, None).is_ok().to_string(),
            "close" => node.channels.close_channel(&channels[0].channel_id, &channels[0].counterparty.node_id).is_ok().to_string(),
            _ => runtime.block_on(node.step()).is_ok().to_string(),
        });
    }
}
"""


def example_driver(directory):
    """Builds a program around the unchanged examples/ldk. That takes a minute, unless CARGO_TARGET_DIR has it already."""
    source = str(ROOT)
    (directory / "src").mkdir(parents=True)
    (directory / "src/main.rs").write_text(DRIVER)
    (directory / "Cargo.toml").write_text(
        f'[package]\nname = "driver"\nedition = "2024"\n[workspace]\n[profile.dev]\ndebug = false\n[dependencies]\n'
        f'ferro-ldk-example.path = "{source}/examples/ldk"\ntokio = {{ version = "1", features = ["rt-multi-thread", "time"] }}\n')
    shutil.copy(f"{source}/Cargo.lock", directory)
    built = subprocess.run(["cargo", "build"], cwd=directory, capture_output=True, text=True)
    need(built.returncode == 0, f"the driver does not build: {built.stderr[-300:]}")
    return os.path.join(os.environ.get("CARGO_TARGET_DIR", directory / "target"), "debug/driver")


@case
def ldk_example_sends_a_refused_cooperative_close_again():
    net = Net(1, 1)
    with net as (builder, relay):
        def lightning(seed):
            process = subprocess.Popen([program, net.dir / f"ldk-{seed}", f"127.0.0.1:{relay.rpc_port}", str(seed)],
                                       stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
            net.closers.append(process.kill)
            return lambda line: (print(line, file=process.stdin), process.stdout.readline().strip())[1]

        def go_on(blocks=0):
            builder.mine(blocks)
            relay.process.poll() is None and relay.reaches(builder.height())
            for _ in range(12):
                alice("step"), bob("step"), time.sleep(0.08)

        def gain_from_a_close(floor):
            """The floor is that for a moment, just after the two have agreed on a fee."""
            alice("open " + bob("id")), go_on(), go_on(7)
            before = int(alice("balance"))
            relay.kill()
            need(alice("close") == "true", "there is no channel to close")
            go_on()
            for sat_per_vbyte in floor, 1:
                relay.kill()
                relay.start(addnode=[builder], settings=f"[pool]\nmin_relay_sat_per_vbyte = {sat_per_vbyte}\n")
                go_on()
            [go_on(20) for _ in range(5)]
            return int(alice("balance")) - before
        program = example_driver(net.dir / "driver")
        relay.start(addnode=[builder.start().reaches(0)]).reaches(0)
        alice, bob = lightning(1), lightning(2)
        builder.block(Pay([coin(0)], 500, [P2WPKH], extra=[(5_000_000, bytes.fromhex(alice("script")))]))
        alice("connect " + bob("id")), go_on()
        need(gain_from_a_close(1) > 990_000, "the control's close did not confirm")
        gain = gain_from_a_close(20)
        promise(gain > 990_000, f"100 empty blocks after one refusal, the wallet has {gain} sat of its closed channel")
