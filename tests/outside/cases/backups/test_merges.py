"""No clock decides a merge."""
import time

from common import hexes
from ferro import Tx, coin
from forks import restart
from groups import role
from harness import Net, happens, need
from operators import OPERATOR, arm_state, command, gateway_for, start_members, succeed, timed_close, tried
from providers import Client
from storage import arm as arm_justice
from storage import channel, pair
from storage import point as genesis_point
from storage import state as state_or_code
from verdicts import reporting_case


def justice_after_a_settled_merge(size: int, is_restarted: bool) -> str | None:
    """A wallet has disarmed a channel and sent a payment at a node with a fast clock. It then armed a justice and bumped the payment elsewhere.
    A second payment, which it has abandoned only there, is the dispute."""
    with Net(relays=1 + size) as (builder, fast, *nodes):
        pair(builder, fast)
        if size == 1:
            target = nodes[0].start(addnode=[builder]).reaches(1)
        else:
            start_members(nodes, builder)
            target = gateway_for(nodes)
        (_, justice), payment, bump, backup = channel(1), Tx([coin(2)], 2_000), Tx([coin(2)], 4_000), builder.dir / "backup"
        restart([fast], 3_600).abandonarmed(genesis_point(1)), fast.accept(payment)
        arm_justice(target, justice, 1), target.accept(bump)
        fast.accept(disputed := Tx([coin(3)], 2_000)), target.accept(disputed), target.abandonpackage(disputed.txid)
        succeed(restart([fast], 0), "packages", "backup", backup)
        fast.stop()
        time.sleep(1.5)
        code, said = command(target, "packages", "restore", backup, "--merge")
        need(code and "--settled" in said, f"the merge was not refused: {said}")
        if is_restarted:
            node = next(it for it in nodes if size == 1 or role(it) == "leader")
            node.stop(), node.again()
            succeed(node, "status", "--wait", "30"), succeed(target, "status", "--wait", "30")
        # The wallet does as the refusal says.
        tried(lambda: target.abandonpackage(payment.txid)), target.accept(Tx([coin(2)], 8_000)), arm_justice(target, justice, 1)
        need(state_or_code(target, justice) == "armed", "the justice was not armed again")
        code, said = command(target, "packages", "restore", backup, "--merge", "--settled")
        got = state_or_code(target, justice), state_or_code(target, payment), state_or_code(target, disputed)
        return None if (code, *got) == (0, "armed", -5, -5) else f"the merge exits {code}; the justice and the two ended payments are {got}"


@reporting_case
def settling_calls_outlast_a_restart_before_the_merge(is_restarted: bool) -> str | None:
    """replication.md: "have their wallets repeat what they want"."""
    return justice_after_a_settled_merge(1, is_restarted)


@reporting_case
def settling_calls_outlast_an_election_before_the_merge(is_restarted: bool) -> str | None:
    return justice_after_a_settled_merge(3, is_restarted)


@reporting_case
def two_backups_of_one_store_merge_without_a_dispute(was_fast: bool) -> str | None:
    """replication.md: a dispute needs two stores, of which "neither had seen the other's call"."""
    with Net(relays=2) as (builder, old, new):
        pair(builder, old)
        first, second = builder.dir / "first", builder.dir / "second"
        restart([old], 3_600 * was_fast).accept(Tx([coin(9)], 2_000))
        wallet = Client(restart([old], 0), OPERATOR)
        revoked, latest = timed_close(1, 41, 500), timed_close(1, 42, 500)
        arm_state(wallet, 1, 41, revoked), succeed(old, "packages", "backup", first)
        arm_state(wallet, 1, 42, latest), succeed(old, "packages", "backup", second)
        old.kill()
        succeed(new.start(addnode=[builder]).reaches(1), "packages", "restore", first)
        code, said = command(new, "packages", "restore", second, "--merge")
        if code:
            need("--settled" in said, f"the restore failed for another reason: {said}")
            return f"the later backup is disputed, so state 41 is {state_or_code(new, revoked[1])} and 42 is {state_or_code(new, latest[1])}"
        return None


def justice_after_a_stand_in(fast_s: int, fast_at_merge_s: int) -> str | None:
    """The manual's steps for a stand-in, whose own clock is right. Each restart moves the right time on, as its first figure says."""
    with Net(relays=2) as (builder, relay, stand_in):
        pair(builder, relay)
        (_, justice), own, other = channel(1), builder.dir / "own", builder.dir / "other"
        restart([relay], fast_s).accept(Tx([coin(9)], 2_000))
        succeed(relay, "packages", "backup", own)
        restart([relay], 900 + fast_s).abandonarmed(genesis_point(1))
        restart([relay], 5_000 + fast_s).accept(Tx([coin(11)], 2_000))
        relay.stop()
        succeed(restart([stand_in.start(addnode=[builder]).reaches(1)], 5_300), "packages", "restore", own)
        arm_justice(stand_in, justice, 1)
        succeed(restart([stand_in], 5_600), "packages", "backup", other)
        code, said = command(restart([relay], 5_660 + fast_at_merge_s), "packages", "restore", other, "--merge")
        if not code and state_or_code(relay, justice) == "armed":
            return None
        return f"the merge exits {code} with `{said.partition('.')[0]}`, and the stand-in's acknowledged justice is {state_or_code(relay, justice)}"


@reporting_case
def stand_ins_arming_outlasts_a_merge_into_a_node_that_returns_with_a_slow_clock(is_slow: bool) -> str | None:
    """spec.md: "No clock decides a merge"."""
    return justice_after_a_stand_in(0, -900 * is_slow)


@reporting_case
def stand_ins_arming_outlasts_a_merge_into_a_node_whose_clock_is_always_fast(is_fast: bool) -> str | None:
    return justice_after_a_stand_in(7_200 * is_fast, 7_200 * is_fast)


@reporting_case
def abandonment_can_settle_a_merge_at_a_lone_node(is_lone: bool) -> str | None:
    """The wallet repeats its abandonment, as the dispute asks. The control does that through a group's gateway."""
    with Net(relays=2 if is_lone else 4) as (builder, fast, *nodes):
        pair(builder, fast)
        if is_lone:
            target = nodes[0].start(addnode=[builder]).reaches(1)
        else:
            start_members(nodes, builder)
            target = gateway_for(nodes)
        rungs, backup = [Tx([coin(2)], 1_000 << n) for n in range(11)], builder.dir / "backup"
        restart([fast], 3_600).submitladder([], hexes(rungs), 6)
        fast.stop()
        target.submitladder([], hexes(rungs), 6), target.abandonpackage(rungs[0].txid)
        succeed(restart([fast], 0), "packages", "backup", backup)
        fast.stop()
        time.sleep(1.5)
        code, said = command(target, "packages", "restore", backup, "--merge")
        need(code and rungs[0].txid in said, f"the merge did not name the ladder: {said}")
        reply = tried(lambda: target.abandonpackage(rungs[0].txid))
        succeed(target, "packages", "restore", backup, "--merge", "--settled")
        [builder.block() for _ in range(3)]
        if happens(lambda: builder.holds(rungs[-1]), 4):
            return f"the second abandonment got {getattr(reply, 'code', reply)}, and the abandoned ladder pays {rungs[-1].fee} sat"
        return None
