# ruff: noqa: B023 (each closure is called within its own turn of the loop)
import base64
import http.client
import json
import time
from contextlib import suppress

from clients import served, start_gateway
from courier import events, told
from ferro import Tx, coin
from groups import Group, state
from harness import Net, happens, need, promise, spawn, wait
from verdicts import case


def events_of(node):
    """A list that grows."""
    link, events = http.client.HTTPConnection("127.0.0.1", node.rpc_port), []
    link.request("GET", "/events", headers={"Authorization": "Basic " + base64.b64encode(b"user:password").decode()})
    stream = link.getresponse()

    def read():
        with suppress(OSError, ValueError, http.client.HTTPException):
            events.extend(json.loads(line[5:]) for line in stream if line.startswith(b"data:"))
    spawn(read)
    return events


@case
def a_rival_that_displaces_the_parent_after_its_child_is_told():
    with served() as (builder, relay, _):
        def is_told(number, has_decoy):
            parent = Tx([coin(number)], 500, anchor=True)
            child, rival = Tx([parent.anchor, coin(number + 1)], 1_000), Tx([coin(number), coin(number + 2)], 9_000)
            relay.accept(parent, child)
            wait(lambda: builder.holds(child), "the package")
            for tx in [Tx([parent.anchor, coin(number + 3)], 2_000)] * has_decoy + [rival, Tx([coin(number + 2)], 19_000)]:
                need(tx is not rival or relay.holds(parent), "the parent had left before")
                builder.accept(tx)
                wait(lambda: relay.holds(tx), "the attacker's next step")
                time.sleep(0.5)
            return happens(lambda: any(rival.hex in event.get("by", []) for event in events), 3)
        events = events_of(relay)
        need(is_told(0, False), "the control's rival was not told")
        events.clear()
        promise(is_told(10, True), f"the parent lost its place to a rival that no event has: {[it['event'] for it in events]}")


@case
def a_builders_refusal_of_a_payment_is_an_event():
    with Net(1, 1) as (builder, relay):
        builder.start(settings="[pool]\nmin_relay_sat_per_vbyte = 3\n").reaches(0)
        events = events_of(relay.start(addnode=[builder]).reaches(0))

        def is_told(tx):
            wait(lambda: relay.getpackagestatus(tx.txid)["builders"]["refusing"], "the builder's refusal")
            return happens(lambda: any(it["event"] == "builder-refused" and it["txids"] == [tx.txid] for it in events), 4)
        package, payment = Tx([coin(0)], 200), Tx([coin(1)], 200)
        relay.accept(package)
        need(is_told(package), "the control had no event")
        relay.sendrawtransaction(payment.hex)
        promise(is_told(payment), "the status has the builder's refusal, and /events does not")


@case
def ladder_that_is_armed_again_after_its_block_names_the_rung_that_confirmed():
    with Net(1) as (builder,):
        heard = events(builder.start().reaches(0))
        for rung, check in enumerate([need, promise]):
            cheat, marker = Tx([coin(rung)], 1_000), Tx([coin(10 + rung)], 1_000)
            rungs = [Tx([cheat.out(0)], fee) for fee in (1_000, 5_000)]
            builder.block(cheat, rungs[rung])
            for _ in range(2):
                builder.armladder([], [it.hex for it in rungs], 300)
                wait(lambda tx=rungs[rung]: builder.getpackagestatus(tx.txid)["state"] == "confirmed", "the ladder to fire")
                builder.abandonpackage(rungs[rung].txid)
            builder.accept(marker)
            wait(lambda tx=marker: any(it["txids"] == [tx.txid] for it in heard), "a later event")
            told = [(it["event"], it["txids"]) for it in heard if rungs[0].txid in it.get("children", []) and it["event"] not in ("saved", "ended")]
            check(told and all(it == ("confirmed", [rungs[rung].txid]) for it in told), f"rung {rung} confirmed, and the events were {told}")


def stream(node, last_id=""):
    """The id at which it begins, and its events."""
    connection = http.client.HTTPConnection("127.0.0.1", node.rpc_port, timeout=60)
    connection.request("GET", "/events", headers={"Authorization": "Basic dXNlcjpwYXNzd29yZA==", "Last-Event-ID": last_id})
    lines = iter(connection.getresponse().readline, b"")
    first_id = next(line[3:].strip() for line in lines if line.startswith(b"id:"))
    return first_id, (json.loads(line[5:]) for line in lines if line.startswith(b"data:"))


@case
def bumps_of_one_rival_push_no_event_out_of_the_log():
    with Net() as [node]:
        node.start().reaches(0)
        gateway, coins = start_gateway([node]), [coin(n) for n in range(90)]
        starts, (_, live) = [(it, stream(it)[0]) for it in (node, gateway)], stream(gateway)
        [node.accept(Tx([it], 1_000)) for it in coins]
        for bump in range(1, 13):
            node.sendrawtransaction((rival := Tx([*coins, coin(99)], 2_000_000 * bump, pad=80_000)).hex, 0)
            heard = next(it for it in live if it["event"] == "missed" or rival.hex in it.get("by", []))
            promise(heard["event"] != "missed", "a listener has missed events")
        for server, first_id in starts:
            first = next(it for it in stream(server, first_id)[1] if it["event"] in ("missed", "displaced"))
            promise(first["event"] == "displaced", f"a client that reconnects to {server.dir.name} is told {first}")


def is_in_state(member, tx, wanted):
    with suppress(OSError):
        return state(member, tx) == wanted
    return False


def is_restoration_told(is_behind):
    """A member restarts beside one other, with no leader. It says `waiting`, and then hears the builder."""
    with Group() as group:
        leader, member, _ = group.settled()
        group.gateway.accept(tx := Tx([coin(0)], 1_000))
        wait(lambda: is_in_state(member, tx, "pooled") and group.builder.holds(tx), "the package to spread")
        member.stop()
        group.gateway.accept(Tx([coin(1)], 1_000))
        leader.kill()
        gossip = group.wires[member, group.builder]
        gossip.delay = 0.2
        member.again()
        wait(member.links, "the member to start")
        heard = events(member)
        wait(lambda: is_in_state(member, tx, "waiting"), "the status `waiting`")
        need(happens(lambda: told(heard, "waiting", tx), 5), "no event said `waiting`")
        if not is_behind:
            leader.again()
        wait(lambda: is_in_state(member, tx, "pooled"), "the status `pooled`")
        return happens(lambda: told(heard, "restored", tx), 8)


@case
def member_that_is_behind_tells_that_gossip_has_restored_a_record():
    need(is_restoration_told(False), "the control was not told")
    promise(is_restoration_told(True), "its status went from waiting to pooled, and 8 s later the last event is still `waiting`")
