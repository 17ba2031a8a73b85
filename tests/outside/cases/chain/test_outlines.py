"""A builder signs blocks that no honest one would."""
import os
import queue
import socket
import struct
import time

from clients import outcome
from ferro import P2WPKH, Tx, _hash, coin
from harness import HEADERS, HEADERS_Q, OUTLINE, OUTLINE_Q, TXS_Q, UNAVAILABLE, Net, Peer, happens, hash_of, later, need, spawn, wait
from outlines import Block, coinbase, empty_branch, key_of, show, signed_header, tree
from peer import RawTx, listed
from verdicts import reporting_case

FALSE_ROOT = b"\x01" * 32


def start(one, other, relay):
    """The third builder is only a key."""
    for node in one, other, relay:
        node.start(addnode=[it for it in (one, other) if it is not node], published=[one, other])
    one.is_declared_ready()


@reporting_case
def invalid_block_with_a_false_outline_stops_no_node(is_false):
    """docs/security.md: one builder can stall the others for 6 s, or for 30 s. Its coinbase takes 10,000 coins."""
    with Net(3, 1, interval=2) as (one, other, liar, relay):
        start(one, other, relay)
        wait(lambda: relay.height(), "a block", 40)
        height = relay.height()
        branch = empty_branch(liar, relay.getblockhash(height), height, 4, sat=10**12, first_leaf=FALSE_ROOT if is_false else bytes(32))
        stranger = show(relay, branch)
        time.sleep(1)
        stranger.close()
        if happens(lambda: (relay.height() or 0) > height + 4, 45, 0.2):
            return None
        return (f"45 s after the block: {[it.health()[1]['status'] for it in (one, other, relay)]}, {one.health()[1]['warnings']}. "
                f"A package gets {outcome(relay.submitpackage, [Tx([coin(1)], 1_000).hex])}")


@reporting_case
def empty_block_with_a_false_witness_commitment_is_refused(is_false):
    """docs/security.md: a builder "cannot make a node accept an invalid block"."""
    with Net(3, 1) as (one, other, liar, relay):
        start(one, other, relay)
        [block] = empty_branch(liar, relay.reaches(0).getbestblockhash(), 0, 1, first_leaf=FALSE_ROOT if is_false else bytes(32))
        show(relay, [block])
        is_taken = happens(lambda: all(it.height() == 1 for it in (one, other, relay)), 5)
        if is_taken == is_false:
            return f"all nodes took it: {is_taken}. submitblock of the same: {is_taken and outcome(one.submitblock, one.getblock(block.hash, 0))}"
        return None


@reporting_case
def relay_is_not_shut_out_for_a_builders_oversized_transaction(is_oversized):
    """docs/wire.md: "no peer is blamed for an invalid block that a builder signed". The second block is invalid in both runs.
    The first has 5,000 signatures, so the relay announces both before it has judged them."""
    slow = [RawTx([coin(1_000 + 500 * k + n) for n in range(500)], [(1_000, P2WPKH)], ecdsa=True) for k in range(10)]
    for tx in slow:
        tx.hex = tx.raw.hex()
    large = [Tx([coin(n)], 1_000, pad=pad) for n, pad in enumerate([300] * 106 + [40_000, 500_000 if is_oversized else 390_000])]
    with Net(3, 2) as (one, other, liar, relay, neighbour):
        nodes = one, other, relay, neighbour
        for node in nodes:
            node.start(bootstrap=[it for it in nodes if it is not node], outbound=8, published=[one, other])
        one.is_declared_ready()
        [node.reaches(0) for node in nodes]
        time.sleep(3)
        first = Block(liar, relay.getbestblockhash(), 1, slow)
        stranger = show(relay, [first, Block(liar, first.hash, 2, large, sat=10**12)], full_bytes=80_000)
        [node.reaches(1) for node in nodes]
        need(happens(lambda: "a builder signed an invalid block" in relay.log(), 5), "the relay did not judge the second block")
        time.sleep(2)
        stranger.close()
        other.mine(2)
        neighbour.reaches(3)
        if happens(lambda: relay.height() == 3, 45, 0.2):
            return None
        return f"45 s after block 3, the relay has {relay.health()}, and its reads give {outcome(relay.getblockcount)}"


