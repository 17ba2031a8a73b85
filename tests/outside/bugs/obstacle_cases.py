"""Cases of ladders and rescues whose obstacles only the builders see, and of refused parents."""
import time

from connectors_cases import P2A, P2WPKH, Pay, Wallet, code, outcome, script, served
from harness import CASES, Net, Tx, case, coin, happens, need, promise, run_cases, wait

CASES.clear()  # those of connectors_cases


def climbs(has_side_member):
    with Net(1, 2) as nodes:
        builder, relay, wallet = nodes
        builder.start(), relay.start(addnode=[builder], settings="[pool]\nmax_vbytes = 20000\n"), wallet.start(addnode=[relay])
        [it.reaches(0) for it in nodes]
        for n in range(1, 40):  # The full relay keeps the rival from the wallet's node.
            builder.accept(last := Tx([coin(n)], 200_000 + 2_000 * n, pad=890))
        wait(lambda: relay.holds(last), "the relay to fill")
        time.sleep(1)
        parent = Tx([coin(100)], 250, outputs=2)
        side, rungs = Tx([parent.out(1)], 7_000), [Tx([parent.out(0)], fee) for fee in (5_000, 12_000, 30_000)]
        members = [parent, side] if has_side_member else [parent]
        wallet.submitladder([it.hex for it in members], [it.hex for it in rungs], 500)
        wait(lambda: builder.holds(rungs[0]), "the first rung")
        builder.accept(rival := Tx([parent.out(int(has_side_member)), coin(101)], 9_500))
        builder.abandonpackage(rival.txid)
        if happens(lambda: not builder.holds(rival), 15):
            return True
        verdicts = builder.testmempoolaccept([it.hex for it in [*members, rungs[1]]], 0)
        need(all(it.get("allowed") for it in verdicts), "the next rung would not do")
        return False


@case
def ladder_climbs_when_every_builder_refuses_its_side_member_for_fee():
    need(climbs(False), "the control, with a rival of the rung, did not climb")
    promise(climbs(True), "after 15 s the builder still refuses the first rung, and allows the second")


def comes_back(dust):
    with Net(1, 2) as nodes:
        builder, relay, wallet = nodes
        builder.start(), relay.start(addnode=[builder]), wallet.start(addnode=[relay])
        [it.reaches(0) for it in nodes]
        parent = Pay([coin(1)], 0, [P2WPKH], version=3, extra=[(0, dust)])
        wallet.accept(parent, child := Pay([parent.out(1), coin(2)], 3_000, [P2WPKH], version=3))
        wait(lambda: builder.holds(child), "the rescue")
        block = builder.block(parent, child)
        [it.reaches(1) for it in nodes]
        builder.invalidateblock(block)
        time.sleep(1)
        builder.kill()
        builder.again().reaches(0)
        return happens(lambda: builder.holds(child), 30)


@case
def rescue_with_ephemeral_dust_is_offered_to_a_builder_that_lacks_its_block():
    need(comes_back(P2A), "the control, with a P2A anchor, did not come back")
    promise(comes_back(script(1)), "after 30 s the builder lacks the rescue")


@case
def two_refused_broadcasts_pay_nothing():
    for is_same_connection, check in (False, need), (True, promise):
        with served() as (builder, relay, server), Wallet(server) as wallet, Wallet(server) as other:
            parent = Tx([coin(3)], 2_000)
            wallet.broadcast(Tx([coin(3), coin(4)], 50_000))
            need(code(outcome(wallet.broadcast, parent)) == -26, "the parent was not refused")
            builder.block(Tx([coin(4)], 1_000))
            relay.reaches(1)
            time.sleep(0.5)
            child = Tx([parent.out(0), coin(4)], 9_000)  # its fee coin has been spent
            need(code(outcome((wallet if is_same_connection else other).broadcast, child)), "the child was not refused")
            check(not happens(lambda: builder.holds(parent), 2), "both broadcasts were refused, and the builder holds the parent")  # noqa: B023


if __name__ == "__main__":
    run_cases()
