"""The dearest call of each method that a stranger or a reader may make, and what it does to a rescue beside it.

    unshare -n sh -c 'ip link set lo up; python3 -B dearest_calls.py [WORD…]'

It prints the rows of journal/dearest-calls.md. A WORD picks the rows that have it, and -WORD leaves them out.
"""
import asyncio
import base64
import itertools
import json
import multiprocessing
import os
import resource
import socket
import struct
import sys
import time
from contextlib import contextmanager, suppress
from pathlib import Path
from types import SimpleNamespace

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in ("steps", "attacks", "bugs")]
from clients import Pay
from ferro import GENESIS, P2A, P2WPKH, RpcError, Tx, coin
from harness import Net, happens, need, spawn, wait

CAP = 4 << 30
PATIENCE = 11
SHORT = 128 << 10  # The longest request that takes no room.
CORES = sorted(os.sched_getaffinity(0))
COINS = itertools.count()


resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def coins(count):
    return [coin(next(COINS)) for _ in range(count)]


def call(method, *params):
    return json.dumps({"method": method, "params": params}, separators=(",", ":"))


def batch(method, *params, count=None):
    one = call(method, *params)
    return "[" + ",".join([one] * (count or max(1, (SHORT - 2) // (len(one) + 1)))) + "]"


def request(body, role):
    line, body = (body, "") if body.startswith("GET ") else ("POST /", body)
    return (f"{line} HTTP/1.1\r\nHost: node\r\nAuthorization: Basic {base64.b64encode(b'user:password').decode()}\r\nFerro-Role: {role}\r\n"
            f"Last-Event-ID: 1\r\nConnection: close\r\nContent-Length: {len(body)}\r\n\r\n{body}").encode()


def _crowd(port, text, callers, answered, sample):
    os.sched_setaffinity(0, CORES[-1:])
    scrap = bytearray(1 << 20)

    async def caller(loop):
        for _ in range(100_000):
            with suppress(OSError), socket.socket() as link:
                link.setblocking(False)
                link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                await loop.sock_connect(link, ("127.0.0.1", port))
                await loop.sock_sendall(link, text)
                while size := await loop.sock_recv_into(link, scrap):
                    if not sample.value:
                        sample.value = bytes(scrap[:min(size, 2_000)]).partition(b"\r\n\r\n")[2][:150]
                    await asyncio.sleep(0)
                answered.value += 1
            await asyncio.sleep(0)

    async def everybody():
        await asyncio.wait([asyncio.create_task(caller(asyncio.get_running_loop())) for _ in range(callers)], timeout=90)
    asyncio.run(everybody())


@contextmanager
def crowd(node, text, callers):
    """Each caller sends `text` on a new connection, reads the whole reply, and starts again."""
    answered, sample = multiprocessing.RawValue("i"), multiprocessing.RawArray("c", 151)
    process = multiprocessing.Process(target=_crowd, args=(node.rpc_port, text, callers, answered, sample))
    process.start()
    try:
        yield SimpleNamespace(answered=answered, sample=sample)
    finally:
        process.kill()
        process.join()


def rescue_s(node):
    parent = Tx(coins(1), 0, version=3, anchor=True)
    child = Tx([parent.anchor, *coins(1)], 50_000, version=3)
    began = time.monotonic()
    with suppress(OSError, RpcError):
        if node.submitpackage([parent.hex, child.hex], timeout=PATIENCE)["package_msg"] == "success":
            return time.monotonic() - began
    return float("inf")


def slowest_rescue_s(node, seconds):
    """One is sent every quarter of a second, whether or not the last has been answered."""
    times, threads = [], []
    for _ in range(int(4 * seconds)):
        time.sleep(0.25)
        threads.append(spawn(lambda: times.append(rescue_s(node))))
    [thread.join() for thread in threads]
    return max(times)


def send_all(node, txs):
    for at in range(0, len(txs), 10_000):
        replies = node.batch([("sendrawtransaction", tx.hex, 0) for tx in txs[at:at + 10_000]])
        need(not (errors := [it["error"] for it in replies if it.get("error")]), f"a payment was refused: {errors[:1]}")


def chain_from(spent, fee, length=64):
    txs = [Tx([spent], fee)]
    while len(txs) < length:
        txs.append(Tx([txs[-1].out(0)], 300 + len(txs)))
    return txs


def as_stranger(node, body):
    with socket.create_connection(("127.0.0.1", node.rpc_port), 60) as link:
        link.sendall(request(body, "stranger"))
        return json.loads(link.makefile("rb").read().partition(b"\r\n\r\n")[2])


def confine(relay):
    resource.prlimit(relay.process.pid, resource.RLIMIT_DATA, (CAP, CAP))


def furnish(builder, relay):
    """A full block, 100,000 pooled payments, and the largest of everything that a call can name."""
    it = SimpleNamespace(mined=[Tx(coins(1), 1_000 + k % 977) for k in range(260_000)], mined_wide=Tx(coins(1_400), 2_000_000))
    send_all(builder, [it.mined_wide, *it.mined])
    it.block = builder.mine()[0]
    builder.mine(100)
    relay.reaches(101, 60)
    it.pooled = [Tx(coins(1), 1_000 + k % 977) for k in range(100_000)]
    send_all(builder, it.pooled[20_000:]), send_all(relay, it.pooled[:20_000])
    it.chain, it.payout, it.sweeps = chain_from(*coins(1), 1_000), Tx(coins(1), 200_000, outputs=3_200), [Tx(coins(1_400), 200_000) for _ in range(6)]
    send_all(relay, [*it.chain, it.payout, *it.sweeps])
    # Two saved transactions that wait: one of 1,400 inputs, and one whose 100 coins are each spent by a cluster of 64.
    it.displaced, it.pinned = Tx(coins(1_400), 100_000), Tx(coins(100), 10_000)
    relay.accept(it.displaced), relay.accept(it.pinned)
    rivals = [Tx([it.displaced.inputs[-1], *coins(1)], 500_000)] + [tx for spent in it.pinned.inputs for tx in chain_from(spent, 20_000)]
    send_all(builder, rivals)
    it.size = builder.getmempoolinfo()["size"]
    wait(lambda: relay.getmempoolinfo()["size"] >= it.size, "the relay's pool", 60)
    relay.watchoutpoints([{"txid": GENESIS, "vout": k} for k in range(100_000)])
    # Parents that pay nothing, and so are remembered for nothing.
    it.free = [Tx(coins(500), 0) for _ in range(63)]
    return it


def rows(it):
    def outputs(spent):
        return [{"txid": one.txid, "vout": one.vout} for one in spent]
    opcodes = Pay(coins(1), 0, [P2WPKH], extra=[(0, b"\x6a" + b"\xb1" * 31_000)])
    anchors = Pay(coins(1), 0, [P2WPKH], extra=[(0, P2A)] * 30_000)
    orphan, wide, cheap = Tx([parent.out(0) for parent in it.free], 0), Tx(coins(435), 0), Tx(it.pinned.inputs, 20_000)
    yield "(none)", "no crowd", None, ""
    for method in ("getbestblockhash getblockcount getblockchaininfo getchaintips getdeploymentinfo getindexinfo getmempoolinfo "
                   "getnetworkinfo getstoreinfo help uptime").split():
        yield method, "a batch of 128 KiB", "stranger", batch(method)
    for method in "getaddednodeinfo getgroupinfo getnettotals getpeerinfo getstatus listbanned".split():
        yield method, "a batch of 128 KiB", "read-only", batch(method)
    for method, what, body in [
        ("estimatesmartfee", "a batch, 1,008 blocks, conservative", batch("estimatesmartfee", 1008, "conservative")),
        ("getblockhash", "a batch", batch("getblockhash", 1)),
        ("getblockheader", "a batch of 64", batch("getblockheader", it.block, count=64)),
        ("waitfornewblock", "a batch, 1 ms each", batch("waitfornewblock", 1, count=128)),
        ("getrawmempool", "verbose", call("getrawmempool", True)),
        ("getmempoolfeeratediagram", "", call("getmempoolfeeratediagram")),
        ("getmempoolentry", "a batch, in a chain of 64", batch("getmempoolentry", it.chain[32].txid)),
        ("getmempoolancestors", "verbose, 63 of them", call("getmempoolancestors", it.chain[-1].txid, True)),
        ("getmempooldescendants", "a batch, verbose, 63 of them", batch("getmempooldescendants", it.chain[0].txid, True)),
        ("getmempoolcluster", "a batch, 64 members", batch("getmempoolcluster", it.chain[0].txid)),
        ("getpoolchanges", "no cursor, wanting six of 1,400 inputs", call("getpoolchanges", None, [tx.txid for tx in it.sweeps])),
        ("getpoolchanges", "wanting a displaced record of 1,400 inputs 1,900 times", call("getpoolchanges", None, [it.displaced.txid] * 1_900)),
        ("getrawtransaction", "a batch, decoded, 3,200 outputs", batch("getrawtransaction", it.payout.txid, 1)),
        ("getrawtransaction", "a batch, confirmed, with 1,400 coins", batch("getrawtransaction", it.mined_wide.txid, 2)),
        ("getrawtransaction", "a batch of 256, a displaced record of 1,400 inputs", batch("getrawtransaction", it.displaced.txid, count=256)),
        ("gettxout", "a batch of 256, a coin of that displaced record", batch("gettxout", GENESIS, it.displaced.inputs[0].vout, count=256)),
        ("gettxoutproof", "1,900 txids of the full block", call("gettxoutproof", [tx.txid for tx in it.mined[::130][:1_900]])),
        ("getblock", "the full block, hex", call("getblock", it.block, 0)),
        ("getblock", "the full block, verbosity 3", call("getblock", it.block, 3)),
        ("getblockscripts", "a batch, a page of the full block", batch("getblockscripts", it.block, 1)),
        ("decoderawtransaction", "30,000 outputs", call("decoderawtransaction", anchors.hex)),
        ("decoderawtransaction", "one script of 31,000 opcodes", call("decoderawtransaction", opcodes.hex)),
        ("gettxspendingprevout", "260,000 confirmed spends, with hex",
         call("gettxspendingprevout", outputs(tx.inputs[0] for tx in it.mined), {"mempool_only": False, "return_spending_tx": True})),
        ("gettxspendingprevout", "1,400 coins of one pooled spender, with hex",
         call("gettxspendingprevout", outputs(it.sweeps[0].inputs), {"return_spending_tx": True})),
        ("gettxspendingprevout", "the 1,400 coins of the displaced record", call("gettxspendingprevout", outputs(it.displaced.inputs))),
        ("gettxspendingprevout", "the displaced record's coins, 100 times over", call("gettxspendingprevout", outputs(it.displaced.inputs * 100))),
        ("(any)", "an `id` of 30 MB", '{"method":"uptime","id":"' + "x" * 30_000_000 + '"}'),
        ("(any)", "15,000,000 arguments", '{"method":"uptime","params":[' + "0," * 15_000_000 + "0]}"),
        ("(any)", "a batch of 65,000 numbers", "[1" + ",1" * 65_000 + "]"),
    ]:
        yield method, what, "stranger", body
    for method in "testmempoolaccept", "sendrawtransaction", "submitpackage", "rememberparent":
        for what, tx in ("435 inputs, no fee", wide), ("too cheap a rival of 100 clusters of 64", cheap), ("a child of 63 remembered parents", orphan):
            yield method, what, "stranger", call(method, [tx.hex] if method in ("testmempoolaccept", "submitpackage") else tx.hex)
    yield "submitpackage", "a batch, a pooled chain of 64 again", "stranger", batch("submitpackage", [tx.hex for tx in it.chain])
    for method, what, body in [
        ("getblocktemplate", "", call("getblocktemplate", {"rules": ["segwit"]})),
        ("listspends", "100,000 spends, with hex", call("listspends", None, {"return_spending_tx": True})),
        ("getpackagestatus", "the displaced record", call("getpackagestatus", it.displaced.txid)),
        ("getpackagestatus", "a record that waits behind 100 clusters of 64", call("getpackagestatus", it.pinned.txid)),
    ]:
        yield method, what, "read-only", body
    for path, query in [("/events", ""), ("/health", ""), ("/metrics", ""), ("/dashboard/diagram", ""), ("/dashboard/peers", ""), ("/dashboard/status", ""),
                        ("/dashboard/cluster", f"?txid={it.chain[0].txid}"), ("/dashboard/packages", f"?txid={it.pinned.txid}")]:
        yield f"GET {path}", "from the oldest event" if path == "/events" else "", "read-only", f"GET {path}{query}"


def measure(relay, it, what, text, callers):
    if "remembered" in what:
        [as_stranger(relay, call("sendrawtransaction", parent.hex)) for parent in it.free]
    Path(f"/proc/{relay.process.pid}/clear_refs").write_text("5")
    before = relay.peak_mb()
    with crowd(relay, text, callers) as seen:
        took = slowest_rescue_s(relay, float(os.environ.get("SECONDS_EACH", 3)) if callers > 1 else 1)
    is_up = relay.process.poll() is None
    delay = f"{took:.2f}" if took < 1 else f"**{took:.1f}**" if took < PATIENCE else f"**over {PATIENCE}**"
    cells = f"{delay} | " + (f"{relay.peak_mb()} (+{relay.peak_mb() - before})" if is_up else "**died**") + f" | {seen.answered.value}"
    if is_up:
        print("    VmData", Path(f"/proc/{relay.process.pid}/status").read_text().split("VmData:")[1].split()[0], file=sys.stderr)
    else:
        print(relay.process.returncode, [line for line in relay.log().splitlines() if line.startswith("memory")], file=sys.stderr)
    if not is_up or took > PATIENCE or not happens(lambda: rescue_s(relay) < 0.2, 5):
        relay.kill()
        confine(relay.again())
        relay.reaches(101, 60)
        wait(lambda: relay.getmempoolinfo()["size"] >= it.size, "the relay's pool", 60)
    return cells, seen.sample.value.decode(errors="replace")


def main():
    wanted, unwanted = [it for it in sys.argv[1:] if it[0] != "-"], [it[1:] for it in sys.argv[1:] if it[0] == "-"]
    with Net(1, 1) as (builder, relay):
        builder.start(), confine(relay.start(addnode=[builder]))
        builder.reaches(0), relay.reaches(0)
        it = furnish(builder, relay)
        for method, what, role, body in rows(it):
            name = f"{method} {what}"
            if not role:
                print(f"| {method} | {what} | {slowest_rescue_s(relay, 3):.2f} | {relay.peak_mb()} | | | | |")
            elif (not wanted or any(word in name for word in wanted)) and not any(word in name for word in unwanted):
                (one, sample), (many, _) = (measure(relay, it, what, request(body, role), callers) for callers in (1, 1_000))
                print(f"| `{method}` | {what} | {one} | {many} |", flush=True)
                print(f"    {name}: {sample!r}", file=sys.stderr)


if __name__ == "__main__":
    main()
