"""A slot whose state is public takes no later one."""
import time

from closes import LOCK_HEIGHT
from common import hexes
from ferro import RpcError, Tx, coin
from groups import Group, is_success, outcome, point, state
from harness import Net, Node, happens, need, promise, wait
from providers import Client, Provider, provider, said, state_of, succeeds, told
from verdicts import case, reporting_case

FUNDING, FEE_COIN = coin(1), coin(2)


def numbered_close(sequence: int, lock_height: int = LOCK_HEIGHT, channel: int = 0) -> tuple[Tx, Tx]:
    """A commitment, and the child that pays for it from that height on."""
    commitment = Tx([coin(2 * channel)], 0, outputs=sequence, version=3, anchor=True)
    return commitment, Tx([commitment.anchor, coin(2 * channel + 1)], 5_000, version=3, locktime=lock_height)


def arm_numbered(node: Node, sequence: int, lock_height: int = LOCK_HEIGHT, channel: int = 0) -> object:
    package, funding = hexes(numbered_close(sequence, lock_height, channel)), point(coin(2 * channel))
    return outcome(lambda: node.armpackage(package, funding, None, None, None, None, f"channel {channel}", sequence))


def next_state_after_bumps(count: int) -> object:
    commitment, child = numbered_close(1)
    with Net(relays=1) as (builder, node):
        builder.start().reaches(0).mine()
        need(is_success(arm_numbered(node.start(addnode=[builder]).reaches(1), 1)), "the first state was refused")
        builder.mine(LOCK_HEIGHT - 1)
        wait(lambda: builder.holds(child), "the first state to fire")
        time.sleep(2)  # until its armed row has ended
        for bump in range(1, count + 1):
            node.accept(commitment, Tx([commitment.anchor, coin(1)], child.fee + 400 * bump, version=3))
        reply = arm_numbered(node, 2, 50)
        need(state(node, commitment) == "pooled" and builder.holds(commitment), "the first state is no longer offered")
        return reply


@case
def next_state_is_refused_after_many_bumps_of_the_fired_one() -> None:
    need(isinstance(next_state_after_bumps(10), RpcError), "the control was not refused")
    promise(not is_success(next_state_after_bumps(70)), "after 70 bumps the next state was armed, while the node offers the old one and the builder holds it")


def revoked_states_made_public(disarms: bool, delay: float = 0.02, rounds: int = 8) -> int:
    """In each round a block ends a channel's lock, and its wallet arms the next state just then."""
    with Group(delay=delay) as group:
        group.settled()
        revoked = []
        for channel in range(rounds):
            lock_height = group.builder.height() + 1
            need(is_success(arm_numbered(group.gateway, 1, lock_height, channel)), "the first state was refused")
            time.sleep(0.3)
            group.builder.block()
            time.sleep(channel % 4 * delay / 2)
            if disarms:
                group.gateway.abandonarmed(point(coin(2 * channel)))
            if is_success(arm_numbered(group.gateway, 2, 500, channel)):
                revoked.append(numbered_close(1, lock_height, channel)[0])
            time.sleep(0.5)
        return sum(map(group.builder.holds, revoked))


@case
def next_state_is_refused_once_the_old_one_is_public_even_after_abandonarmed() -> None:
    need(not revoked_states_made_public(False), "the control published a revoked state")
    public = revoked_states_made_public(True)
    promise(not public, f"in {public} of 8 channels the next state was armed, and the group had sent the old one to the builder")


def commitment(sequence: int) -> Tx:
    """One state of the channel in `FUNDING`. It pays enough to be pooled alone."""
    return Tx([FUNDING], 400 + sequence, outputs=2, anchor=True)


def next_state_beside_a_public_one(it: Provider, client: Client) -> str | None:
    """The wallet revokes state 1 if state 2 is acknowledged."""
    need(it.builder.holds(commitment(1)), "the builder lacks state 1")
    records = it.operator.listpackages({"txid": commitment(1).txid})["packages"]
    need(any(record["state"] in ("pooled", "waiting") for record in records), "no record offers state 1")
    close = hexes([commitment(2), Tx([commitment(2).anchor, coin(3)], 2_000, locktime=5_000)])
    answer = said(client.armpackage, close, point(FUNDING), slot="channel", sequence=2)
    if answer == "success":
        return "state 2 was acknowledged while the node offers state 1, and the builder holds that"
    need(not answer.startswith(("bad-txns", "error -32", "error -3:")), f"state 2 got {answer}")
    return None


def timed_commitment(sequence: int, locktime: int, fee: int = 2_000) -> list[Tx]:
    return [commitment(sequence), Tx([commitment(sequence).anchor, FEE_COIN], fee, locktime=locktime)]


def arm_commitment(client: Client, sequence: int, locktime: int, slot: str = "channel") -> str:
    return said(client.armpackage, hexes(timed_commitment(sequence, locktime)), point(FUNDING), slot=slot, sequence=sequence)


