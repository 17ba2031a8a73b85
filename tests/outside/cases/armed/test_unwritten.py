"""A lone node fires before it writes, and forgets a write that is in doubt. Neither may undo an answer after a crash."""
import errno
import json
import time

from common import need, state
from disk import Disk, Process, Site, soon
from ferro import RpcError, Tx, coin
from groups import is_success, outcome, point
from harness import promise
from verdicts import case


def started(site: Site) -> tuple[Process, Process, Disk]:
    builder, relay = site.node("builder").start(), site.node("relay")
    disk = Disk(relay.home)
    builder.mine()
    relay.start(disk=disk)
    need(soon(lambda: relay.getblockcount() == 1), "the relay has no block")
    return builder, relay, disk


def turn_read_only(disk: Disk) -> list[int]:
    """As a file system does at an error: the next commit's sync fails, and so does every write after that."""
    return [disk.rule("sync", ".segment", errno.EIO), disk.rule("write", ".segment", errno.EROFS, skip=1)]


def is_in_doubt(reply: object) -> bool:
    return isinstance(reply, RpcError) and reply.code == -20


def arm(node: Process, close: Tx, sequence: int) -> object:
    return outcome(lambda: node.armpackage([close.hex], point(close.inputs[0]), None, None, None, None, "channel", sequence))


def justice_after_a_kill(is_killed_at_once: bool) -> object:
    """The state of the last of a herd's justices, which its wallet has seen fire before it cleared the channel."""
    cheats = [Tx([coin(n)], 1_000) for n in range(8_000)]
    justices = [Tx([cheat.out(0)], 3_000) for cheat in cheats]
    with Site() as site:
        builder, relay = site.node("builder").start(), site.node("relay")
        builder.mine(), relay.start()
        for at in range(0, len(cheats), 500):
            calls = [{"id": n, "method": "armpackage", "params": [[justices[n].hex], point(coin(n))]} for n in range(at, at + 500)]
            need(relay.post(json.dumps(calls))[1].count(b'"success"') == 500, "a justice was refused")
        builder.block(*cheats)
        end = time.monotonic() + 20
        while state(relay, justices[-1]) != "pooled":
            need(time.monotonic() < end, "the justice did not fire")
        relay.abandonarmed(point(cheats[-1].inputs[0]))
        time.sleep(0 if is_killed_at_once else 2)
        relay.kill(), relay.start()
        need(soon(lambda: state(relay, justices[0]) == "pooled"), "the first justice is not offered")
        soon(lambda: state(relay, justices[-1]) == "pooled", 3)
        return state(relay, justices[-1])


def justice_after_a_failed_write(fails: bool) -> object:
    cheat = Tx([coin(0)], 1_000)
    justice = Tx([cheat.out(0)], 3_000)
    with Site() as site:
        builder, relay, disk = started(site)
        need(is_success(relay.armpackage([justice.hex], point(coin(0)))), "the justice was refused")
        time.sleep(1)
        rules = [disk.rule("write", ".segment", errno.EIO)] if fails else []
        builder.block(cheat)
        need(soon(lambda: state(relay, justice) == "pooled"), "the justice did not fire")
        time.sleep(0.1)
        disk.lift(*rules)
        need(soon(lambda: relay.abandonarmed(point(coin(0))) is None), "the channel was not cleared")
        need(state(relay, justice) == "pooled", "the justice did not outlast the call")
        relay.kill(), relay.start()
        soon(lambda: state(relay, justice) == "pooled", 3)
        return state(relay, justice)


@case
def fired_justice_outlasts_abandonarmed_a_failed_write_and_a_kill() -> None:
    """docs/rpc.md: `abandonarmed` "ends a channel's records that are still armed"."""
    need(justice_after_a_failed_write(False) == "pooled", "the control lost it")
    promise((seen := justice_after_a_failed_write(True)) == "pooled", f"the justice had fired, and its status is now {seen}")


def next_state_after_a_restart(is_first_try_in_doubt: bool) -> object:
    old, new = Tx([coin(0)], 2_000, locktime=3), Tx([coin(0)], 2_000, outputs=2, locktime=50)
    with Site() as site:
        builder, relay, disk = started(site)
        need(is_success(arm(relay, old, 1)), "the first state was refused")
        time.sleep(1)
        if is_first_try_in_doubt:
            turn_read_only(disk)
            need(is_in_doubt(arm(relay, new, 2)), "the first try was not in doubt")
        else:
            disk.rule("write", ".segment", errno.EROFS)
            need(not is_success(arm(relay, new, 2)), "the first try did not fail")
        builder.mine(2)
        is_public = soon(lambda: builder.holds(old), 5)
        need(is_public or is_first_try_in_doubt, "the first state did not fire")
        relay.kill(), relay.start()
        return arm(relay, new, 2) if is_public else None


