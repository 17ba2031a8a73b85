"""Two stores have armed the same transactions, not always with the same `funding` or slot."""
import time
from collections.abc import Iterator
from contextlib import contextmanager

from common import hexes
from ferro import Tx, coin
from forks import restart
from harness import Net, Node, happens, need
from operators import OPERATOR, arm_state, command, succeed, timed_close, tried
from providers import Client
from storage import arm, channel, flip, pair, point, state
from verdicts import reporting_case


@contextmanager
def two_stores() -> Iterator[tuple[Node, Node, Node]]:
    with Net(relays=2) as (builder, node, other):
        pair(builder, node)
        yield builder, node, other.start(addnode=[builder]).reaches(1)


def merge(node: Node, other: Node) -> tuple[int, str]:
    succeed(other, "packages", "backup", backup := other.dir / "backup")
    other.stop()
    return command(node, "packages", "restore", backup, "--merge")


def gets_out(builder: Node, tx: Tx) -> bool:
    [builder.block() for _ in range(5)]
    return happens(lambda: builder.holds(tx), 4)


@reporting_case
def merge_keeps_a_justice_that_the_other_store_gave_its_funding_later(is_named_later: bool) -> str | None:
    """replication.md: "A watch or a justice, and its end: It stays"."""
    with two_stores() as (builder, node, other):
        cheat, justice = channel(1)
        arm(node, justice, 1)
        other.armpackage([justice.hex], None if is_named_later else point(1))
        arm(other, justice, 1), other.abandonarmed(point(1))
        code, said = merge(node, other)
        got = state(node, justice)
        builder.accept(cheat)
        if not happens(lambda: builder.holds(justice), 4):
            return f"the merge exits {code} and {'says' if justice.txid in said else 'does not say'} that the justice stays, but it is {got}"
        return None


@reporting_case
def merge_brings_no_revoked_state_that_the_backup_has_without_its_slot(is_lifted: bool) -> str | None:
    """spec.md: lower sequences "are refused from then on, in a restore too". The trigger is a justice of another channel, which must stay."""
    with two_stores() as (builder, node, other):
        wallet, revoked, (_, justice) = Client(node, OPERATOR), timed_close(1, 41, 5), channel(2)
        arm(other, justice, 2), other.armpackage(hexes(revoked))
        if is_lifted:
            node.abandonarmed(point(2))
        need(arm_state(wallet, 1, 41, revoked) == arm_state(wallet, 1, 42, timed_close(1, 42, 500)) == "success", "the states were not armed")
        code, said = merge(node, other)
        if gets_out(builder, revoked[0]):
            return f"the merge exits {code}, {'names' if revoked[1].txid in said else 'does not name'} revoked state 41, and the builder gets that"
        return None


@reporting_case
def merge_ends_or_lists_a_revoked_state_that_the_node_has_without_its_slot(lacks_slot: bool) -> str | None:
    """replication.md: the higher sequence counts, and a "close and a rival" are a dispute."""
    with two_stores() as (builder, node, other):
        wallet, revoked = Client(other, OPERATOR), timed_close(1, 41, 5)
        node.armpackage(hexes(revoked), point(1)) if lacks_slot else arm_state(Client(node, OPERATOR), 1, 41, revoked)
        need(arm_state(wallet, 1, 41, revoked) == arm_state(wallet, 1, 42, timed_close(1, 42, 500)) == "success", "the states were not armed")
        code, _ = merge(node, other)
        if not code and gets_out(builder, revoked[0]):
            return "the merge lists no dispute, and the builder gets revoked state 41"
        return None


@reporting_case
def merge_sends_no_disputed_revoked_state_of_the_node(lacks_slot: bool) -> str | None:
    """What can forfeit a channel is held back, even if the merge lists it as a dispute."""
    with two_stores() as (builder, node, other):
        wallet, revoked = Client(other, OPERATOR), timed_close(1, 41, 5)
        node.armpackage(hexes(revoked), point(1)) if lacks_slot else arm_state(Client(node, OPERATOR), 1, 41, revoked)
        need(arm_state(wallet, 1, 41, revoked) == arm_state(wallet, 1, 42, timed_close(1, 42, 500)) == "success", "the states were not armed")
        code, _ = merge(node, other)
        return f"the merge exits {code}, and the builder gets revoked state 41" if gets_out(builder, revoked[0]) else None


@reporting_case
def merged_record_keeps_the_channel_that_only_the_backup_names(is_nodes_later: bool) -> str | None:
    """spec.md: "No clock decides a merge", and a repeat keeps what it does not say anew."""
    with two_stores() as (builder, node, other):
        close = timed_close(1, 41, 5)
        calls = [lambda: node.armpackage(hexes(close)), lambda: other.armpackage(hexes(close), point(1))]
        [(call(), time.sleep(0.1)) for call in (reversed(calls) if is_nodes_later else calls)]
        need(merge(node, other)[0] == 0, "the merge failed")
        node.abandonarmed(point(1))
        return "`abandonarmed` succeeds after the merge, and the builder gets the close" if gets_out(builder, close[0]) else None


