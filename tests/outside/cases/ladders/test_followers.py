"""One member's own pool or late log must not raise a group's ladder."""
import time
from concurrent.futures import ThreadPoolExecutor

import members as fault_cases
from common import hexes
from ferro import Tx, coin
from groups import Group, fee_at, is_success, outcome, rungs_of, state
from harness import Net, happens, need, promise, wait
from remainders import saved
from storage import pair
from verdicts import case


def submit_on_first_rung(group, rungs):
    answer = group.gateway.submitladder([], hexes(rungs), 1_000)
    need(answer["package_msg"] == "success" and rungs[0].wtxid in answer["tx-results"], "the ladder did not start on its first rung")


def ladder_after_a_rival_has_left(group, k, waits_for_all):
    """The rival is replaced through its other coin. The wallet submits once the gateway no longer shows it."""
    rival, cancel, rungs = Tx([coin(k), coin(k + 1)], 100_000), Tx([coin(k + 1)], 101_000), rungs_of(coin(k))
    group.builder.accept(rival), group.builder.abandonpackage(rival.txid)
    wait(lambda: all(it.holds(rival) for it in group.members), "the rival to spread")
    group.builder.accept(cancel)
    wait(lambda: all(it.holds(cancel) for it in (group.members if waits_for_all else [group.gateway])), "the rival to leave")
    submit_on_first_rung(group, rungs)
    return rungs


def fees_after_rivals_have_left(waits_for_all):
    """No fault. Only, the followers are 100 ms further from the builder than the leader is."""
    with fault_cases.Group() as group:
        time.sleep(1)
        for member in group.members:
            if member.getgroupinfo()["group"]["role"] != "leader":
                group.routes[member, group.builder].delay = 0.1
        ladders = [ladder_after_a_rival_has_left(group, 2 * k, waits_for_all) for k in range(10)]
        time.sleep(1)
        return [fee_at(group.builder, rungs) for rungs in ladders]


@case
def follower_that_is_late_for_gossip_raises_no_ladder():
    need(set(fees_after_rivals_have_left(True)) == {1_000}, "the control climbed")
    fees = fees_after_rivals_have_left(False)
    promise(set(fees) == {1_000}, f"ten ladders were acknowledged at 1000 sat with no live rival, and pay {fees}")


def fee_after_a_pin_was_evicted(has_large_pool):
    """The builder and the leader have evicted a pin for good. One follower may have room for it."""
    small = "[pool]\nmax_vbytes = 150000\n"
    with fault_cases.Group(settings=["" if has_large_pool else small, small, small]) as group:
        builder, (odd, *rest) = group.builder, group.members
        builder.stop(), builder.start(settings=small).reaches(1)
        group.depose(odd)
        pin, rungs = Tx([coin(0)], 120_000, pad=60_000), [Tx([coin(0)], 2_000 << n) for n in range(10)]
        builder.accept(pin), builder.abandonpackage(pin.txid)
        wait(lambda: all(it.holds(pin) for it in group.members), "the pin to spread")
        builder.accept(Tx([coin(1)], 500_000, pad=95_000))
        wait(lambda: not any(it.holds(pin) for it in [builder, *rest]), "the pin's eviction")
        time.sleep(1)
        submit_on_first_rung(group, rungs)
        time.sleep(2)
        return fee_at(builder, rungs)


@case
def follower_with_a_larger_pool_raises_no_ladder():
    need(fee_after_a_pin_was_evicted(False) == 2_000, "the control climbed")
    fee = fee_after_a_pin_was_evicted(True)
    promise(fee == 2_000, f"it was acknowledged at 2000 sat, which makes the next block, and pays {fee}")