@case
def arming_in_doubt_is_not_acknowledged_once_the_old_state_is_public() -> None:
    """docs/spec.md: "A higher one is refused once any leader has found a lower one due"."""
    need(isinstance(next_state_after_a_restart(False), RpcError), "the control was not refused")
    promise(not is_success(next_state_after_a_restart(True)), "the next state was acknowledged while the builder holds the old one")


def next_state_after_a_pooled_funding(is_unwritten: bool) -> object:
    funding = Tx([coin(0)], 1_000)
    old, new = Tx([funding.out(0)], 2_000, locktime=1), Tx([funding.out(0)], 2_000, outputs=2, locktime=50)
    with Site() as site:
        builder, relay, disk = started(site)
        need(is_success(arm(relay, old, 1)), "the first state was refused")
        time.sleep(1)
        if is_unwritten:
            disk.rule("write", ".segment", "hold")
        builder.sendrawtransaction(funding.hex)
        is_public = soon(lambda: builder.holds(old), 5)
        need(is_public or is_unwritten, "the first state did not fire")
        time.sleep(0.5)
        relay.kill(), relay.start()
        return arm(relay, new, 2) if is_public else None


@case
def next_state_is_refused_after_a_kill_hides_the_old_ones_firing() -> None:
    need(isinstance(next_state_after_a_pooled_funding(False), RpcError), "the control was not refused")
    promise(not is_success(next_state_after_a_pooled_funding(True)), "the next state was acknowledged while the builder holds the old one")


def denied_payment_returns(is_first_try_in_doubt: bool) -> bool:
    payment = Tx([coin(0)], 1_000)
    with Site() as site:
        builder, relay, disk = started(site)
        relay.accept(Tx([coin(1)], 1_000))
        time.sleep(1)
        rules = turn_read_only(disk) if is_first_try_in_doubt else [disk.rule("write", ".segment", errno.EROFS)]
        reply = outcome(lambda: relay.submit(payment))
        need(not is_success(reply) and is_in_doubt(reply) == is_first_try_in_doubt, f"the submission got {reply}")
        disk.lift(*rules)
        time.sleep(1)
        ending = outcome(lambda: relay.abandonpackage(payment.txid))
        is_denied = state(relay, payment) == -5 and (not isinstance(ending, RpcError) or ending.code == -5)
        relay.kill(), relay.start()
        return is_denied and soon(lambda: builder.holds(payment), 4)


@case
def payment_in_doubt_stays_away_once_it_was_denied() -> None:
    """docs/rpc.md: `abandonpackage` is "error -5 if there is no such record"."""
    need(not denied_payment_returns(False), "the control came back")
    promise(not denied_payment_returns(True), "its abandonment and its status were -5, and after a kill it went to the builder")


@case
def fired_justice_of_a_herd_outlasts_abandonarmed_and_a_kill() -> None:
    need(justice_after_a_kill(False) == "pooled", "the control lost it")
    for _ in range(5):
        promise((seen := justice_after_a_kill(True)) == "pooled", f"the justice had fired, and its status is now {seen}")


def is_listed_after_its_abandonment(fails: bool) -> bool:
    justice = Tx([Tx([coin(0)], 1_000).out(0)], 3_000)
    with Site() as site:
        _, relay, disk = started(site)
        need(is_success(relay.armpackage([justice.hex], point(coin(0)))), "the justice was refused")
        time.sleep(1)
        if fails:
            disk.rule("write", ".segment", errno.EIO, skip=1)
        if isinstance(outcome(lambda: relay.abandonpackage(justice.txid)), RpcError):
            need(fails, "the abandonment failed")
            return False
        need(state(relay, justice) == -5, "the justice has a status")
        time.sleep(2)
        return bool(relay.listarmed(point(coin(0)))["armed"])


@case
def abandoned_arming_is_not_listed_while_its_row_stays() -> None:
    """docs/rpc.md: `listarmed` "lists a channel's records that are still armed"."""
    need(not is_listed_after_its_abandonment(False), "the control is listed")
    promise(not is_listed_after_its_abandonment(True), "its abandonment succeeded and its status is -5, but it is listed as armed")
