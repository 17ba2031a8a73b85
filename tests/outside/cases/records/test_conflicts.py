import itertools
import json
import random
import resource
import signal
import subprocess
import threading
import time

from common import block
from ferro import Node, RpcError, Tx, coin, until
from harness import Net, happens, need, promise, wait
from rescues import allowed, restart, soon, status, stranger
from storage import pair, state
from verdicts import case, network_case


def parent_after_a_bump(is_conflicted: bool) -> str | int | None:
    with Net(relays=1) as (builder, relay):
        pair(builder, relay)
        parent = Tx([coin(1)], 1_000)
        child = Tx([parent.out(0), coin(2), coin(3)], 1_000)
        relay.accept(parent, child)
        if is_conflicted:
            builder.block(Tx([coin(3)], 5_000))
            wait(lambda: state(relay, child) == "conflicted", "the conflict")
        relay.accept(Tx([coin(1), coin(2)], 20_000))
        need(state(relay, child) == -5, "the record was not superseded")
        happens(lambda: state(relay, parent) == -5, 2)
        return state(relay, parent)


@case
def bump_of_a_conflicted_record_ends_what_it_beats_in_the_remainder() -> None:
    need((got := parent_after_a_bump(False)) == -5, f"control: {got}")
    promise((got := parent_after_a_bump(True)) == -5, f"the bump has superseded its record, and the beaten parent is {got}")


@network_case()
def package_that_displaces_its_own_member(node):
    """A wallet sends all it knows: parent, old child, new child. The new child evicts its version 3 sibling."""
    parent = Tx([coin(0)], 0, outputs=2, version=3)
    old, new = Tx([parent.out(0)], 1000, version=3), Tx([parent.out(1)], 5000, version=3)
    node.accept(parent, old)
    node.accept(parent, old, new)
    assert node.holds(parent, new)
    restart(node)
    soon(lambda: node.holds(parent, new), lambda: f"acknowledged, but after a restart the pool has {len(node.getrawmempool())} and it is {status(node, new)}")


@network_case()
def version_3_child_of_a_coin_that_a_reorganization_unconfirms(node):
    """The usual anchor spend. Its wallet coin (version 2) had one confirmation."""
    funding, commitment = Tx([coin(0)], 500), Tx([coin(1)], 0, version=3, anchor=True)
    child = Tx([commitment.anchor, funding.out(0)], 5000, version=3)
    doomed = block(node, funding)
    node.accept(commitment, child)
    node.invalidateblock(doomed)
    assert node.holds(funding, commitment, child)
    time.sleep(0.3)
    restart(node)
    time.sleep(0.5)
    assert allowed(node, funding)
    for _ in range(3):
        node.mine(), time.sleep(0.3)
    assert status(node, child) == "confirmed", f"three blocks after the restart it is {status(node, child)}, and its saved ancestor was never offered"


@network_case()
def control_version_2_child_of_a_coin_that_a_reorganization_unconfirms(node):
    funding, commitment = Tx([coin(0)], 500), Tx([coin(1)], 0, anchor=True)
    child = Tx([commitment.anchor, funding.out(0)], 5000)
    doomed = block(node, funding)
    node.accept(commitment, child)
    node.invalidateblock(doomed)
    restart(node)
    soon(lambda: node.holds(funding, commitment, child), lambda: status(node, child))


@network_case()
def confirmed_member_with_a_bad_witness(node):
    """A confirmed member is skipped, so its witness is not checked. It is saved all the same."""
    parent, unsigned = Tx([coin(0)], 500), Tx([coin(0)], 500, bad_signature=True)
    child = Tx([parent.out(0)], 500)
    doomed = block(node, parent)
    node.accept(unsigned, child)
    node.invalidateblock(doomed)
    assert node.holds(parent, child)
    time.sleep(0.3)
    restart(node)
    soon(lambda: node.holds(parent, child), lambda: f"after a reorganization and a restart it is {status(node, child)}")


def sibling(node, with_parent):
    """Two payments from one version 3 parent share no coin. The second evicts the first until the parent confirms."""
    parent = Tx([coin(0)], 300, outputs=2, version=3)
    first, second = Tx([parent.out(0)], 1000, version=3), Tx([parent.out(1)], 5000, version=3)
    stranger(node, parent)
    node.sendrawtransaction(first.hex)
    node.accept(*[parent] * with_parent, second)
    node.mine()
    soon(lambda: node.holds(first), lambda: f"the first payment is {status(node, first)}, though allowed={allowed(node, first)}")
    restart(node)
    soon(lambda: node.holds(first), lambda: f"after a restart the first payment is {status(node, first)}, though allowed={allowed(node, first)}")