def fee_after_a_rival_has_died(follower_is):
    """The members are 100 ms apart, there and back, so the gateway also parks the call. A block has conflicted a rival."""
    with Group(delay=0.05) as group:
        leader, follower, other = group.settled()
        builder, rival, rungs = group.builder, Tx([coin(0), coin(1)], 100_000), rungs_of(coin(0))
        builder.accept(rival), builder.abandonpackage(rival.txid)
        wait(lambda: all(it.holds(rival) for it in group.members), "the rival to spread")
        if follower_is == "late":
            group.wires[follower, builder].delay = 1
        if follower_is == "cut off":
            group.cut(follower, [leader, other, builder])
        group.block(Tx([coin(1)], 1_000), at=[leader, other, group.gateway] + [follower] * (follower_is == "in step"))
        need(follower.holds(rival) == (follower_is != "in step"), "the follower's pool is not as planned")
        answer = group.gateway.submitladder([], hexes(rungs), 1_000)
        need(answer["package_msg"] == "success" and rungs[0].wtxid in answer["tx-results"], "the ladder did not start on its first rung")
        time.sleep(1)
        group.mend()
        time.sleep(3)
        return fee_at(builder, rungs)


def pays_its_first_rung(follower_is):
    need(fee_after_a_rival_has_died("in step") == 1_000, "the control climbed")
    fee = fee_after_a_rival_has_died(follower_is)
    promise(fee == 1_000, f"it was acknowledged at 1000 sat with no live rival, and pays {fee} before any block")


@case
def follower_that_is_late_for_a_block_parks_no_dear_rung():
    pays_its_first_rung("late")


@case
def follower_that_is_cut_off_below_the_shown_tip_parks_no_dear_rung():
    pays_its_first_rung("cut off")


def fee_at_a_new_leader(lacks_the_block):
    """A cut leaves the old leader alone, just as a block conflicts a rival. The gateway shows that block."""
    with Group() as group:
        old, *rest = group.settled()
        builder, rival, rungs = group.builder, Tx([coin(0), coin(1)], 100_000), rungs_of(coin(0))
        builder.accept(rival), builder.abandonpackage(rival.txid)
        wait(lambda: all(it.holds(rival) for it in group.members), "the rival to spread")
        for member in rest:
            group.cut(member, [old] + [builder] * lacks_the_block)
        group.block(Tx([coin(1)], 1_000), at=[old, group.gateway] + ([] if lacks_the_block else rest))
        group.leader_first(rest)
        time.sleep(1)
        outcome(lambda: group.gateway.submitladder([], hexes(rungs), 1_000))
        group.mend()
        time.sleep(3)
        return fee_at(builder, rungs)


@case
def leader_below_the_shown_tip_picks_no_dear_rung():
    need(fee_at_a_new_leader(False) == 1_000, "the control climbed")
    fee = fee_at_a_new_leader(True)
    promise(fee in (None, 1_000), f"the gateway had shown the block that ended the rival, and the ladder pays {fee}")


def fee_after_a_block(pause_s):
    """No fault. The members are 100 ms apart, there and back."""
    with Group(delay=0.05) as group:
        leader = group.settled()[0]
        rungs, bump = rungs_of(coin(0)), Tx([coin(0)], 1_500)
        leader.submitladder([], hexes(rungs), 4)
        time.sleep(0.5)
        group.gateway.accept(bump)
        time.sleep(pause_s)
        group.block()
        time.sleep(1.5)
        return fee_at(group.builder, [bump, *rungs])


@case
def follower_shows_no_rung_of_a_ladder_that_its_log_has_ended():
    need(fee_after_a_block(0.5) == 1_500, "the control paid a rung")
    fee = fee_after_a_block(0)
    promise(fee == 1_500, f"a bump of 1500 sat had ended the ladder before the block was made, and the builder holds {fee}")


def bump_through_a_gateway(delay_to_the_leader):
    with Group() as group:
        leader = group.settled()[0]
        old, new = [Tx([coin(0), coin(1)], 3_001 << n) for n in range(11)], rungs_of(coin(0), coin(2))
        need(group.gateway.submitladder([], hexes(old), 1_000)["package_msg"] == "success", "the first ladder was refused")
        wait(lambda: group.builder.holds(old[0]), "the first ladder")
        time.sleep(0.5)
        group.wires[group.gateway, leader].delay = delay_to_the_leader
        need(group.gateway.submitladder([], hexes(new), 1_000)["package_msg"] == "success", "the bump was refused")
        happens(lambda: fee_at(group.builder, new), 11)
        return fee_at(group.builder, old + new), state(leader, new[0])


