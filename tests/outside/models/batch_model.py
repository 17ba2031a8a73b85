"""Random calls on a few hot channels give the same answers and leave the same records, in batches or one at a time.

    FERRO=…/ferro python3 -B batch_model.py full-relay|relay|full-group|group FIRST_SEED COUNT

A seed is one story. Two networks get the same transactions: first one call by call, and then the other in batches.

What a node does by itself has no fixed place among calls, however they are sent. So the builder hears nothing until a
story has been judged. And if the first network fires, climbs or restores after a call, the second one's batch ends
before the next call on that channel, and both must come to the same records there. The story is then sent once more
as one batch, whose answers must all be clear, and whose last word on each channel must stand.

A difference is cut down to the fewest calls that still show it.
"""
import json
import random
import sys
import time
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in ("steps", "attacks", "bugs")]
from clients import SMALL_POOL, crowd
from common import hexes
from ferro import Tx, coin
from groups import Group, Wire, info, point
from harness import Net, happens, need

LAYOUTS = "full-relay", "relay", "full-group", "group"
CHANNELS, CALLS = 2, 14
FAR_HEIGHT = 10_000
SOME_REFUSAL = "some refusal"
NO_PARKING = "patience_ms = 10000\n"  # on busy cores a commit can take 100 ms, and a parked call gets no clear answer


@dataclass(frozen=True)
class Spec:
    """A transaction. An input is one of the story's coins, or a `Spec` and the number of its output."""
    name: str
    channel: int
    inputs: tuple
    fee: int
    is_rung: bool
    version: int

    def parents(self):
        return [it[0] for it in self.inputs if isinstance(it, tuple)]

    def ancestors(self):
        return list(dict.fromkeys(it for parent in self.parents() for it in [*parent.ancestors(), parent]))

    def __repr__(self):
        return self.name

    def describe(self):
        inputs = " ".join(f"{it[0]}:{it[1]}" if isinstance(it, tuple) else f"coin{it}" for it in self.inputs)
        return f"{self.name} spends {inputs} and pays {self.fee}"


class Author:
    """Writes one story. Each channel has a funding coin and a fee coin.

    Each thousand of seeds has a style: fees in any order, fees that tend to rise so that most bumps win, or those in version 3.
    """

    def __init__(self, seed):
        self.random, self.specs, self.calls = random.Random(seed), [], []
        self.fees = self.random.sample(range(600, 5_000, 7), 400)  # no two alike, and all under a full pool's floor
        style = seed // 1_000 % 3
        self.version = 3 if style == 2 else 2
        if style:
            rising = [int(150 * 1.16 ** min(nth, 21) * self.random.uniform(1, 1.9)) + nth for nth in range(200)]
            self.fees = list(dict.fromkeys(rising))[::-1]

    def story(self):
        kinds = {self.submission: 7, self.ladder: 2, self.arming: 2, self.armed_ladder: 2, self.abandonment: 4,
                 self.disarming: 1, self.repeat: 1}
        weights = [weight * self.random.choice([0, 1, 1, 1, 3]) + 0.01 for weight in kinds.values()]
        while len(self.calls) < CALLS:
            channel = self.random.choice([0, *range(CHANNELS)])
            self.calls += filter(None, [self.random.choices(list(kinds), weights)[0](channel)])
        return self.calls

    def of(self, channel):
        return [it for it in self.specs if it.channel == channel]

    def inputs(self, channel):
        """Those of a channel's first transaction, of a bump or of a child, now and then with the fee coin."""
        known, draw = self.of(channel), self.random.random()
        other = self.random.choice(known[-5:]) if known else None
        if not other or draw < 0.1:
            first = 2 * channel
        elif draw < 0.45 or len(other.ancestors()) > 2:
            first = other.inputs[0]
        else:
            first = other, self.random.choice([0, 0, 1])
        ancestors = [first[0], *first[0].ancestors()] if isinstance(first, tuple) else []
        fee_coin = 2 * channel + 1
        has_fee_coin = self.random.random() < 0.15 and not any(fee_coin in it.inputs for it in ancestors)
        return (first, fee_coin) if has_fee_coin else (first,)

    def new(self, channel, inputs, rung_fee=None):
        self.specs.append(Spec(f"t{len(self.specs)}", channel, inputs, rung_fee or self.fees.pop(), bool(rung_fee), self.version))
        return self.specs[-1]

    def new_or_known(self, channel):
        known = self.of(channel)
        return self.random.choice(known) if known and self.random.random() < 0.3 else self.new(channel, self.inputs(channel))

    def some_ancestors(self, tx):
        return tx.ancestors()[self.random.choice([0, 0, -1, 9]):]

    def rungs(self, channel):
        inputs = self.inputs(channel)
        return [self.new(channel, inputs, fee) for fee in sorted(self.fees.pop() for _ in range(3))]

    def submission(self, channel):
        tx = self.new_or_known(channel)
        return ("sendrawtransaction", tx) if self.random.random() < 0.15 else ("submitpackage", [*self.some_ancestors(tx), tx])

    def ladder(self, channel):
        rungs = self.rungs(channel)
        return "submitladder", self.some_ancestors(rungs[0]), rungs

    def arming(self, channel):
        return "armpackage", [self.new_or_known(channel)], channel

    def armed_ladder(self, channel):
        return "armladder", self.rungs(channel), self.random.choice([500, 900]), channel

    def abandonment(self, channel):
        return self.of(channel) and ("abandonpackage", self.random.choice(self.of(channel)[-6:]))

    def disarming(self, channel):
        return "abandonarmed", channel

    def repeat(self, _):
        call = self.calls and self.random.choice(self.calls)
        return (*call[:2], self.random.choice([500, 900]), call[3]) if call and call[0] == "armladder" else call


