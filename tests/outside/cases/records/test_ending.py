import json
import subprocess
import time
from contextlib import suppress

from common import hexes, state
from ferro import RpcError, Tx, coin
from harness import FERRO, Net, Node, Route, happens, need, promise, spawn, wait
from remainders import saved
from statuses import ladder, listen, status
from storage import pair
from verdicts import case


def is_healthy(node):
    with suppress(OSError):
        code, health = node.health()
        return code == 200 and not health["warnings"]


def fee_shown(node, txs):
    return next((tx.fee for tx in txs if node.holds(tx)), None)


def start_group(builder, members, settings=""):
    builder.start()
    listed = json.dumps([f"{it.id}@127.0.0.1:{it.port}" for it in members])
    [it.start(addnode=[builder], settings=f"[group]\nmembers = {listed}\n{settings}") for it in members]


def start_gateway(members, name="gateway"):
    """Its `wires` lead to the members, and can be cut."""
    net = members[0].net
    gateway = Node(net, name)
    gateway.wires = [Route(it) for it in members]
    text = f'listen = "127.0.0.1:{gateway.rpc_port}"\nauth = "user:password"\ncopies = 2\n'
    for wire, member in zip(gateway.wires, members, strict=False):
        wire.target = member.rpc_port
        text += f'[[nodes]]\nrpc = "http://127.0.0.1:{wire.port}"\nauth = "user:password"\n'
    (gateway.dir / "gateway.toml").write_text(text)
    gateway.process = subprocess.Popen([FERRO, "gateway", "--config", gateway.dir / "gateway.toml"], stderr=subprocess.DEVNULL)
    net.closers.append(gateway.kill)
    wait(lambda: is_healthy(gateway), "a healthy gateway")
    return gateway


def justice_after_a_withdrawn_payment(was_armed_before):
    """Returns the justice's state before the cheat and after it, and the events."""
    with Net(1) as (builder,):
        builder.start().reaches(0).mine()
        cheat, payment = Tx([coin(0)], 1_000), Tx([coin(1)], 2_000)
        rungs = [Tx([cheat.out(0), coin(1)], fee) for fee in (1_000, 10_000, 100_000)]

        def arm():
            need(builder.armladder([], hexes(rungs), 72)["package_msg"] == "success", "the justice was refused")
        if was_armed_before:
            arm()
        builder.sendrawtransaction(payment.hex), builder.abandonpackage(payment.txid)
        builder.stop(), builder.again().reaches(1)
        need(not builder.holds(payment), "the payment is back")
        arm()
        before, events = status(builder, rungs[0])["state"], listen(builder)
        builder.block(cheat)
        happens(lambda: builder.holds(rungs[0]), 10)
        return before, status(builder, rungs[0])["state"], [it["event"] for it in events]


@case
def arming_again_outlasts_an_earlier_payment_from_its_fee_coin():
    need((got := justice_after_a_withdrawn_payment(False))[:2] == ("armed", "pooled"), f"control: {got}")
    before, after, events = justice_after_a_withdrawn_payment(True)
    promise(after == "pooled", f"the justice was {before} until the cheat confirmed, and is now {after}, with the events {events}")


def bump_after_a_ladder(is_cut_off):
    """Returns the acknowledged bump's state, and the fee that the builder has two blocks before its deadline."""
    with Net(1, 3) as (builder, *members):
        start_group(builder, members)
        near, far = start_gateway(members, "near"), start_gateway(members, "far")
        parent = Tx([coin(0)], 0, anchor=True)
        old = [Tx([parent.anchor, coin(1)], fee) for fee in (1_000, 2_000, 4_000)]
        new = [Tx([parent.anchor, coin(1), coin(2)], fee) for fee in (3_000, 30_000, 300_000)]  # A larger budget takes another coin.
        if is_cut_off:  # One gateway and one member are on their own.
            members[0].setnetworkactive(False)
            near.wires[1].close(), near.wires[2].close()
            time.sleep(3)
        try:
            ladder(near, [parent], old, 100)
            need(not is_cut_off, "the first ladder is not in doubt")
        except RpcError as error:
            need(is_cut_off and error.code == -20 and (error.data or {}).get("parked"), f"the first ladder was not parked: {error}")
        time.sleep(1)
        ladder(far, [parent], new, 4)
        need(status(far, new[0])["state"] == "pooled", "the bump is not pooled")
        members[0].setnetworkactive(True)
        wait(lambda: is_healthy(far) and members[0].getgroupinfo()["group"]["parked"] == 0, "the group to be whole")
        time.sleep(1)
        builder.block(), builder.block()
        happens(lambda: builder.holds(new[-1]), 10)
        return status(far, new[0])["state"], fee_shown(builder, old + new)


@case
def a_ladder_in_doubt_does_not_end_its_acknowledged_bump():
    need((got := bump_after_a_ladder(False)) == ("pooled", 300_000), f"control: {got}")
    state, fee = bump_after_a_ladder(True)
    promise((state, fee) == ("pooled", 300_000), f"the acknowledged ladder's status is {state}, and at its deadline the builder has {fee} sat, not 300000")