@reporting_case
def lost_block_brings_back_no_disarmed_close_that_got_its_funding_later(is_named_later: bool) -> str | None:
    """spec.md: "Each removal leaves a tombstone, so no backup, salvage or old disk undoes it"."""
    with Net(relays=1) as (builder, node):
        pair(builder, node)
        close = timed_close(1, 41, 5)
        node.armpackage(hexes(close), None if is_named_later else point(1)), node.accept(Tx([coin(8)], 20_000, pad=8_000))
        node.armpackage(hexes(close), point(1)), node.abandonarmed(point(1))
        time.sleep(0.5)
        node.accept(Tx([coin(9)], 20_000, pad=8_000)), node.stop()
        with open(next((node.data / "saved").glob("*.segment")), "r+b") as file:
            file.seek(file.read().rindex(bytes.fromhex(close[0].hex)) // 4_096 * 4_096), file.write(bytes(4_096))
        need(node.again().reaches(1).health()[0] == 503, "the damage went unnoticed")
        got = state(node, close[1])
        if gets_out(builder, close[0]):
            return f"the disarmed close is {got}, and the builder gets it at once"
        tried(node.markcomplete)
        return f"the disarmed close is {got}, and the builder gets it after `markcomplete`" if happens(lambda: builder.holds(close[0]), 4) else None


@reporting_case
def merge_sends_no_abandoned_timed_payment(is_armed_at_both: bool) -> str | None:
    """replication.md lets only "a watch or a justice" outlast its end. Here the node's call must stand, as a dispute."""
    with two_stores() as (builder, node, other):
        payment = Tx([coin(1)], 2_000, locktime=5)
        other.armpackage([(payment if is_armed_at_both else Tx([coin(2)], 2_000, locktime=500)).hex])
        other.stop()
        node.armpackage([payment.hex]), node.abandonpackage(payment.txid)
        succeed(other.again().reaches(1), "packages", "backup", backup := other.dir / "backup")
        other.stop()
        [builder.block() for _ in range(5)]
        code, _ = command(node.reaches(6), "packages", "restore", backup, "--merge")
        return f"the merge exits {code}, and the builder gets the abandoned payment" if happens(lambda: builder.holds(payment), 4) else None


@reporting_case
def merge_keeps_a_justice_that_fired_at_a_stand_in_with_a_fast_clock(is_fast: bool) -> str | None:
    """spec.md: "No clock decides a merge", and `abandonarmed` leaves what has fired."""
    with two_stores() as (builder, node, other):
        cheat, justice = channel(1)
        arm(node, justice, 1), succeed(node, "packages", "backup", backup := node.dir / "backup")
        succeed(restart([other], 3_600 * is_fast), "packages", "restore", backup)
        builder.stop(), other.accept(cheat)
        need(happens(lambda: state(other, justice) == "pooled", 5), "the justice has not fired")
        time.sleep(0.5)
        node.abandonarmed(point(1))
        code, _ = merge(node, other)
        return None if state(node, justice) != -5 else f"the merge exits {code}, the cheat is {state(node, cheat)}, and the fired justice is gone"


@reporting_case
def idle_stand_in_with_a_fast_clock_keeps_its_fired_justice_in_a_merge(is_fast: bool) -> str | None:
    """As above, but the stand-in has taken no call, and gets the first node's later backup."""
    with two_stores() as (builder, node, other):
        cheat, justice = channel(1)
        arm(node, justice, 1), succeed(node, "packages", "backup", backup := node.dir / "first")
        node.stop(), succeed(restart([other], 3_600 * is_fast), "packages", "restore", backup)
        builder.accept(cheat)
        need(happens(lambda: state(other, justice) == "pooled", 10), "the justice has not fired")
        other.stop(), builder.abandonpackage(cheat.txid), builder.stop()
        builder.again().reaches(1), node.again().reaches(1).abandonarmed(point(1))
        succeed(node, "packages", "backup", backup := node.dir / "second"), node.stop()
        need(state(other.again().reaches(1), justice) != -5, "the justice was lost before the merge")
        code, _ = command(other, "packages", "restore", backup, "--merge")
        return None if state(other, justice) != -5 else f"the merge exits {code}, and the fired justice is gone"


@reporting_case
def merge_revives_no_payment_that_both_stores_have_bumped(is_repeated: bool) -> str | None:
    """spec.md: what was superseded stays ended. The trigger is that the wallet sent its bump to the other store twice."""
    with two_stores() as (builder, node, other):
        payment, bump = Tx([coin(1)], 2_000), Tx([coin(1)], 9_000)
        builder.stop()
        other.accept(payment), [other.accept(bump) for _ in range(1 + is_repeated)]
        node.accept(payment), node.accept(bump)
        need(state(node, payment) == state(other, payment) == -5, "the payment was not superseded")
        code, _ = merge(node, other)
        got = state(node, payment)
        node.abandonpackage(bump.txid), node.stop(), builder.again().reaches(1), node.again().reaches(1)
        if happens(lambda: builder.holds(payment), 5):
            return f"the merge exits {code} and the payment is {got}; once its bump is abandoned, the builder gets it"
        return None


@reporting_case
def superseded_arming_refuses_no_other_while_the_store_is_incomplete(is_damaged: bool) -> str | None:
    """spec.md: a superseded record "ends at once"."""
    with Net(relays=1) as (builder, node):
        pair(builder, node)
        node.accept(unrelated := Tx([coin(9)], 2_000)), node.stop()
        if is_damaged:
            flip(node, unrelated)
        node.again().reaches(1), builder.stop()
        first, bump, second = Tx([coin(2)], 2_000, locktime=500), Tx([coin(2)], 5_000), Tx([coin(2)], 2_500, locktime=500)
        node.armpackage([first.hex], point(2)), node.accept(bump), node.abandonpackage(bump.txid)
        node.stop(), builder.again().reaches(1), node.again().reaches(1)
        reply = tried(lambda: node.armpackage([second.hex], point(2)))
        if isinstance(reply, dict):
            return None
        ending = tried(lambda: node.abandonpackage(first.txid))
        again = tried(lambda: node.armpackage([second.hex], point(2))["package_msg"])
        return f"the arming got {str(reply)[:40]}…; to abandon the older got {str(ending)[:40]}, and the arming then {str(again)[:40]}"
