import time

import peer
from common import holds, needed, promised
from ferro import Tx, coin
from hostile import Lab, PROMISE_S, raw, set_up, wait
from peer import Link
from verdicts import case


# The turn to the courier: the five ways that security.md lists.
def payment_arrives(builders, tx, since, limit_s):
    """Whether all of `builders` have exactly these bytes within `limit_s`, and a description of what happened."""
    has_it = lambda: all(node.getmempoolentry(tx.txid)["wtxid"] == tx.wtxid for node in builders)
    is_there = wait(has_it, since + 25 - time.monotonic()) is not None
    took = time.monotonic() - since
    return is_there and took <= limit_s, f"it took {took:.1f} s" if is_there else "it has not arrived after 25 s"


def blinded(trigger, before=None, limit_s=PROMISE_S):
    """A control, and then a `sendrawtransaction` between `before(builders)`, which returns those that still run, and
    `trigger(lab, wallet, builders, tx)`, which may restart the clock by returning a moment."""
    with Lab(builders=3) as lab:
        builders = lab.builders()
        wallet = lab.island()
        time.sleep(2.5)
        for k, is_attack in enumerate((False, True)):
            tx, running = Tx([coin(k)], 5_000), builders
            if is_attack and before:
                running = before(builders)
            since = time.monotonic()
            wallet.sendrawtransaction(tx.hex, 0)
            if is_attack and trigger:
                since = trigger(lab, wallet, builders, tx) or since
            (promised if is_attack else needed)(*payment_arrives(running, tx, since, limit_s))


@case
def fallback_survives_an_overflowing_summary():
    """Promise 3 for `sendrawtransaction` (spec.md §4), while builders take over 16,384 transactions in one second."""
    junk = [raw(Tx([coin(1_000 + k)], 200)) for k in range(45_000)]

    def burst(lab, wallet, builders, tx):
        async def flood(builder, share):
            link = await Link.open(builder.target, courier=True)
            link.send(*[peer.parcel(at, share[at:at + 64]) for at in range(0, len(share), 64)])
        for builder in builders:
            [lab.spawn(flood(builder, junk[at::12])) for at in range(12)]
        set_up(lambda: all(node.getmempoolinfo()["size"] > 40_000 for node in builders), "the builders to take the burst", 6)

    blinded(burst)


@case
def fallback_sees_through_a_heavier_twin():
    """Promise 3 for `sendrawtransaction`, when a neighbour hands the builders the payment at a sixth of its feerate."""
    blinded(lambda lab, wallet, builders, tx: lab.offer(builders[0], Tx(tx.inputs, tx.fee, witness_pad=2_200)))


@case
def fallback_works_with_one_builder_left():
    """Promise 3 for `sendrawtransaction`, when two of three builders are down. The third is all of the running builders."""
    def kill_two(builders):
        [node.kill() for node in builders[1:]]
        return builders[:1]

    blinded(None, before=kill_two)


def restart(wallet):
    wallet.kill()
    wallet.start()
    set_up(wallet.answers, "the wallet's node to restart")


@case
def fallback_survives_a_restart():
    """Promise 4: an acknowledged payment is "rebroadcast after restarts until it confirms". That names no time, so it gets 25 s."""
    def trigger(lab, wallet, builders, tx):
        restart(wallet)
        return time.monotonic()

    blinded(trigger, limit_s=25)


@case
def fallback_watches_a_repeated_call():
    """Promise 3 for a `sendrawtransaction` that the wallet repeats after its node's restart."""
    def trigger(lab, wallet, builders, tx):
        restart(wallet)
        since = time.monotonic()
        wallet.sendrawtransaction(tx.hex, 0)
        return since

    blinded(trigger)


@case
def fallback_notices_builders_that_lost_the_payment():
    """Promise 4, and spec.md §4: a pooled record is offered "to builders that lack it". They had it, and all restart."""
    def trigger(lab, wallet, builders, tx):
        lab.offer(builders[0], tx)
        set_up(lambda: all(holds(node, tx) for node in builders), "the builders to have it")
        time.sleep(2.5)
        [node.kill() for node in builders]
        [node.start() for node in builders]
        set_up(lambda: all(node.answers() for node in builders), "the builders to restart")
        return time.monotonic()

    blinded(trigger, limit_s=25)
