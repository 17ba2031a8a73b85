"""An account's dearest calls leave another its rescues. These judge time, and take over two minutes each."""
import itertools
import json
import time
from collections import Counter
from contextlib import suppress

from common import hexes
from ferro import Tx, coin
from groups import point
from harness import need, promise, spawn
from providers import padded_ladder, provider, said
from verdicts import case

SPAN_S, CONNECTIONS = 120, 16


def request(method, *params):
    return json.dumps({"id": 1, "method": method, "params": params})


def dearest_calls(paid):
    """Four kinds, each as an endless series. The bodies are made first, so that the client is not the limit."""
    unwatch = request("unwatchoutpoints", [{"txid": "NNNNNN" + "0" * 58, "vout": n} for n in range(100_000)])
    forged = [Tx(paid.inputs, 2_000 + n, witness_pad=390_000, bad_signature=True) for n in range(30)]
    settled = [request("submitladder", [], hexes([paid, *forged[n:n + 19]]), 100) for n in range(11)]
    never = Tx([coin(2)], 1_000, outputs=50)
    armings = [request("armpackage", [Tx([never.out(n)], 1_000, witness_pad=pad).hex]) for pad in (0, 390_000) for n in range(50)]
    ladders = [padded_ladder(coin(100 + n), 3) for n in range(60)]
    churn = [it for rungs in ladders for it in (request("submitladder", [], hexes(rungs), 10_000), request("abandonpackage", rungs[0].txid))]
    numbers = itertools.count(1)
    return [map(lambda n: unwatch.replace("NNNNNN", f"{n:06x}"), numbers), *map(itertools.cycle, (settled, armings, churn))]


def flood(is_group):
    with provider(is_group) as it:
        it.block(paid := Tx([coin(1)], 1_000))
        kinds, sent, slowest, peaks = dearest_calls(paid), Counter(), Counter(), []
        began = time.monotonic()

        def send(kind):
            while time.monotonic() < began + SPAN_S:
                with suppress(OSError):
                    it.mallory.post(next(kinds[kind]))
                    sent[kind] += 1

        def timed(name, *params):
            start = time.monotonic()
            answer = said(getattr(it.alice, name), *params)
            promise(answer == "success", f"Alice's {name} got {answer}")
            slowest[name] = max(slowest[name], time.monotonic() - start)
        senders = [spawn(lambda n=n: send(n % len(kinds))) for n in range(CONNECTIONS)]
        for n in range(1_000, 1_000 + 3 * SPAN_S, 3):
            close = Tx([coin(n)], 0, anchor=True)
            timed("submitpackage", hexes([close, Tx([close.anchor, coin(n + 1)], 5_000)]))
            timed("armpackage", [Tx([Tx([coin(n + 2)], 1_000).out(0)], 5_000).hex], point(coin(n + 2)))
            peaks.append(max(node.peak_mb() for node in it.nodes))
            time.sleep(max(0, began + len(peaks) - time.monotonic()))
        [sender.join() for sender in senders]
        need(len(sent) == len(kinds), f"Mallory's calls were answered {sent} times")
        disk_mb = max(sum(file.stat().st_size for file in (node.data / "saved").iterdir()) for node in it.nodes) // 10**6
        figures = f"Alice's slowest were {dict(slowest)} s. Memory peaked at {peaks[29::30]} MB, the disk has {disk_mb} MB, and Mallory sent {dict(sent)}"
        print(figures)
        promise(max(slowest.values()) < 1 and peaks[-1] < 1.25 * peaks[SPAN_S // 2], figures)


@case
def an_accounts_flood_delays_no_rescue_at_a_lone_node():
    flood(False)


@case
def an_accounts_flood_delays_no_rescue_at_a_group():
    flood(True)
