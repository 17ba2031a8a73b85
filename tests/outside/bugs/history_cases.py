"""Small cases, shrunk from the records of a random check under faults. Each passes its control, and then asserts a promise.

    FERRO=target/release/ferro python3 -B history_cases.py [WORD…]
"""
import base64
import http.client
import json
import subprocess
import time
from contextlib import suppress

from harness import FERRO, Net, Node, Route, case, happens, need, promise, run_cases, spawn, wait
from ferro import RpcError, Tx, coin


def hexes(txs):
    return [tx.hex for tx in txs]


def status(node, tx):
    """Its `state` is the error's code if there is none."""
    try:
        return node.getpackagestatus(tx.txid)
    except RpcError as error:
        return {"state": error.code}
    except OSError:
        return {"state": None}


def is_healthy(node):
    with suppress(OSError):
        code, health = node.health()
        return code == 200 and not health["warnings"]


def ladder(node, parents, rungs, deadline):
    said = node.submitladder(hexes(parents), hexes(rungs), deadline)["package_msg"]
    need(said == "success", f"a ladder was refused: {said}")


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


def listen(node):
    """A list that grows by each event."""
    link, events = http.client.HTTPConnection("127.0.0.1", node.rpc_port, timeout=120), []
    link.request("GET", "/events", headers={"Authorization": "Basic " + base64.b64encode(b"user:password").decode()})

    def read(stream):
        with suppress(OSError, http.client.HTTPException):
            for line in stream:
                if line.startswith(b"data:") and line[5:].strip():
                    events.append(json.loads(line[5:]))
    spawn(read, link.getresponse())
    return events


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


def pay_the_quote_of_a_status(has_sibling):
    with Net(1, block_vbytes=10_000) as (builder,):
        builder.start(settings="[pool]\nmax_vbytes = 20000\n").reaches(0)
        parent = Tx([coin(0)], 0, outputs=2, pad=800)
        child = Tx([parent.out(0)], 1_500)
        builder.accept(parent, child)
        if has_sibling:
            builder.accept(parent, Tx([parent.out(1)], 15_000))
        for n in range(1, 30):
            builder.submitpackage([Tx([coin(n)], 20_000 + n, pad=890).hex], 0)
        quote = status(builder, child).get("refusal", {}).get("shortfall_sat")
        need(quote, "the package was not evicted")
        return quote, builder.submitpackage(hexes([parent, Tx([parent.out(0)], child.fee + quote)]), 0).get("refusal")


@case
def the_quote_of_an_evicted_package_with_a_sibling_is_exact():
    need(not (got := pay_the_quote_of_a_status(False))[1], f"control: {got}")
    quote, refusal = pay_the_quote_of_a_status(True)
    promise(not refusal, f"the status asked for {quote} sat more, and that was refused: {refusal}")


def rescue_beside_an_outbid_member(is_pool_full):
    """Returns whether the builder gets the rescue, whether it would accept it, and the record's status."""
    with Net(1, 1) as (builder, relay):
        builder.start(), relay.start(addnode=[builder], settings="[pool]\nmax_vbytes = 20000\n").reaches(0)
        parent = Tx([coin(0)], 0, outputs=2, anchor=True)
        child, other = Tx([parent.anchor, coin(1)], 4_000), Tx([parent.out(1), coin(2)], 1_000)
        relay.accept(parent, child, other)
        builder.kill()  # It loses its pool.
        relay.setnetworkactive(False)
        for n in range(10, 40 if is_pool_full else 15):
            relay.submitpackage([Tx([coin(n)], 20_000 + n, pad=890).hex], 0)
        builder.again().reaches(0).accept(Tx([coin(2)], 9_000))
        relay.setnetworkactive(True)
        wait(lambda: status(relay, child)["builders"]["refusing"], "the builder's answer")
        has_come = happens(lambda: builder.holds(child), 20)
        return has_come, builder.testmempoolaccept(hexes([parent, child]), 0)[1]["allowed"], status(relay, child)