@reporting_case
def a_slot_is_taken_by_a_state_that_was_sent_before_it_was_armed(is_trigger: bool) -> str | None:
    """A wallet broadcasts its commitment and arms it with a timed child, in either order. It then disarms the channel, and arms the next state."""
    with provider(is_group=True) as it:
        if is_trigger:
            succeeds(said(it.alice.sendrawtransaction, commitment(1).hex))
        if arm_commitment(it.alice, 1, 500) != "success":
            need(is_trigger, "state 1 was not armed")
            return None
        if not is_trigger:
            succeeds(said(it.alice.sendrawtransaction, commitment(1).hex))
        wait(lambda: it.builder.holds(commitment(1)), "the commitment")
        said(it.alice.abandonarmed, point(FUNDING))
        return next_state_beside_a_public_one(it, it.alice)


@reporting_case
def a_slot_stays_taken_however_often_its_state_is_bumped(is_trigger: bool) -> str | None:
    """A timed close of 40 kB, as with 900 HTLCs, fires and is bumped three times or eight."""
    with provider() as it:
        old, new = (Tx([coin(1)], fee, outputs=1_300, anchor=True) for fee in (0, 1))
        def child(close, fee, locktime):
            return Tx([close.anchor, coin(2)], fee, locktime=locktime)
        def arm(close, n, locktime):
            return told(lambda: it.alice.armpackage(
                    [close.hex, child(close, 50_000, locktime).hex], point(coin(1)), slot="channel", sequence=n))
        succeeds(arm(old, 1, 2))
        it.block()
        wait(lambda: it.builder.holds(old), "the close to fire")
        time.sleep(1)
        for n in range(1, 9 if is_trigger else 4):
            succeeds(told(lambda: it.alice.submitpackage([old.hex, child(old, 50_000 + 1_000 * n, 2).hex])))  # noqa: B023
        time.sleep(1)
        answer = arm(new, 2, 500)
        if answer == "success":
            was = state_of(it.alice, old)
            it.mine()
            return f"sequence 2 was armed while sequence 1 was {was}, and the next block left that {state_of(it.alice, old)}"
        need("do not revoke" in answer, f"the arming got {answer}")
    return None


@reporting_case
def a_slot_stays_taken_when_its_abandoned_state_is_sent_again(is_trigger: bool) -> str | None:
    """A timed close fires, and its Lightning node sends it again. With the trigger, it was abandoned in between."""
    with provider() as it:
        old, new = (Tx([coin(1)], fee, outputs=2, anchor=True) for fee in (0, 1))
        def package(close, locktime):
            return [close.hex, Tx([close.anchor, coin(2)], 2_000, locktime=locktime).hex]
        succeeds(told(lambda: it.alice.armpackage(package(old, 2), point(coin(1)), slot="channel", sequence=1)))
        it.block()
        wait(lambda: it.builder.holds(old), "the close to fire")
        time.sleep(1)
        if is_trigger:
            it.alice.abandonpackage(old.txid)
        succeeds(told(lambda: it.alice.submitpackage(package(old, 2))))
        answer = told(lambda: it.alice.armpackage(package(new, 500), point(coin(1)), slot="channel", sequence=2))
        need(answer == "success" or "do not revoke" in answer, f"the arming got {answer}")
        return f"sequence 2 was armed while a record of sequence 1 was {state_of(it.alice, old)}" if answer == "success" else None


@reporting_case
def a_late_close_does_not_publish_a_state_that_its_slot_has_ended(is_trigger: bool) -> str | None:
    """An early close of state 1 is held up, and gets -20. State 2 is armed through another gateway. With the trigger, the close then arrives."""
    with Group() as group:
        stalled, gateway = Client(group.gateway, "user:password"), Client(group.new_gateway(), "user:password")
        group.settled()
        old, new = (Tx([coin(1)], fee, outputs=2, anchor=True) for fee in (0, 1))
        def package(close, fee, locktime):
            return [close.hex, Tx([close.anchor, coin(2)], fee, locktime=locktime).hex]
        def arm(close, n):
            return succeeds(told(lambda: gateway.armpackage(package(close, 2_000, 500), point(coin(1)), slot="channel", sequence=n)))
        arm(old, 1), time.sleep(0.5)
        wires = group.between(group.gateway, group.members)
        for wire in wires:
            wire.is_cut, wire.close_delay = True, 0.3
        need("error -20" in told(lambda: stalled.submitpackage(package(old, 5_000, 0))), "the close was not in doubt")
        arm(new, 2)
        for wire in wires if is_trigger else []:
            wire.is_cut = False
        if happens(lambda: group.builder.holds(old), 3):
            time.sleep(1)
            was = state_of(gateway, old)
            group.builder.mine(), time.sleep(1)
            return (f"after sequence 2 was acknowledged, the group sent state 1 to the builder. Its status was {was}, and it has "
                    f"{group.builder.getrawtransaction(old.txid, 1)['confirmations']} confirmation. State 2 is {state_of(gateway, new)}")
    return None