class Cast:
    """A story's transactions, on the coins from `first_coin` on."""

    def __init__(self, first_coin):
        self.first_coin, self.txs = first_coin, {}

    def tx(self, spec):
        if spec not in self.txs:
            inputs = [self.tx(it[0]).out(it[1]) if isinstance(it, tuple) else coin(self.first_coin + it) for it in spec.inputs]
            self.txs[spec] = Tx(inputs, spec.fee, outputs=2, version=spec.version)
        return self.txs[spec]

    def funding(self, channel):
        return point(coin(self.first_coin + 2 * channel))

    def call(self, method, *args):
        def raw(specs):
            return hexes(map(self.tx, specs))
        return method, *{
            "sendrawtransaction": lambda tx: (self.tx(tx).hex, 0),
            "submitpackage": lambda txs: (raw(txs), 0),
            "submitladder": lambda parents, rungs: (raw(parents), raw(rungs), FAR_HEIGHT),
            "armpackage": lambda txs, channel: (raw(txs), self.funding(channel)),
            "armladder": lambda rungs, blocks, channel: ([], raw(rungs), blocks, self.funding(channel)),
            "abandonpackage": lambda tx: (self.tx(tx).txid,),
            "abandonarmed": lambda channel: (self.funding(channel),),
        }[method](*args)

    def in_names(self, value):
        text = json.dumps(value, sort_keys=True)
        for spec, tx in self.txs.items():
            text = text.replace(tx.txid, spec.name).replace(tx.wtxid, spec.name)
        return text


def answer(reply, is_abandonment):
    if error := reply.get("error"):
        # Two answers depend on how busy the machine is: a member's disk is slow, or the deaf builder has long been silent.
        if error["code"] == -20 and (error.get("data") or {}).get("committed") and "behind" in error["data"] and is_abandonment:
            return None
        if error["code"] == -28 and "it would refuse this" in error["message"]:
            return SOME_REFUSAL
        if error["code"] in (-20, -28):
            return error["code"], error["message"], error.get("data")
        return error["code"], (error.get("data") or {}).get("reason")
    result = reply["result"]
    if not isinstance(result, dict):
        return result
    return result["package_msg"], sorted(result["tx-results"]), sorted(result.get("replaced-transactions", []))


def is_taken(said):
    """Whether that is a txid or a package's success."""
    return said.startswith(('["success"', '"t'))


def is_refusal(said):
    """Whether that is a verdict against a transaction or a package."""
    return said.startswith(("[-25", "[-26", '["')) and not is_taken(said)


def are_alike(one, other):
    return one == other or json.dumps(SOME_REFUSAL) in (one, other) and (is_refusal(one) or is_refusal(other))


def specs_in(value):
    if isinstance(value, Spec):
        return [value]
    return [it for part in value for it in specs_in(part)] if isinstance(value, list | tuple) else []


def channel_of(call):
    return specs_in(call)[0].channel if specs_in(call) else call[1]


class Seen(NamedTuple):
    """What a reader is told of one transaction. `state` is the error's code if it has no status."""
    state: str | int
    txids: str
    is_shown: bool
    is_pooled: bool