@case
def ladder_that_is_adopted_ahead_of_its_call_outbids_what_it_bumps():
    need(bump_through_a_gateway(0) == (4_000, "pooled"), "the control did not replace the first ladder")
    fee, seen = bump_through_a_gateway(0.15)
    promise(fee == 4_000, f"11 s after its success the bump is {seen}, and the builder holds the old ladder's {fee} sat")


def after_a_batch(fault):
    with Group() as group:
        leader = group.settled()[0]
        old, new = [Tx([coin(0), coin(1)], 3_001 << n) for n in range(11)], rungs_of(coin(0), coin(2))
        if fault == "slow":
            group.wires[group.gateway, leader].delay = 0.15
        replies = group.gateway.batch([("submitladder", [], hexes(rungs), 1_000) for rungs in (old, new)])
        need(all(it.get("result", {}).get("package_msg") == "success" for it in replies), "a call was not acknowledged")
        time.sleep(2)
        return fee_at(group.builder, old + new), state(group.gateway, old[0]), state(group.gateway, new[0])


def bump_wins(fault):
    need(after_a_batch(None) == (4_000, "waiting", "pooled"), "the control's bump did not win")
    seen = after_a_batch(fault)
    promise(seen == (4_000, "waiting", "pooled"), f"the builder holds {seen[0]} sat, the first ladder is {seen[1]}, and its bump is {seen[2]}")


@case
def batchs_later_ladder_wins_with_a_slow_way_to_the_leader():
    bump_wins("slow")


def after_acknowledged_bumps(delay_to_the_leader):
    """The members are 100 ms apart, there and back."""
    with Group(delay=0.05) as group:
        leader = group.settled()[0]
        pairs = [([Tx([coin(k)], fee) for fee in (1_000, 100_000)], Tx([coin(k)], 2_500)) for k in range(16)]
        for rungs, _ in pairs:
            need(is_success(group.gateway.submitladder([], hexes(rungs), 500)), "a ladder was refused")
        time.sleep(0.7)
        group.wires[group.gateway, leader].delay = delay_to_the_leader
        acknowledged = []
        for rungs, bump in pairs:
            if is_success(outcome(lambda bump=bump: group.gateway.submitpackage([bump.hex]))):
                acknowledged.append((rungs, bump))
            time.sleep(0.2)
        time.sleep(2)
        return [(fee_at(group.builder, [bump, *rungs]), state(group.gateway, bump)) for rungs, bump in acknowledged]


@case
def ladder_does_not_outbid_a_bump_that_followers_park_first():
    need(set(after_acknowledged_bumps(0)) == {(2_500, "pooled")}, "the control outbid a bump")
    seen = after_acknowledged_bumps(0.2)
    lost = [it for it in seen if it != (2_500, "pooled")]
    promise(not lost, f"{len(lost)} of {len(seen)} acknowledged bumps of 2500 sat were outbid by the ladders that they ended: {set(lost)}")


def bump_a_fired_ladder(group, k, pause_s):
    cheat = Tx([coin(k)], 1_000)
    rungs, bump = [Tx([cheat.out(0)], fee) for fee in (1_000, 100_000)], Tx([cheat.out(0)], 2_500)
    need(is_success(group.gateway.armladder([], hexes(rungs), 500)), "the arming was refused")
    group.builder.accept(cheat)
    need(happens(lambda: group.builder.holds(rungs[0]), 10), "it did not fire")
    time.sleep(pause_s)
    outcome(lambda: group.gateway.submitpackage([bump.hex]))  # One in doubt has been sent too, and must not be outbid either.
    return bump, rungs


def after_bumps_of_firings(pause_s):
    """No fault, and no slow way from the gateway."""
    with Group(delay=0.05) as group, ThreadPoolExecutor(4) as wallets:
        group.settled()
        tries = list(wallets.map(lambda k: bump_a_fired_ladder(group, k, pause_s), range(48)))
        time.sleep(2)
        return [fee_at(group.builder, [bump, *rungs]) for bump, rungs in tries]


@case
def fresh_firing_does_not_outbid_its_acknowledged_bump():
    need(set(after_bumps_of_firings(0.7)) == {2_500}, "the control outbid a bump")
    fees = after_bumps_of_firings(0)
    promise(set(fees) == {2_500}, f"{fees.count(100_000)} of {len(fees)} bumps were outbid by the ladders that they ended")


