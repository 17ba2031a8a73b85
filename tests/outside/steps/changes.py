"""One or more uses of each RPC method that changes something for good, and how to see that the change holds.

Each has coins of its own, so none bears on another.
"""
from collections.abc import Callable
from dataclasses import dataclass
from itertools import count

from ferro import FAUCET_ADDRESS, GENESIS, RpcError, Tx, coin

# The other methods that the read-only role may not call.
ONLY_READS = {"listarmed", "listpackages", "exportancestor", "exportlog"}
FORGOTTEN_AT_A_RESTART = {"rememberparent", "claimlead", "notestall", "setnetworkactive", "assumeready", "addnode", "disconnectnode", "stop"}
NEEDS_A_GROUP = {"resumegroup", "importlog"}


class Refused(Exception):
    """The node has promised that the call had no effect."""


@dataclass
class Change:
    method: str
    what: str
    params: Callable
    holds: Callable
    before: Callable = lambda node: None
    # Whether a backup has it.
    is_saved: bool = True

    def __str__(self):
        return f"{self.method} of {self.what}"

    def make(self, node):
        result = getattr(node, self.method)(*self.params(node))
        said = result.get("package_msg") if isinstance(result, dict) else result if self.method == "submitblock" else None
        if said not in (None, "success"):
            raise Refused(said)


def hexes(*txs):
    return [tx.hex for tx in txs]


def point(number):
    return {"txid": GENESIS, "vout": number}


def records(node, tx):
    """The records that want `tx`. A status would mend them."""
    found = node.listpackages({"txid": tx.txid})["packages"]
    return [it for it in found if it["kind"] != "abandonment" and it["state"] not in ("abandoned", "superseded")]


def armed(node, number):
    return node.listarmed(point(number))["armed"]


def watches(node, number):
    return any(it["vout"] == number for it in node.listspends()["spends"])


def bans(node, subnet):
    return any(it["address"] == subnet for it in node.listbanned())


def is_confirmed(node, tx):
    return node.gettxout(tx.txid, 0, False) is not None


def rescue(number, fee):
    parent = Tx([coin(number)], 0, anchor=True, version=3)
    return parent, Tx([parent.anchor, coin(number + 1)], fee, version=3)


def rungs(spent):
    return [Tx([spent], 1_000 << n) for n in range(4)]


def cheat(number):
    return Tx([coin(number)], 1_000)


def justice(number):
    return Tx([cheat(number).out(0)], 5_000)


def arm(number):
    return lambda node: node.armpackage(hexes(justice(number)), point(number))


def submissions(a, b, c, d, e, f, g):
    def deadline_is(number, height):
        return lambda node: [it["ladder"]["deadline_height"] for it in records(node, rungs(coin(number))[0])] == [height]

    payment, parent, bump = Tx([coin(c)], 2_000), Tx([coin(d)], 2_000), Tx([cheat(g).out(0)], 9_000)
    child, other_child = (Tx([parent.out(0)], fee) for fee in (2_000, 9_000))
    return [
        Change("submitpackage", "a rescue", lambda _: [hexes(*rescue(a, 5_000))], lambda node: records(node, rescue(a, 5_000)[1])),
        Change("submitpackage", "a bump", lambda _: [hexes(*rescue(b, 9_000))],
               lambda node: records(node, rescue(b, 9_000)[1]) and not records(node, rescue(b, 5_000)[1]),
               lambda node: node.accept(*rescue(b, 5_000))),
        Change("submitpackage", "a bump of an armed record", lambda _: [hexes(cheat(g), bump)],
               lambda node: records(node, bump) and not armed(node, g) and not records(node, justice(g)), arm(g)),
        Change("sendrawtransaction", "a payment", lambda _: [payment.hex], lambda node: records(node, payment)),
        Change("sendrawtransaction", "a bump that leaves a remainder", lambda _: [other_child.hex],
               lambda node: records(node, other_child) and records(node, parent) and not records(node, child),
               lambda node: node.accept(parent, child)),
        Change("submitladder", "a ladder", lambda _: [[], hexes(*rungs(coin(e))), 500], deadline_is(e, 500)),
        Change("submitladder", "a new deadline", lambda _: [[], hexes(*rungs(coin(f))), 400], deadline_is(f, 400),
               lambda node: node.submitladder([], hexes(*rungs(coin(f))), 500)),
    ]


