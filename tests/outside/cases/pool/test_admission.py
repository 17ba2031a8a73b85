import asyncio
import hashlib
import itertools
import struct
import time
from concurrent.futures import ThreadPoolExecutor

import ferro
from common import holds
from ferro import COIN, FAUCET_ADDRESS, FAUCET_KEY, Tx, coin
from harness import sha
from peer import parcel, within
from pool import accept_all, courier_link, is_receipt, patient, promise
from verdicts import case

SEGWIT = {"rules": ["segwit"]}
INPUT_NUMBERS = [struct.pack("<I", index) for index in range(3_600)]  # as many as fit in one transaction of a block


async def offer(network, builder, raw_txs):
    """Hands one package to a builder, and waits for its receipt or for the end of the link."""
    link = await courier_link(network, builder, lambda link, message: is_receipt(message) and link.close())
    link.send(parcel(0, raw_txs))
    await within(10, link.ended.wait())
    link.close()


def with_forged_witness(tx):
    """The same txid, with eight bytes of nonsense for its one signature."""
    raw = bytes.fromhex(tx.hex)
    honest = 1 + 1 + 72 + 1 + 33
    return raw[:-4 - honest] + b"\x02\x08\x30forged!" + b"\x21" + FAUCET_KEY + raw[-4:]


@case
def a_forged_witness_never_enters_after_a_drain():
    """Promise 1: "Every block template is valid against that node's chain tip." Spec §3.9: "A lighter witness that is
    invalid […] gives `other-wtxid`." Threat model: a peer "cannot make a node pool what is invalid"."""

    def play(headroom_is_used):
        network = ferro.Network(nodes=2, builders=1, builder_pool_vbytes=300_000)
        with network as (builder, relay):
            twin = Tx([coin(0)], 50_000)
            builder.accept(twin)
            # 32 full clusters. Each has one member that the package will replace, and 62 that a drain takes first.
            for k in range(32):
                root = Tx([coin(100 + k)], 40_000, outputs=63)
                rival = Tx([root.out(0), coin(200 + k)], 2_000)
                builder.accept(root, rival, *(Tx([root.out(vout)], 120) for vout in range(1, 63)))
            if headroom_is_used:
                builder.accept(Tx([coin(1)], 2_000))
                builder.accept(Tx([coin(1)], 2_000_000, pad=99_000))
            assert builder.getmempoolinfo()["size"] == 1 + 32 * 64 + headroom_is_used

            forged = with_forged_witness(twin)
            child = Tx([twin.out(0)] + [coin(200 + k) for k in range(32)], 2_000_000, pad=30_000)
            asyncio.run(offer(network, builder, [forged, bytes.fromhex(child.hex)]))
            in_template = forged.hex() in (it["data"] for it in builder.getblocktemplate(SEGWIT)["transactions"])
            builder.mine(3)
            try:
                ferro.until(lambda: relay.getbestblockhash() == builder.getbestblockhash(), "the relay", 15)
            except AssertionError:
                pass
            return in_template, builder.getblockcount(), relay.getblockcount()

    assert play(headroom_is_used=False) == (False, 3, 3), "the control failed"
    in_template, builder_height, relay_height = play(headroom_is_used=True)
    promise(not in_template and builder_height == relay_height,
            f"a stranger's forged signature is {'in' if in_template else 'not in'} the builder's template; after three "
            f"blocks the builder is at height {builder_height} and its relay at {relay_height}")


def gather(first, count):
    """One transaction that puts `count` genesis coins into one output, with the shortest signatures. Returns its hex and
    that output."""
    genesis, indexes = bytes.fromhex(ferro.GENESIS)[::-1], [struct.pack("<I", k) for k in range(first, first + count)]
    after = b"\x00\xff\xff\xff\xff"
    body = ferro._count(count) + genesis + (after + genesis).join(indexes) + after
    body += b"\x01" + struct.pack("<q", count * COIN) + b"\x16" + ferro.P2WPKH
    txid = sha(sha(b"\x02\0\0\0" + body + bytes(4)))
    signed, head, tail = FAUCET_KEY + txid, b"\x02\x21\x00", b"\x21" + FAUCET_KEY
    proofs = [hashlib.sha256(signed + index).digest() for index in INPUT_NUMBERS[:count]]
    raw = b"\x02\0\0\0\x00\x01" + body + head + (tail + head).join(proofs) + tail + bytes(4)
    return raw.hex(), ferro.Coin(txid[::-1].hex(), 0, count * COIN, ferro.P2WPKH)


def gather_coins(node, count):
    """Confirms outputs that hold at least `count` coins together, in full blocks, and returns them."""
    outputs, firsts = [], iter(range(0, count, 3_600))
    while made := [gather(first, 3_600) for first in itertools.islice(firsts, 140)]:
        patient(node).generateblock(FAUCET_ADDRESS, [raw for raw, _ in made])
        outputs += [output for _, output in made]
    return outputs