class Side:
    """One network. `wires` lead from the wallet's nodes to the builder."""

    def __init__(self, server, wires, members):
        self.server, self.wires, self.members = server, wires, members

    @contextmanager
    def unheard(self):
        for wire in self.wires:
            wire.is_deaf = True
        yield
        for wire in self.wires:
            wire.is_deaf = False

    def make(self, cast, calls):
        replies = self.server.batch([cast.call(*it) for it in calls])
        return [cast.in_names(answer(reply, call[0].startswith("abandon"))) for call, reply in zip(calls, replies, strict=True)]

    def view(self, cast):
        """Each transaction's `Seen`, and each channel's armed records."""
        reads = [(method, tx.txid) for tx in cast.txs.values() for method in ("getpackagestatus", "getrawtransaction", "getmempoolentry")]
        replies = iter(self.server.batch([*reads, *(("listarmed", cast.funding(it)) for it in range(CHANNELS))]))
        # Two firings that wait for the log together may enter it in either order.
        view = {"parked": sum(info(it).get("parked", 1) for it in self.members)}
        for spec in cast.txs:
            status, raw, entry = next(replies), next(replies), next(replies)
            status = status.get("result") or {"state": status["error"]["code"], "txids": []}
            view[spec] = Seen(status["state"], cast.in_names(status["txids"]), "result" in raw, "result" in entry)
        specs = {tx.txid: spec for spec, tx in cast.txs.items()}
        for channel, reply in enumerate(replies):
            armed = [(specs[it["txids"][0]], it.get("blocks")) for it in reply["result"]["armed"]]
            view[f"the armed records of channel {channel}"] = sorted(armed, key=repr)
        return view

    def settled_view(self, cast):
        """Once the armed records have gone that can fire, or that have ended."""
        def is_due(view, spec):
            return view[spec].state == -5 or can_fire(view, spec)
        last = None
        for _ in range(100):
            if (view := self.view(cast)) == last and not view["parked"] and not any(is_due(view, spec) for spec in armed_in(view)):
                return view
            last = view
            time.sleep(0.03)
        return last


def armed_in(view):
    return [spec for rows in view.values() if isinstance(rows, list) for spec, _ in rows]


def can_fire(view, spec):
    return all(view[it].is_shown for it in spec.parents())


def fired_by(before, call, after):
    """The armed records that have gone although the call did not ask for that. Some may have been superseded."""
    armed = armed_in(before) + specs_in(call)[:call[0].startswith("arm")]
    return [it for it in armed if it not in armed_in(after) and (can_fire(after, it) or not call[0].startswith("abandon"))]


def has_acted(before, call, after):
    """Whether the node has fired, climbed or restored by itself."""
    if any(can_fire(after, it) or after[it].state != -5 for it in fired_by(before, call, after)):
        return True
    others = [it for it in after if isinstance(it, Spec) and it not in specs_in(call)]
    has_climbed = [it for it in others if it.is_rung and -5 not in (before[it].state, after[it].state) and before[it].txids != after[it].txids]
    return has_climbed or any(after[it].is_shown > before[it].is_shown or after[it].is_pooled > before[it].is_pooled for it in others)


class Step(NamedTuple):
    """One batch, with the answers and the records that its calls gave singly."""
    calls: list
    answers: list
    view: dict


def make_singly(side, cast, story, lone_calls):
    """The first so many calls are batches of their own, so that the long one meets saved records."""
    steps, view, busy_channels, armings = [], side.view(cast), set(), []
    for nth, call in enumerate(story):
        before, answers, view = view, side.make(cast, [call]), side.settled_view(cast)
        if sum(view[it].state != -5 for it in fired_by(before, call, view)) > 1:
            break  # records that fire together do so in any order, and may be rivals
        if call[0].startswith("arm"):
            armings.append(call[1])
        elif call[0] == "abandonpackage" and any(call[1] in it for it in armings):
            # What is left of an armed record that a bump has ended goes in the background. Until then one abandonment finds it.
            answers += ["null", "[-5, null]"] if before[call[1]].state == -5 else []
            armings = [it for it in armings if call[1] not in it]
        if nth <= lone_calls or channel_of(call) in busy_channels:
            steps.append(Step([], [], {}))
            busy_channels = set()
        steps[-1].calls.append(call)
        steps[-1].answers.append(answers)
        steps[-1].view.update(view)
        if has_acted(before, call, view):
            busy_channels.add(channel_of(call))
    return steps