@case
def a_full_relay_offers_the_builders_a_record_in_pieces():
    need((got := rescue_beside_an_outbid_member(False))[0], f"control: {got}")
    has_come, is_acceptable, said = rescue_beside_an_outbid_member(True)
    need(is_acceptable, "the builder would refuse the parent and its child")
    promise(has_come, f"after 20 s the builder lacks the parent and its child, which it would accept; the record is {said['state']}")


@case
def a_builder_that_evicts_a_payment_is_listed_as_refusing():
    with Net(3, 1) as nodes:
        *_, full, relay = nodes
        [it.start(outbound=8, settings="[pool]\nmax_vbytes = 20000\n" * (it is full)) for it in nodes], [it.reaches(0) for it in nodes]
        package, payment = Tx([coin(0)], 1_000), Tx([coin(1)], 1_000)
        relay.accept(package), relay.sendrawtransaction(payment.hex)
        wait(lambda: all(status(relay, tx)["builders"]["holding"] == 3 for tx in (package, payment)), "the receipts")
        for n in range(10, 40):
            full.submitpackage([Tx([coin(n)], 20_000 + n, pad=890).hex], 0)
        need(not full.holds(payment), "the payment was not evicted")
        wait(lambda: status(relay, package)["builders"]["refusing"], "control: the refusal of the package")
        promise(happens(lambda: status(relay, payment)["builders"]["refusing"], 25), f"after 25 s its status says {status(relay, payment)['builders']}")


@case
def a_confirmed_event_names_the_rung_that_confirmed():
    with Net(1) as (builder,):
        builder.start().reaches(0)
        parent = Tx([coin(0)], 0, anchor=True)
        rungs = [Tx([parent.anchor, coin(1)], fee) for fee in (1_000, 2_000, 4_000)]
        events = listen(builder)

        def named():
            return [tx.fee for it in events if it["event"] == "confirmed" for tx in rungs if tx.txid in it["txids"]]
        ladder(builder, [parent], rungs, 100)
        builder.block()
        wait(lambda: builder.holds(rungs[1]), "a climb")
        builder.mine(3)
        wait(lambda: named() == [2_000], "the event of the confirmation")
        ladder(builder, [parent], rungs, 100)
        wait(lambda: named() == [2_000, 2_000], "the event of a plain repeat")
        builder.abandonpackage(parent.txid)
        time.sleep(0.5)
        ladder(builder, [parent], rungs, 100)
        time.sleep(1)
        kinds = [it["event"] for it in events]
        promise(set(named()) == {2_000} and "revived" not in kinds,
                f"with no reorganization, the events were {kinds}, and `confirmed` named the rungs of {named()} sat")


@case
def a_remainder_that_waits_for_its_parent_counts_the_builders_that_hold_it():
    with Net(1, 1) as (builder, relay):
        builder.start(), relay.start(addnode=[builder]).reaches(0)
        parent = Tx([coin(0)], 1_000, outputs=2)
        child, bump = Tx([parent.out(0)], 1_000), Tx([coin(0)], 3_000)
        relay.accept(parent, child)
        wait(lambda: status(relay, child)["builders"]["holding"] == 1, "a receipt")
        relay.setnetworkactive(False)  # The bump and a partner's child cross.
        builder.accept(Tx([parent.out(1)], 1_100)), relay.accept(bump)
        relay.setnetworkactive(True)
        wait(lambda: status(relay, bump)["builders"]["refusing"], "the builder to refuse the bump")
        is_counted = happens(lambda: status(relay, child)["builders"]["holding"] == 1, 15)
        need(builder.holds(child), "the builder has lost the child")
        said = status(relay, child)["builders"]
        promise(is_counted or not said["asked"], f"the only builder holds it, and after 15 s its status says {said}")


run_cases()