@network_case()
def payment_ended_by_a_sibling_that_shares_no_coin(node):
    sibling(node, True)


@network_case()
def control_the_same_sibling_sent_without_the_parent(node):
    sibling(node, False)


@network_case()
def payment_ended_by_a_package_that_buys_into_its_cluster(node):
    """A batch pays 64 people, and 63 spend their shares through this node. The last sends the batch along with his."""
    batch = Tx([coin(0)], 5000, outputs=64)
    spends = [Tx([batch.out(i)], 1000 + i) for i in range(63)]
    stranger(node, batch)
    [node.sendrawtransaction(tx.hex) for tx in spends]
    node.accept(batch, Tx([batch.out(63)], 9000))
    node.mine()
    restart(node)
    soon(lambda: node.holds(spends[0]), lambda: f"the cheapest payment is {status(node, spends[0])}, though allowed={allowed(node, spends[0])}")


@network_case(builder_pool_vbytes=20_000)
def small_record_behind_33_large_ones_under_the_floor(node):
    """Promise 6, where the pool has room for the small one alone."""
    small, coins = Tx([coin(0)], 110 * 3), itertools.count(1)
    node.accept(small)
    for i in range(36):  # each pays more than the last, and so pushes an older one out
        node.accept(Tx([coin(next(coins))], 5_000 * (5 + 2 * i), pad=4_880))
    for _ in range(4):
        stranger(node, Tx([coin(next(coins))], 4_800 * 1000, pad=4_690))
    assert not node.holds(small)
    for _ in range(10):  # the floor falls to the minimum
        block(node), time.sleep(0.15)
    soon(lambda: node.holds(small), lambda: f"it is {status(node, small)} with no refusal, and testmempoolaccept says allowed={allowed(node, small)}")


@network_case(builder_pool_vbytes=4_000)
def room_made_by_a_witness_swap(node):
    """A lighter witness frees 900 vbytes, and nothing else leaves the pool."""
    small, heavy = Tx([coin(0)], 1_100), Tx([coin(1)], 100_000, witness_pad=4_000)
    node.accept(small)
    stranger(node, heavy), stranger(node, Tx([coin(2)], 300_000, pad=2_700))
    for _ in range(5):  # the floor falls to the minimum
        block(node), time.sleep(0.15)
    assert not node.holds(small) and not allowed(node, small)
    stranger(node, Tx([coin(1)], 100_000), Tx([heavy.out(0)], 20_000))
    soon(lambda: node.holds(small), lambda: f"it is {status(node, small)} with no refusal, and testmempoolaccept says allowed={allowed(node, small)}")


@network_case()
def control_3000_records_on_one_coin(node):
    """Every bump brings a coin of its own, so none ends the last. Then the top one is cycled out."""
    bumps = [Tx([coin(0), coin(i)], 400 * i) for i in range(1, 3001)]
    for at in range(0, len(bumps), 100):
        calls = [{"jsonrpc": "2.0", "id": 0, "method": "submitpackage", "params": [[tx.hex], 0]} for tx in bumps[at:at + 100]]
        assert all(reply["result"]["package_msg"] == "success" for reply in json.loads(node.post(json.dumps(calls))[1]))
    rival = Tx([coin(3000)], 5_000_000)
    stranger(node, rival)
    soon(lambda: node.holds(bumps[-2]), lambda: status(node, bumps[-2]), 10)
    block(node, rival)
    restart(node)
    soon(lambda: node.holds(bumps[-2]), lambda: status(node, bumps[-2]), 10)
    doomed = block(node, bumps[5])
    assert [status(node, tx) for tx in (bumps[0], bumps[5], bumps[-2])] == ["conflicted", "confirmed", "conflicted"]
    node.invalidateblock(doomed)
    soon(lambda: node.holds(bumps[-2]), lambda: status(node, bumps[-2]), 10)


