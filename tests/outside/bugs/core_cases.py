"""The pool, the chain and catching up."""
import time
from contextlib import suppress

from harness import KEEPS_TWO_BLOCKS, Net, Route, case, happens, need, promise, run_cases, wait
from ferro import RpcError, Tx, coin

KEEPS_24 = "[chain]\nkeep_blocks = 24\n"


def sat_per_vbyte(amount):
    return round(amount * 100_000, 2)


def filler(number, rate):
    return Tx([coin(number)], rate * 10_000, pad=9_890)


def prices(node):
    return (sat_per_vbyte(node.getmempoolinfo()["blockprice"]), sat_per_vbyte(node.estimatesmartfee(1, "conservative")["feerate"]))


@case
def a_node_that_starts_from_a_snapshot_knows_what_blocks_cost():
    with Net(1, 3, block_vbytes=205_000) as (builder, pruner, control, late):
        builder.start()
        pruner.start(addnode=[builder], settings=KEEPS_24)
        builder.reaches(0), pruner.reaches(0)
        for height in range(60):
            builder.block(*[filler(20 * height + n, 50) for n in range(20)])
        pruner.reaches(60)
        wait(lambda: pruner.getblockchaininfo().get("pruneheight", 0) > 20, "pruning", 40)
        time.sleep(8)  # the builder signs the last snapshot
        control.start(addnode=[builder], settings=KEEPS_24).reaches(60)
        need(min(prices(control)) >= 49, f"a node that read the blocks says {prices(control)}")
        late.start(addnode=[pruner], settings=KEEPS_24).reaches(60, 60)
        need("snapshot" in late.log(), "it took no snapshot")
        time.sleep(5)
        with suppress(RpcError):  # -28 is no wrong answer
            promise(min(prices(late)) >= 49, f"after 60 full blocks at 50 sat/vB, blockprice and the estimate are {prices(late)}, "
                    f"and {prices(control)} at a node that read them; /health is {late.health()}")


@case
def reports_of_unheard_builders_set_no_price():
    with Net(3, 1, block_vbytes=205_000) as (*builders, relay):
        [builder.start() for builder in builders]
        relay.start(addnode=builders, settings="[pool]\nmax_vbytes = 250000\n")
        [node.reaches(0) for node in (*builders, relay)]
        for n in range(30):
            builders[0].accept(filler(n, 50))

        def going():
            return sat_per_vbyte(relay.getmempoolinfo()["goingprice"])

        def heard():
            return relay.getblockchaininfo()["builders_heard"]

        def verdict(number):
            try:
                return relay.submitpackage([Tx([coin(number)], 2_000).hex])["package_msg"]
            except RpcError as error:
                return str(error)

        wait(lambda: going() >= 49 and relay.getmempoolinfo()["size"] == 25 and heard() == 3, "the reports")
        [builder.kill() for builder in builders[1:]]
        wait(lambda: heard() == 1, "silence", 30)
        happens(lambda: going() == 1, 15)
        price, info, said = going(), relay.getmempoolinfo(), verdict(100)
        builders[0].block()  # the control: an empty block changes no report and no price, but has them counted again
        relay.reaches(1)
        need(going() == 1 and verdict(101) == "success", "the control was refused")
        promise(price == 1 and said == "success", f"with 1 of 3 builders heard, goingprice is {price} by {info['pricereports']} "
                f"reports, blockprice is {sat_per_vbyte(info['blockprice'])}, and a package of 18 sat/vB gets: {said}")


def answers_from(node, tip, seconds):
    """For how long it goes on answering from that tip: in all, and without `may_be_stale`."""
    began, answered, sure, info = time.monotonic(), 0, 0, None
    while time.monotonic() < began + seconds:
        try:
            info = node.getblockchaininfo()
        except (OSError, RpcError):
            break
        if info["bestblockhash"] != tip:
            break
        answered = time.monotonic() - began
        sure = sure if info["may_be_stale"] else answered
        time.sleep(0.2)
    return round(answered), round(sure), info


@case
def a_relay_that_must_undo_a_pruned_block_gives_no_reads():
    with Net(1, 3) as (builder, whole, control, pruner):
        builder.start()
        whole.start(addnode=[builder])
        control.start(addnode=[whole], published=[])
        pruner.start(addnode=[whole], settings=KEEPS_TWO_BLOCKS, published=[])
        [node.reaches(0) for node in (builder, whole, control, pruner)]
        builder.mine(30)
        undone = builder.block(Tx([coin(1)], 1_000))
        old_tip = builder.mine(5)[-1]
        control.reaches(36), pruner.reaches(36)
        wait(lambda: pruner.getblockchaininfo().get("pruneheight", 0) > 32, "pruning", 40)
        builder.invalidateblock(undone)
        builder.block(Tx([coin(0), coin(1)], 1_000))
        builder.mine(25)
        control.reaches(56)
        wait(lambda: pruner.health()[1].get("headers", 56) == 56, "the headers")
        answered, sure, info = answers_from(pruner, old_tip, 70)
        promise(answered < 8, f"it answered from the undone branch for {answered} s, and for {sure} s without may_be_stale, "
                f"with blocks {info and info['blocks']} and headers {info and info['headers']}")


@case
def a_relay_that_hears_of_many_blocks_that_it_lacks_gives_no_reads():
    with Net(1, 2) as (builder, middle, relay):
        builder.start()
        middle.start(addnode=[builder])
        relay.start(addnode=[middle])
        [node.reaches(0) for node in (builder, middle, relay)]
        old_tip = builder.mine(20)[-1]
        relay.reaches(20, 8)
        middle.kill()
        builder.mine(20)
        answered, sure, info = answers_from(relay, old_tip, 70)
        promise(answered < 15, f"20 blocks behind, it answered for {answered} s, and for {sure} s without may_be_stale, "
                f"with {info['builders_heard']} of 1 builders heard")


def trouble_after_a_snapshot(with_neighbour):
    with Net(1, 3) as (builder, source, relay, neighbour):
        builder.start()
        source.start(addnode=[builder], settings=KEEPS_24)
        builder.reaches(0), source.reaches(0)
        tip = [builder.block(Tx([coin(n)], 1_000)) for n in range(60)][-1]
        source.reaches(60)
        time.sleep(6)  # the builder signs the last snapshot
        relay.start(addnode=[Route(source, 0.05)], settings=KEEPS_24, published=[]).reaches(60, 30)
        need("from a snapshot height=60" in relay.log(), "it took no snapshot of the tip")
        if with_neighbour:
            neighbour.start(addnode=[relay], settings=KEEPS_24, published=[]).reaches(60, 30)
        builder.invalidateblock(tip)
        [builder.block(Tx([coin(100 + n)], 1_000)) for n in range(2)]
        if not happens(lambda: relay.height() == 61, 25):
            for n in range(3):
                builder.block(Tx([coin(200 + n)], 1_000))
                time.sleep(4)
            return (f"after a reorganization of one block, the relay did not follow for 25 s, and began {relay.log().count('fetching a snapshot')} "
                    f"downloads; three blocks later its height is {relay.height()}, its neighbour's {neighbour.height()}, and the chain's 64")


@case
def two_relays_that_started_from_a_snapshot_follow_a_reorganization():
    need(not trouble_after_a_snapshot(False), "a lone relay did not follow")
    trouble = trouble_after_a_snapshot(True)
    promise(not trouble, trouble)


if __name__ == "__main__":
    run_cases()
