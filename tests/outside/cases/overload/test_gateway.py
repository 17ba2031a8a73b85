import resource
import socket
import time
from pathlib import Path

from common import need
from ferro import FAUCET_ADDRESS, Gateway, Network, Tx, coin
from gateways import address, calls, error_of, head, health, healthy, in_step, large, leader_first, reply_on, save_all, send
from verdicts import directly_asserting_case


def mib(node, field):
    """`VmRSS` or `VmHWM` of a process."""
    lines = Path(f"/proc/{node.pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith(field)) >> 10


# Replies to submissions
@directly_asserting_case
def long_polls_do_not_stop_a_rescue():
    """Promise 3; docs/replication.md: error -28 means "No leader judged it"."""
    def rescue(node, k):
        polls = [send(node, calls(("waitfornewblock", [40_000]))) for _ in range(1_100)]
        try:
            time.sleep(2)
            start = time.monotonic()
            return error_of(lambda: node.accept(Tx([coin(k)], 1_000))), time.monotonic() - start
        finally:
            for link in polls:
                link.close()
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    with Network(nodes=4, group=3) as (_, *nodes), Gateway(nodes, copies=2) as gateway:
        healthy(gateway)
        code, seconds = rescue(leader_first(nodes)[0], 1)
        need(code is None and seconds < 2, "control: the same long polls stopped a rescue at a node")
        code, seconds = rescue(gateway, 2)
        assert code is None and seconds < 5, \
            f"with 1,100 clients in `waitfornewblock`, `submitpackage` got {code} after {seconds:.1f} s; health is {health(gateway)['status']}"


# Memory
def displace(victim, builder, first):
    """100 saved payments lose their coins to one transaction of 390 KB, from a stranger, which then confirms."""
    save_all(victim, [Tx([coin(first + k)], 200) for k in range(100)])
    rival = Tx([coin(first + k) for k in range(100)], 500_000, witness_pad=365_000)
    builder.generateblock(FAUCET_ADDRESS, [rival.hex])


@directly_asserting_case
def a_strangers_transactions_do_not_fill_a_gateways_memory():
    """ARCHITECTURE.md: "every queue that [a peer] can fill has a bound"; docs/rpc.md: fewer events "if their `by`s take over 64 MiB"."""
    with Network(nodes=2) as (builder, node), Gateway([node], copies=1) as gateway:
        healthy(gateway)
        before = [mib(it, "VmRSS") for it in (node, gateway)]
        for turn in range(16):
            displace(gateway, builder, 1_000 * (turn + 1))
            in_step([builder, node])
            time.sleep(1.5)
        time.sleep(3)
        at_node, at_gateway = [mib(it, "VmRSS") - was for it, was in zip((node, gateway), before)]
        need(at_node < 512, f"control: the node grew by {at_node} MiB")
        assert at_gateway < 512, f"16 transactions, 6 MB in all, left the gateway {at_gateway} MiB larger, and the node {at_node}"


@directly_asserting_case
def listeners_do_not_multiply_a_strangers_transaction():
    """crates/rpc/src/events.rs: "Stops a client that does not read from costing more memory than one that does"; promise 3."""
    def cost(listeners):
        with Network(nodes=2) as (builder, node):
            links = [socket.create_connection(address(node)) for _ in range(listeners)]
            for link in links:
                link.sendall(head(node, "GET", "/events"))
            before = mib(node, "VmHWM")
            displace(node, builder, 1_000)
            slowest, end = 0, time.monotonic() + 6
            while (start := time.monotonic()) < end:
                node.getblockcount()
                slowest = max(slowest, time.monotonic() - start)
                time.sleep(0.02)
            grown = mib(node, "VmHWM") - before
            for link in links:
                link.close()
            return grown, slowest
    need(cost(0)[0] < 256, "control: the node grew without listeners")
    grown, slowest = cost(25)
    assert grown < 512, f"with 25 listeners, one transaction of 390 KB took {grown} MiB, and held up a call for {slowest:.1f} s"


def a_block_of_4_mb(builder):
    return builder.generateblock(FAUCET_ADDRESS, [tx.hex for tx in large(1_000, 42, size=95_000)])["hash"]


def reply_mib(node, body):
    """The length of a reply, which is not read."""
    with send(node, body) as link:
        return int(reply_on(link).getheader("Content-Length", 0)) >> 20


@directly_asserting_case
def a_batch_of_reads_stops_at_512_mib():
    """docs/rpc.md: "Once a batch's reply passes 512 MiB, its remaining calls are not run"."""
    with Network() as (node,):
        read = ("getblock", [a_block_of_4_mb(node), 0])
        need(reply_mib(node, calls(*[read, ("uptime", [])] * 200)) < 530, "control: the limit does not hold between kinds of call")
        size = reply_mib(node, calls(*[read] * 200))
        assert size < 700, f"200 calls of `getblock` gave {size} MiB, and the node's peak was {mib(node, 'VmHWM')} MiB"


@directly_asserting_case
def a_batch_at_a_gateway_stops_at_512_mib():
    """docs/rpc.md: "Once a batch's reply passes 512 MiB, its remaining calls are not run"; docs/spec.md §6."""
    with Network() as (node,), Gateway([node], copies=1) as gateway:
        body = calls(*[("getblock", [a_block_of_4_mb(node), 0]), ("uptime", [])] * 140)
        need(reply_mib(node, body) < 530, "control: the node has no such limit")
        size = reply_mib(gateway, body)
        assert size < 700, f"140 calls of `getblock` gave {size} MiB, and the gateway's peak was {mib(gateway, 'VmHWM')} MiB"


@directly_asserting_case
def one_call_does_not_take_gigabytes():
    """docs/operating.md: a wallet's password cannot stop the node; docs/rpc.md: the limits on a request and its reply."""
    with Network() as (node,):
        sweep = Tx([coin(k) for k in range(1_400)], 500_000, witness_pad=8_000)
        node.accept(sweep)
        spent = [{"txid": it.txid, "vout": it.vout} for it in sweep.inputs]
        ask = lambda outputs: reply_mib(node, calls(("gettxspendingprevout", [outputs, {"return_spending_tx": True}])))
        ask(spent[:10])
        need(mib(node, "VmHWM") < 512, "control: a short list took much memory")
        size, peak = ask(spent * 3), mib(node, "VmHWM")
        assert peak < 1_024, f"one request of 0.4 MB gave {size} MiB, and the node's peak was {peak} MiB"