@case
def a_template_is_valid_whatever_its_fees_add_up_to():
    """Promise 1: "Every block template is valid against that node's chain tip." It fills 42 blocks, which takes over a
    minute and 3 GB of disk."""
    with ferro.Network() as (node,):
        outputs = gather_coins(node, 21_010_000)
        parts = [outputs[at::5] for at in range(5)]
        payers = [Tx(part, sum(it.value for it in part) - COIN) for part in parts]
        for payer in payers[:4]:
            node.accept(payer)
        control = node.mine()[0]
        assert node.getblock(control)["nTx"] == 5, "the control's block lacks the fees"
        node.invalidateblock(control)
        assert all(holds(node, payer) for payer in payers[:4])

        node.submit(payers[4])
        value, errors = node.getblocktemplate(SEGWIT)["coinbasevalue"], []
        for _ in range(3):
            try:
                node.mine()
            except ferro.RpcError as error:
                errors.append(error.args[0]["message"])
        promise(not errors, f"coinbasevalue is {value / COIN:,.0f} coins, and {len(errors)} of 3 blocks from the "
                            f"builder's own template were invalid: {errors[:1]}")


@case
def a_refusal_after_a_drain_changes_nothing():
    """Spec §3: "The drain happens only if it passes, so a refusal changes nothing and a quote stays exact." §5:
    "`testmempoolaccept` judges its list as `submitpackage` would"."""

    def play(clusters):
        """Replaces one transaction more than `clusters`: a cheap child joins two of them, and a drain takes that child."""
        with ferro.Network(builder_pool_vbytes=150_000) as (node,):
            rivals = [Tx([coin(k)], 2_000) for k in range(clusters + 1)]
            joiner = Tx([rivals[0].out(0), rivals[1].out(0)], 200)
            filling = [Tx([coin(1_000 + k)], 3_000, pad=1_000) for k in range(120)]
            accept_all(node, [[tx] for tx in rivals + filling])
            node.accept(joiner)
            node.accept(Tx([coin(2_000)], 2_000))
            node.accept(Tx([coin(2_000)], 2_000_000, pad=99_000))

            package = Tx([coin(k) for k in range(clusters + 1)], 3_000_000, pad=30_000)
            is_allowed, before = node.testmempoolaccept([package.hex], 0)[0]["allowed"], node.getmempoolinfo()
            return is_allowed, node.submit(package)["package_msg"], before, node.getmempoolinfo()

    assert play(clusters=99)[:2] == (True, "success"), "the control failed"
    is_allowed, answer, before, after = play(clusters=100)
    promise(is_allowed == (answer == "success") and (is_allowed or before["size"] == after["size"]),
            f"testmempoolaccept said allowed={is_allowed} and submitpackage said {answer!r}; the pool went from "
            f"{before['size']} transactions to {after['size']}, and its floor from {before['mempoolminfee']} to "
            f"{after['mempoolminfee']}")


@case
def receipt_of_a_remainder_is_not_that_of_its_ancestor():
    """§4: "`holding` counts" the builders that hold the package. A bump has beaten this one's parent."""
    with ferro.Network(nodes=2) as (builder, relay):
        grandparent = Tx([coin(1)], 1_000)
        parent = Tx([grandparent.out(0), coin(0)], 1_000)
        claim, rival = Tx([parent.out(0)], 3_000), Tx([coin(0)], 20_000)
        relay.accept(grandparent, parent, claim)
        ferro.until(lambda: relay.getpackagestatus(claim.txid)["builders"]["holding"] == 1, "the control's receipt")
        relay.accept(rival)
        ferro.until(lambda: holds(builder, rival), "the rival")
        time.sleep(6)
        assert not holds(builder, claim), "the rival has not displaced it"
        status = relay.getpackagestatus(claim.txid)
        promise(status["builders"]["holding"] == 0, f"no builder holds it, and its status is {status['state']} with {status['builders']}")


@case
def cheaper_bump_is_refused_across_a_reorganization():
    """A block confirms each channel's first child, and is undone. Its bump stays saved, and pays more than the calls that come meanwhile."""
    def is_taken(wallet, tx):
        try:
            return wallet.submit(tx)["package_msg"] == "success"
        except ferro.RpcError:
            return False

    def undo(builder, block):
        time.sleep(0.05)
        builder.invalidateblock(block)
        for _ in range(2):
            builder.generateblock(FAUCET_ADDRESS, [])

    with ferro.Network(nodes=4, **ferro.group(3)) as (builder, *members), ferro.Gateway(members, copies=2) as gateway:
        ferro.until(lambda: is_taken(gateway, Tx([coin(99_999)], 1_000)), "a leader")
        for attempt in range(40):
            channels = [[Tx([coin(100 * attempt + n)], fee) for fee in (1_000, 9_000, 5_000)] for n in range(16)]
            for first, bump, _ in channels:
                gateway.accept(first), gateway.accept(bump)
            block = builder.generateblock(FAUCET_ADDRESS, [first.hex for first, _, _ in channels])["hash"]
            ferro.until(lambda block=block: all(member.getbestblockhash() == block for member in members), "the block")
            end = time.monotonic() + 0.4

            def insist(channel, end=end):
                wallet = ferro.Node(gateway.entry)
                return any(is_taken(wallet, channel[2]) for _ in iter(lambda: time.monotonic() < end, False))

            with ThreadPoolExecutor(len(channels) + 1) as threads:
                threads.submit(undo, builder, block)
                taken = sum(threads.map(insist, channels))
            promise(not taken, f"{taken} of {len(channels)} cheaper bumps were acknowledged beside their dearer records, at attempt {attempt}")