@network_case()
def control_shared_ancestor_outlives_the_record_that_brought_it(node):
    parent = Tx([coin(0)], 3000, outputs=40)
    children = [Tx([parent.out(i)], 600) for i in range(40)]
    node.accept(parent)
    [node.sendrawtransaction(tx.hex) for tx in children]
    node.abandonpackage(parent.txid)
    [node.abandonpackage(tx.txid) for tx in children[:20]]
    restart(node)
    soon(lambda: set(node.getrawmempool()) == {tx.txid for tx in [parent, *children[20:]]}, node.getrawmempool)
    doomed = block(node, Tx([coin(0)], 1))
    node.mine(22)
    restart(node)
    assert {status(node, tx) for tx in children[20:]} == {"conflicted"}
    node.invalidateblock(doomed)
    restart(node)
    soon(lambda: node.holds(parent, *children[20:]), lambda: status(node, children[-1]))
    node.mine(24)
    restart(node)
    assert {status(node, tx) for tx in children[20:]} == {"confirmed"}
    node.mine()
    assert {status(node, tx) for tx in children[20:]} == {"error -5"}


@network_case()
def control_kill_9_and_failing_writes_under_load(node):
    """Eight clients save, bump and abandon. Writes are made to fail, and the node is killed, at random moments."""
    rng, coins, kept, gone, failed = random.Random(1), itertools.count(), {}, [], []

    def client(rng):
        me = Node(node.entry)
        try:
            while True:
                k = next(coins)
                parent = Tx([coin(k)], 0, anchor=True, pad=rng.choice((0, 0, 0, 3000, 60_000 * (rng.random() < 0.1))))
                child = Tx([parent.out(0)], 2 * parent.vsize + 500)
                said = me.submit(parent, child)["package_msg"]
                if said != "success":
                    assert said == "storage-failed", said
                    failed.append(child)
                    time.sleep(0.005)
                elif rng.random() < 0.3:
                    me.abandonpackage(child.txid)
                    gone.append(child)
                elif rng.random() < 0.3:
                    kept[k] = parent, None
                    bump = Tx([parent.out(0)], child.fee + 1000)
                    kept[k] = parent, bump if me.submit(parent, bump)["package_msg"] == "success" else child
                else:
                    kept[k] = parent, child
        except (ConnectionError, RpcError):
            pass

    def start():
        ignore = lambda: signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        node.process = subprocess.Popen(node.entry["command"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, preexec_fn=ignore)
        node.pid = node.process.pid
        until(node.answers, "the restart", 30)

    node.kill(), start()
    for round in range(40):
        threads = [threading.Thread(target=client, args=(random.Random(rng.random()),)) for _ in range(8)]
        [thread.start() for thread in threads]
        for _ in range(rng.randrange(1, 4)):
            time.sleep(rng.uniform(0.01, 0.15))
            limit = rng.choice((resource.RLIM_INFINITY,) * 2 + (rng.randrange(300_000), rng.randrange(10**7)))
            resource.prlimit(node.pid, resource.RLIMIT_FSIZE, (limit, resource.RLIM_INFINITY))
        time.sleep(rng.uniform(0, 0.05))
        node.kill(), [thread.join() for thread in threads], start()
        wanted = {tx.txid for package in kept.values() for tx in package if tx}
        soon(lambda: wanted <= set(node.getrawmempool()), lambda: f"round {round}: {len(wanted - set(node.getrawmempool()))} acknowledged were lost", 15)
        ghosts = {tx.txid for tx in gone + failed} & set(node.getrawmempool())
        assert not ghosts, f"round {round}: {len(ghosts)} abandoned or refused came back"
    return f"40 kills; {len(kept)} kept, {len(gone)} abandoned, {len(failed)} storage-failed"


@network_case(nodes=4, builders=2)
def control_rebroadcast_to_builders(builder, other, relay, _):
    parent = Tx([coin(0)], 0, anchor=True, version=3)
    child, payment = Tx([parent.anchor, coin(1)], 2000, version=3), Tx([coin(2)], 500)
    relay.setnetworkactive(False)
    relay.accept(parent, child), relay.sendrawtransaction(payment.hex)
    restart(relay)
    everywhere = lambda: all(node.holds(parent, child, payment) for node in (builder, other))
    soon(everywhere, lambda: "not after the relay's restart", 10)
    [node.kill() for node in (builder, other, _)]
    [node.start() for node in (builder, other, _)]
    until(lambda: builder.answers() and other.answers(), "the builders", 70)
    soon(everywhere, lambda: "not after everyone else's restart", 20)