def payment_with_a_child(n):
    """The payment, its child, and a conflict of the child alone."""
    payment = Tx([coin(2 * n)], 1_000, anchor=True)
    return payment, Tx([payment.anchor, coin(2 * n + 1)], 1_000), Tx([coin(2 * n + 1)], 5_000)


def offered_after_a_restart(builder, members, gateway, txs):
    """Empties every pool, and returns those that come back to the builder."""
    [it.kill() for it in (builder, *members)], [it.again() for it in (builder, *members)]
    wait(lambda: builder.height() and is_healthy(gateway), "the restart", 40)
    time.sleep(3)
    return [tx for tx in txs if builder.holds(tx)]


@case
def abandoning_just_after_a_conflict_ends_the_remainder_in_a_group():
    with Net(1, 3) as (builder, *members):
        start_group(builder, members)
        gateway = start_gateway(members)
        events = listen(gateway)

        def abandon_on_the_event(first, delay):
            payments, children, conflicts = zip(*map(payment_with_a_child, range(first, first + 10)), strict=False)
            [gateway.accept(*package) for package in zip(payments, children, strict=False)]
            time.sleep(0.3), events.clear()
            spawn(builder.block, *conflicts)
            need(happens(lambda: any(it["event"] == "conflicted" for it in events), 10, 0.001), "no event")
            time.sleep(delay)
            need(all("result" in it for it in gateway.batch([("abandonpackage", tx.txid) for tx in children])), "an abandonment failed")
            return list(payments)
        control, prompt = abandon_on_the_event(0, 1), [tx for n in range(10, 310, 10) for tx in abandon_on_the_event(n, 0)]
        back = offered_after_a_restart(builder, members, gateway, control + prompt)
        need(not set(back) & set(control), "control: a payment that was abandoned a second later came back")
        promise(not back, f"{len(back)} of {len(prompt)} abandoned payments are still saved, and reach the builder after a restart")


def abandon_while_a_member_is_away(hears_of_the_conflict_first):
    with Net(1, 3) as (builder, *members):
        start_group(builder, members)
        gateway, (away, *others) = start_gateway(members), members
        payment, child, conflict = payment_with_a_child(0)
        gateway.accept(payment, child)
        wait(lambda: status(away, child)["state"] == "pooled", "the third copy")
        away.setnetworkactive(False)
        time.sleep(2)
        try:
            gateway.abandonpackage(child.txid)
        except RpcError as error:
            need(error.code == -20 and error.data["committed"], f"the abandonment did not take effect: {error}")
        builder.block(*[conflict] * hears_of_the_conflict_first)
        [it.pause() for it in others]
        away.setnetworkactive(True), away.reaches(1), time.sleep(0.5)
        [it.resume() for it in others]
        wait(lambda: is_healthy(gateway) and status(away, child)["state"] == -5, "the member to learn of the abandonment")
        builder.block(*[conflict] * (not hears_of_the_conflict_first))
        time.sleep(2)
        return bool(offered_after_a_restart(builder, members, gateway, [payment])), status(gateway, payment)["state"]


@case
def a_member_that_was_away_revives_no_part_of_an_abandoned_package():
    need((got := abandon_while_a_member_is_away(False)) == (False, -5), f"control: {got}")
    is_offered, state = abandon_while_a_member_is_away(True)
    promise(not is_offered and state == -5, f"the abandoned payment is {state} in the whole group, and reaches the builder after a restart")


@case
def a_repeat_of_an_older_payment_does_not_end_an_armed_sweep():
    with Net(relays=1) as (builder, relay):
        pair(builder, relay)
        for n, check in enumerate([need, promise]):
            fee_coin, locked = coin(2 * n), coin(2 * n + 1)
            payment = Tx([fee_coin], 5_000)
            rungs = [Tx([locked, fee_coin], 1_000 << rung, locktime=builder.height() + 1) for rung in range(8)]
            relay.accept(payment)
            saved(relay.armladder([], [rung.hex for rung in rungs], 50))
            if check is promise:
                relay.accept(payment)
            builder.block()
            is_sent = happens(lambda rungs=rungs: any(map(builder.holds, rungs)), 4)
            check(is_sent, f"the lock has ended, the builder has no rung, and the status is {state(relay, rungs[0])}")


@case
def arming_again_keeps_the_lighter_witness():
    with Net(relays=1) as (builder, relay):
        pair(builder, relay)
        for n, check in enumerate([need, promise]):
            light, heavy = (Tx([coin(n)], 2_000, locktime=builder.height() + 1, witness_pad=pad) for pad in (0, 9_000))
            for tx in light, heavy if check is promise else light:
                saved(relay.armpackage([tx.hex]))
            builder.block()
            is_sent = happens(lambda light=light: builder.holds(light), 4)
            check(is_sent, f"the builder lacks it: {relay.getpackagestatus(light.txid).get('refusal')}")