def hollow_outline(builder, parent, levels):
    """That of a first block of 2^levels transactions, which do not exist."""
    leaf = node = os.urandom(32)
    siblings = [os.urandom(32) for _ in range(levels)]
    for sibling in siblings[:8]:
        node = _hash(sibling + node)
    pages = [os.urandom(32) for _ in range(2 ** (levels - 8) - 1)] + [node]
    witness_root, upper_branch, _ = tree(pages, len(pages) - 1)
    root, raw = coinbase(1, 1, witness_root)
    for sibling in siblings:
        root = _hash(root + sibling)
    header = signed_header(builder, bytes.fromhex(parent)[::-1], root, int(time.time()))
    return header + struct.pack("<I", 2**levels) + b"".join([*siblings, leaf, *siblings[:8], upper_branch, *pages]) + raw


@reporting_case
def outlines_of_rival_blocks_take_bounded_memory(is_huge):
    """docs/security.md: a peer can "waste a bounded amount of work". Each of twenty strangers shows another block, and sends
    only its outline. A block of this network has room for under 12,000 transactions."""
    def server(outline):
        return lambda peer, kind, _: kind == OUTLINE_Q and peer.answer(OUTLINE, struct.pack("<I", len(outline)) + outline)

    with Net(3, 1, block_vbytes=700_000) as (one, other, liar, relay):
        start(one, other, relay)
        genesis = relay.reaches(0).getbestblockhash()
        outlines, before = [hollow_outline(liar, genesis, 21 if is_huge else 13) for _ in range(20)], one.peak_mb()
        strangers = [Peer.dial(one, it[:146], server(it)) for it in outlines]
        wait(lambda: all(it.requests > 1 for it in strangers), "the requests for transactions")
        if one.peak_mb() < before + 500:
            return None
        return f"{sum(map(len, outlines)) // 10**6} MB of outlines took the builder from {before} MB to {one.peak_mb()} MB"


@reporting_case
def withheld_block_stalls_the_builders_only_for_a_time(sends_invalid_blocks):
    """docs/security.md: by withholding a block, a builder "can stall the other builders for 6 s, or for 30 s if it sends the
    block slowly". It shows a new header every 3 s in both runs."""
    with Net(3, 1, interval=2) as (one, other, liar, relay):
        start(one, other, relay)
        wait(relay.height, "a block", 40)
        heights = []
        for _ in range(20):
            heights.append(height := one.height())
            tip = one.getblockhash(height)
            for builder in one, other:
                show(builder, empty_branch(liar, tip, height, 1), withholds=True)
                if sends_invalid_blocks:
                    later(1, show(builder, empty_branch(liar, tip, height, 1, sat=10**12)).close)
            time.sleep(3)
            if one.height() > heights[0] + 3:
                return None
        return f"in 60 s with a turn every 2 s, the height went from {heights[0]} to {one.height()}. /health: {one.health()}"


@reporting_case
def builder_that_withholds_a_branchs_first_block_makes_no_node_unready(sends_the_rest):
    """The same promise. On a link of its own, the builder shows 100 blocks. It never sends the first, but may send another each second."""
    with Net(3, 1, interval=2) as (one, other, liar, relay):
        start(one, other, relay)
        wait(relay.height, "a block", 40)
        height = relay.height()
        branch, requests = empty_branch(liar, relay.getblockhash(height), height, 100), queue.Queue()
        outlines = {hash_of(it.header): it.outline for it in branch[1:] if sends_the_rest}

        def answer():
            while request := requests.get():
                kind, fields = request
                if kind == HEADERS_Q:
                    link.answer(HEADERS, listed([it.header for it in branch]))
                elif kind == OUTLINE_Q and fields in outlines:
                    time.sleep(1)
                    link.answer(OUTLINE, struct.pack("<I", len(outlines[fields])) + outlines[fields])
                elif kind <= TXS_Q:
                    link.answer(UNAVAILABLE)

        connection = socket.create_connection(("127.0.0.1", relay.port))
        link = Peer(relay.net, connection, key_of(liar), True, branch[-1].header, lambda _, *request: requests.put(request))
        spawn(answer)
        time.sleep(5)
        package = [Tx([coin(1)], 1_000).hex]
        if happens(lambda: isinstance(outcome(relay.submitpackage, package), dict), 45, 0.5):
            return None
        return f"for 45 s, while the chain grew from {height} to {one.height()}, a package got {outcome(relay.submitpackage, package)}"