def armings(a, b, c, d, e, f, g):
    def ladder(number, blocks):
        return [[], hexes(*rungs(cheat(number).out(0))), blocks, point(number)]

    def blocks_are(number, blocks):
        return lambda node: [it["blocks"] for it in armed(node, number)] == [blocks]

    def spend(number):
        return lambda node: node.block(cheat(number))

    return [
        Change("armpackage", "a justice", lambda _: [hexes(justice(a)), point(a)], lambda node: armed(node, a)),
        Change("armpackage", "what was abandoned", lambda _: [hexes(justice(b)), point(b)], lambda node: armed(node, b),
               lambda node: (arm(b)(node), node.abandonarmed(point(b)))),
        Change("armladder", "a ladder", lambda _: ladder(c, 50), blocks_are(c, 50)),
        Change("armladder", "new blocks", lambda _: ladder(d, 40), blocks_are(d, 40), lambda node: node.armladder(*ladder(d, 50))),
        Change("abandonarmed", "a channel", lambda _: [point(e)], lambda node: not armed(node, e), arm(e)),
        Change("watchoutpoints", "a coin", lambda _: [[point(f)]], lambda node: watches(node, f), spend(f)),
        Change("unwatchoutpoints", "a coin", lambda _: [[point(g)]], lambda node: not watches(node, g),
               lambda node: (node.watchoutpoints([point(g)]), spend(g)(node))),
    ]


def abandonments(a, b, c):
    parent = Tx([coin(c)], 2_000)
    child = Tx([parent.out(0), coin(c + 1)], 2_000)
    return [
        Change("abandonpackage", "a rescue", lambda _: [rescue(a, 5_000)[0].txid], lambda node: not records(node, rescue(a, 5_000)[1]),
               lambda node: node.accept(*rescue(a, 5_000))),
        Change("abandonpackage", "an armed record", lambda _: [justice(b).txid], lambda node: not armed(node, b), arm(b)),
        Change("abandonpackage", "a conflicted record", lambda _: [child.txid], lambda node: not records(node, parent),
               lambda node: (node.accept(parent, child), node.block(cheat(c + 1)))),
    ]


def orders(a, b, c, d):
    payment, tips = Tx([coin(d)], 2_000), []
    return [
        Change("clearbanned", "a ban", lambda _: [], lambda node: not bans(node, "192.0.2.0/25"), lambda node: node.setban("192.0.2.0/25", "add"), False),
        Change("setban", "a subnet", lambda _: ["192.0.2.128/25", "add"], lambda node: bans(node, "192.0.2.128/25"), is_saved=False),
        # No other block may be prepared after this one.
        Change("invalidateblock", "the tip", lambda _: tips, lambda node: node.getblockheader(*tips)["confirmations"] < 0,
               lambda node: tips.append(node.block(cheat(a))), False),
        Change("generateblock", "a cheat", lambda _: [FAUCET_ADDRESS, hexes(cheat(b))], lambda node: records(node, justice(b)), arm(b), False),
        Change("submitblock", "a block", lambda node: [node.generateblock(FAUCET_ADDRESS, hexes(cheat(c)), False)["hex"]],
               lambda node: is_confirmed(node, cheat(c)), is_saved=False),
        # It confirms the whole pool, so it comes last.
        Change("generatetoaddress", "a block", lambda _: [1, FAUCET_ADDRESS], lambda node: is_confirmed(node, payment),
               lambda node: node.accept(payment), False),
    ]


def all_changes(donor):
    """`donor` is another node, whose records are to be imported."""
    numbers = count(10, 2)

    def take(many):
        return [next(numbers) for _ in range(many)]

    a, b = take(2)
    donor.accept(*rescue(a, 5_000)), arm(b)(donor)
    package, row = (it["record"] for it in donor.listpackages({"snapshot": True})["packages"])
    imports = [Change("importpackage", "a rescue", lambda _: [package], lambda node: records(node, rescue(a, 5_000)[1])),
               Change("importpackage", "an armed record", lambda _: [row], lambda node: armed(node, b))]
    return submissions(*take(7)) + armings(*take(7)) + abandonments(*take(3)) + imports + orders(*take(4))


def is_complete(node):
    try:
        node.getpackagestatus("00" * 32)
    except RpcError as error:
        return error.code == -5


# It needs a loss before it, and any later loss rightly undoes it.
MARK = Change("markcomplete", "a store", lambda _: [], is_complete, is_saved=False)