def batches_differ(side, cast, steps):
    for calls, answers, view in steps:
        for call, batched, allowed in zip(calls, side.make(cast, calls), answers, strict=True):
            if not any(are_alike(batched, it) for it in allowed):
                return f"{call} got {batched} in a batch, and {allowed[0]} singly"
        if not happens(lambda view=view: side.view(cast) == view, 3):
            unlike = [f"{it}: {own} after batches, and {view[it]} singly" for it, own in side.view(cast).items() if own != view[it]]
            return f"after {calls}, " + "; ".join(unlike)
    return None


def one_batch_fails(side, cast, story):
    answers = side.make(cast, story)
    for call, said in zip(story, answers, strict=True):
        if said.startswith(("[-20", "[-28", json.dumps(SOME_REFUSAL))):
            return f"in one batch, {call} got {said}"
    view = side.settled_view(cast)
    for call, said in {channel_of(call): (call, said) for call, said in zip(story, answers, strict=True)}.values():
        state = specs_in(call) and view[specs_in(call)[-1]].state
        if state != -5 if call[0] == "abandonpackage" else state == -5 and is_taken(said):
            return f"in one batch, {call} got {said}, and its state is {state}"
    return None


@contextmanager
def network(layout):
    settings = SMALL_POOL if layout.startswith("full") else ""
    with ExitStack() as stack:
        if layout.endswith("group"):
            group = stack.enter_context(Group(settings=settings, gateway_settings=NO_PARKING))
            builder, nodes, server = group.builder, group.settled(), group.gateway
            wires = [group.wires[member, builder] for member in nodes]
        else:
            builder, server = stack.enter_context(Net(relays=1))
            builder.start().reaches(0).mine()
            nodes, wires = [server], [Wire(builder, builder.port)]
            server.start(addnode=wires, published=wires, settings=settings).reaches(1)
        if settings:
            crowd(builder, nodes)
        yield Side(server, wires, [it for it in nodes if it is not server])


class Twins:
    def __init__(self, single, batched):
        self.single, self.batched, self.next_coin = single, batched, 10_000
        self.batch_sizes = []

    def cast(self, story):
        """Puts a story on fresh coins."""
        self.next_coin += 2 * CHANNELS
        cast = Cast(self.next_coin)
        [cast.tx(it) for it in specs_in(story)]
        return cast

    def difference(self, story, lone_calls):
        cast = self.cast(story)
        with self.single.unheard():
            steps = make_singly(self.single, cast, story, lone_calls)
        self.batch_sizes += [len(it.calls) for it in steps]
        with self.batched.unheard():
            found = batches_differ(self.batched, cast, steps)
        if found:
            return f"{found}. The batches are {[it.calls for it in steps]}"
        found = one_batch_fails(self.batched, self.cast(story), story)
        return found and f"{found}. It is {story}"

    def shrink(self, story, lone_calls, found):
        for at in reversed(range(len(story))):
            shorter, fewer = story[:at] + story[at + 1:], lone_calls - (at < lone_calls)
            if shorter and (still := self.difference(shorter, fewer)):
                story, lone_calls, found = shorter, fewer, still
        specs = dict.fromkeys(it for spec in specs_in(story) for it in [*spec.ancestors(), spec])
        return f"{found}, where {', '.join(it.describe() for it in specs)}"


def differences(layout, seeds):
    """A line for each seed that shows one."""
    with network(layout) as single, network(layout) as batched:
        twins = Twins(single, batched)
        for seed in seeds:
            story, lone_calls = Author(seed).story(), seed % 4
            if found := twins.difference(story, lone_calls):
                yield f"`batch_model.py {layout} {seed} 1`: {twins.shrink(story, lone_calls, found)}"
        shared = sum(size for size in twins.batch_sizes if size > 1)
        need(2 * shared > sum(twins.batch_sizes), f"only {shared} of {sum(twins.batch_sizes)} calls shared a batch")


if __name__ == "__main__":
    if len(sys.argv) != 4 or sys.argv[1] not in LAYOUTS:
        sys.exit(__doc__)
    first, count, failed = int(sys.argv[2]), int(sys.argv[3]), 0
    for line in differences(sys.argv[1], range(first, first + count)):
        failed += 1
        print(line, flush=True)
    print(f"{failed} of {count} seeds differ")
    sys.exit(bool(failed))
