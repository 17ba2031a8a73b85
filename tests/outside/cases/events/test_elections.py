import base64
import http.client
import json
import time
from contextlib import suppress
from types import SimpleNamespace

from ferro import GENESIS, Tx, coin
from harness import Net, Route, happens, later, need, promise, spawn, wait
from interfaces import answer, group, settled_leader, start_gateway
from verdicts import case


def events_of(node):
    """A list that grows."""
    link, events = http.client.HTTPConnection("127.0.0.1", node.rpc_port), []
    link.request("GET", "/events", headers={"Authorization": "Basic " + base64.b64encode(b"user:password").decode()})

    def read(stream):
        with suppress(OSError, ValueError, http.client.HTTPException):
            for line in stream:
                if line.startswith(b"data:"):
                    events.append(json.loads(line[5:]))
    spawn(read, link.getresponse())
    return events


@case
def gateway_tells_the_events_of_an_election():
    with group(delay=0.03) as (builder, gateway, members):
        settled_leader(gateway, members)
        wait(lambda: answer(gateway.watchoutpoints, [{"txid": GENESIS, "vout": n} for n in range(1_200)]), "the watches")

        def untold(coins, is_paused):
            leader, events = settled_leader(gateway, members), events_of(gateway)
            if is_paused:
                leader.pause()
            for n in coins:
                builder.sendrawtransaction(Tx([coin(n)], 500).hex)
                time.sleep(0.003)
            time.sleep(1)
            leader.resume()

            def lacking():
                is_excused = any(event["event"] == "missed" for event in events)
                return set() if is_excused else set(coins) - {event.get("vout") for event in events}
            happens(lambda: not lacking(), 10)
            return lacking()
        need(not untold(range(300), False), "the control lacks events")
        for first in 300, 600, 900:
            lost = untold(range(first, first + 300), True)
            promise(not lost, f"{len(lost)} of 300 spends were never told, and no `missed` came")


class LosesStreams(Route):
    """A way to a node's RPC port. When told to, it drops all further bytes of the event streams that are open."""

    def __init__(self, node):
        self.streams, self.lost = set(), set()
        super().__init__(SimpleNamespace(id=node.id, port=node.rpc_port, net=node.net))

    def _read(self, source, line, _):
        with suppress(OSError):
            while data := source.recv(65536):
                if b"text/event-stream" in data:
                    self.streams.add(source)
                if source not in self.lost:
                    line.put((0, data))
        line.put((0, b""))


def tells_of_saving(gateway, number, seconds):
    """A `missed` will do."""
    events = events_of(gateway)
    gateway.sendrawtransaction(Tx([coin(number)], 500).hex)
    return happens(lambda: events, seconds)


@case
def gateway_notices_a_silent_event_stream():
    with Net() as (builder,):
        way = LosesStreams(builder.start().reaches(0))
        gateway = start_gateway(builder.net, [f"http://127.0.0.1:{way.port}"])
        need(tells_of_saving(gateway, 0, 5), "the control had no event")
        way.lost = set(way.streams)
        promise(tells_of_saving(gateway, 1, 50), f"no event and no `missed` came in 50 s, and /health is {gateway.health()[1]['status']}")


@case
def gateway_whose_node_has_a_path_tells_events():
    with Net() as (builder,):
        url = f"http://127.0.0.1:{builder.start().reaches(0).rpc_port}"
        need(tells_of_saving(start_gateway(builder.net, [url]), 0, 5), "the control had no event")
        gateway = start_gateway(builder.net, [f"{url}/wallet/main"])
        promise(gateway.process.poll() or tells_of_saving(gateway, 1, 5), "the gateway takes the address, and tells no event")


@case
def long_poll_keeps_the_tip_while_the_leader_is_paused():
    with group() as (builder, gateway, members):
        def step_back(is_paused):
            leader = settled_leader(gateway, members)
            if is_paused:
                leader.pause()
            later(0.002, lambda: answer(builder.mine))
            shown = gateway.getblockchaininfo()
            polled = gateway.waitfornewblock(100, shown["bestblockhash"])
            leader.resume()
            return polled["height"] < shown["blocks"] and f"it showed height {shown['blocks']}, and then {polled['height']} as the new block"
        need(not any(step_back(False) for _ in range(3)), "the control went back")
        for _ in range(12):
            seen = step_back(True)
            promise(not seen, seen)