def fee_after_a_parent_and_a_bump(server, builder, blocks):
    """One package has an armed ladder's parent, and a bump of 3,000 sat that spends all of that ladder's coins."""
    parent = Tx([coin(blocks)], 1_000)
    rungs, bump = rungs_of(parent.out(0)), Tx([parent.out(0)], 3_000, outputs=2)
    saved(server.armladder([], hexes(rungs), blocks))
    time.sleep(0.5)
    server.accept(parent, bump)
    time.sleep(2)
    return fee_at(builder, [bump, *rungs])


@case
def package_with_the_parent_and_a_bump_fires_no_armed_ladder():
    """spec.md §5: a later package that spends from each missing parent supersedes an armed record, which "then ends at once"."""
    with Net(relays=1) as (builder, relay):
        pair(builder, relay)
        need(fee_after_a_parent_and_a_bump(relay, builder, 1) == 3_000, "a lone node paid a rung")
    with Group(delay=0.01) as group:
        group.settled()
        need(fee_after_a_parent_and_a_bump(group.gateway, group.builder, 100) == 3_000, "the control, whose deadline is far, paid a rung")
        fee = fee_after_a_parent_and_a_bump(group.gateway, group.builder, 1)
    promise(fee == 3_000, f"the bump of 3000 sat was acknowledged, and the builder holds the ended ladder's rung of {fee}")


@case
def parked_package_with_the_parent_and_a_bump_is_not_outbid_by_the_armed_ladder():
    """The same, with a far deadline and no leader. The control sends the parent before the members die."""
    def paid_sat(is_together):
        with Group() as group:
            parent = Tx([coin(0)], 1_000)
            rungs, bump = rungs_of(parent.out(0)), Tx([parent.out(0)], 3_000, outputs=2)
            saved(group.gateway.armladder([], hexes(rungs), 100))
            if not is_together:
                group.gateway.accept(parent)
            time.sleep(1)
            [it.kill() for it in group.settled()[:2]]
            time.sleep(3)
            outcome(lambda: group.gateway.submitpackage(hexes([parent, bump]), 0))
            time.sleep(3)
            return fee_at(group.builder, [bump, *rungs])
    need(paid_sat(False) == 3_000, "the control did not deliver the bump")
    paid = paid_sat(True)
    promise(paid == 3_000, f"the survivor sent the bump of 3000 sat, and then outbid it with a rung of {paid}")


@case
def member_that_has_lost_its_leader_raises_no_parked_ladder():
    """spec.md §6: "Of the members' pools, only the leader's or a builder's raises a ladder." One member alone has room for a dead pin."""
    def paid_sat(is_cut_off):
        small = "[pool]\nmax_vbytes = 150000\n"
        with Group(settings=small) as group:
            builder, gateway = group.builder, group.gateway
            builder.stop(), builder.start(settings=small).reaches(1)
            *rest, roomy = group.settled()
            roomy.stop()
            (roomy.dir / "node.toml").write_text((roomy.dir / "node.toml").read_text().replace(small, ""))
            roomy.again()
            need((leader := group.settled()[0]) is not roomy, "the wrong member leads")
            pin, rungs = Tx([coin(0)], 120_000, pad=60_000), [Tx([coin(0)], 2_000 << n) for n in range(10)]
            builder.accept(pin), builder.abandonpackage(pin.txid)
            wait(lambda: all(it.holds(pin) for it in group.members), "the pin to spread")
            builder.accept(Tx([coin(1)], 500_000, pad=95_000))
            wait(lambda: not any(it.holds(pin) for it in [builder, *rest]), "the pin's eviction")
            group.cut(roomy, rest, is_cut_off)
            time.sleep(3)
            group.wires[gateway, leader].delay = 0.15  # so that the gateway also parks the call
            saved(gateway.submitladder([], hexes(rungs), 1_000))
            time.sleep(3)
            return fee_at(builder, rungs)
    need(paid_sat(False) == 2_000, "the control climbed")
    paid = paid_sat(True)
    promise(paid == 2_000, f"neither the leader nor the builder has a rival, 2000 sat makes the next block, and it pays {paid}")
