import base64
import http.client
import json
import os
import struct
import time
from contextlib import suppress
from pathlib import Path
from urllib.parse import urlsplit

from common import block, hexes
from ferro import Coin, FAUCET_ADDRESS, FAUCET_KEY, GENESIS, Network, P2WPKH, RpcError, Tx, coin, until
from harness import sha
from imports import Ladder, batch, promise, record_of, within
from peer import RawTx
from verdicts import Failed, case


def a_fresh_rescue_fails(wallet, builders):
    """What went wrong with an unrelated package, or nothing."""
    rescue = Ladder(500)
    wallet.accept(rescue.parent, rescue.rungs[3])
    if not within(15, lambda: all(builder.holds(rescue.rungs[3]) for builder in builders)):
        holding = sum(builder.holds(rescue.rungs[3]) for builder in builders)
        return f"15 s after it was acknowledged, an unrelated rescue is at {holding} of {len(builders)} builders, and the node has {len(wallet.getpeerinfo())} links"


@case
def a_ladder_with_an_undone_dusty_ancestor_gets_the_node_banned_by_its_peers():
    """Promises 3 and 4, with the courier off. A block holds a transaction with a dust output, which is valid there. A ladder
    spends another of its outputs, and a reorganization of one block undoes it. The ladder climbs, and is pushed with it."""
    def after_reorganization(small_sat):
        with Network(nodes=4, builders=3, courier="off") as (*builders, wallet):
            parent = RawTx([coin(0)], [(99_990_000, P2WPKH), (small_sat, P2WPKH)])
            undone = builders[0].generateblock(FAUCET_ADDRESS, [parent.raw.hex()])["hash"]
            until(lambda: all(node.getbestblockhash() == undone for node in [*builders, wallet]), "the block")
            time.sleep(3)
            rungs = [Tx([Coin(parent.txid, 0, *parent.outputs[0])], 1_000 << n) for n in range(8)]
            assert wallet.submitladder([], hexes(rungs), 100)["package_msg"] == "success"
            until(lambda: all(builder.holds(rungs[0]) for builder in builders), "the ladder's delivery")
            builders[1].invalidateblock(undone)
            block(builders[1])
            for _ in range(3):
                tip = block(builders[1])
                until(lambda: all(node.getbestblockhash() == tip for node in builders), "the reorganization")
                time.sleep(1)
            return a_fresh_rescue_fails(wallet, builders)
    assert not after_reorganization(294), "control: it happened without dust"
    seen = after_reorganization(293)
    promise(not seen, seen)


@case
def an_import_with_one_wrong_bit_gets_the_node_banned_by_every_builder():
    """Promises 3 and 4. An exported record has no checksum. One bit of a signature is flipped, as in a damaged backup, and
    the node, whose own pool finds the signature invalid, gives the package to its courier all the same."""
    with Network() as (source,):
        ladder = Ladder(0)
        source.accept(ladder.parent, ladder.rungs[0])
        sound = bytes.fromhex(source.listpackages()["packages"][0]["record"])

    def after_import(flip):
        record = bytearray(sound)
        record[record.index(FAUCET_KEY) - 50] ^= flip
        with Network(nodes=4, builders=3) as (*builders, wallet):
            with suppress(RpcError):  # to refuse it is one right answer
                wallet.importpackage(record.hex())
            time.sleep(3)
            wallet.accept(*(other := (Ladder(1).parent, Ladder(1).rungs[0])))
            receipts = lambda: wallet.getpackagestatus(other[0].txid)["builders"]["holding"]
            if within(10, lambda: receipts() == 3):
                return None
            seen = f"after 10 s another package has {receipts()} of 3 receipts"
            wallet.kill(), wallet.start()
            return seen + ("" if within(30, wallet.answers) else "; after a restart no builder lets the node in, and it answers -28 for 30 s and more")
    assert not after_import(0), "control: it happened with a sound record"
    seen = after_import(1)
    promise(not seen, seen)


@case
def an_import_with_200000_ancestors_stops_the_node_for_good():
    """No record that a node makes has over 512 transactions."""
    def chain_of(count):
        txs, txid = [], bytes.fromhex(GENESIS)[::-1]
        for _ in range(count):
            txs.append(b"\x02\0\0\0\x01" + txid + bytes(5) + b"\xfd\xff\xff\xff\x01" + struct.pack("<q", 1_000) + b"\x04\x51\x02\x4e\x73" + bytes(4))
            txid = sha(sha(txs[-1]))
        return record_of(count, txs[-1], txs[:-1])
    with Network() as (node,):
        assert node.importpackage(chain_of(500))["outcome"] == "saved" and patiently(node, 10, "getmempoolinfo"), "control"
        patiently(node, 20, "importpackage", chain_of(200_000))
        time.sleep(1)
        if patiently(node, 30, "getmempoolinfo"):
            return
        node.process.kill(), node.process.wait(), node.start()
        time.sleep(5)
        raise Failed("no call is answered for 30 s" + ("" if patiently(node, 30, "getmempoolinfo") else ", and none for 30 s after a restart"))


@case
def an_import_with_the_highest_stamp_cannot_be_abandoned():
    """rpc.md: without a stamp from the caller the node "raises the stamp above any that is in the way"."""
    with Network() as (node,):
        def abandons(k, stamp):
            tx = Tx([coin(k)], 1_000)
            with suppress(RpcError):  # to refuse it is one right answer
                node.importpackage(record_of(stamp, bytes.fromhex(tx.hex)))
                return batch(node, ("abandonpackage", tx.txid))[0]
        assert abandons(0, 2**63 - 1) is None, "control"
        said = abandons(1, 2**64 - 1)
        promise(said is None, f"an unstamped abandonpackage gets {said!r}")


@case
def the_order_of_imports_decides_which_records_live():
    """rpc.md, `importpackage`: "The order of imports does not matter". B supersedes A, and C supersedes B but not A."""
    parent = Tx([coin(0)], 1_000, outputs=2)
    bump = Tx([parent.out(0)], 5_000)
    packages = [[parent, Tx([parent.out(0)], 1_000)], [parent, bump, Tx([bump.out(0)], 1_000)], [Tx([bump.out(0)], 9_000)]]
    with Network() as (node,):
        records = {}
        for name, txs in zip("ABC", packages):
            node.accept(*txs)
            (records[name],) = node.listpackages({"txid": txs[-1].txid})["packages"]

    def living(order):
        with Network() as (node,):
            for name in order:
                node.importpackage(records[name]["record"])
            return [name for name, it in records.items() if it["id"] in [it["id"] for it in node.listpackages()["packages"] if it["state"] != "abandoned"]]
    assert living("ABC") == ["C"], "control"
    left = living("ACB")
    promise(left == ["C"], f"A, B, C leaves ['C'], and A, C, B leaves {left}")


ORDER = 0xFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFEBAAEDCE6AF48A03BBFD25E8CD0364141


def really_signed(k):
    """Spends genesis coin `k` with a valid ECDSA signature. The key and the nonce are both 1."""
    point, sequence = bytes.fromhex(GENESIS)[::-1] + struct.pack("<I", k), b"\xfd\xff\xff\xff"
    output = struct.pack("<q", 99_999_000) + b"\x16" + P2WPKH
    code = b"\x19\x76\xa9\x14" + P2WPKH[2:] + b"\x88\xac"
    digest = sha(sha(b"\x02\0\0\0" + sha(sha(point)) + sha(sha(sequence)) + point + code + struct.pack("<q", 10**8) + sequence
                     + sha(sha(output)) + bytes(4) + b"\x01\0\0\0"))
    r = int.from_bytes(FAUCET_KEY[1:], "big")
    s = (int.from_bytes(digest, "big") + r) % ORDER
    numbers = [n.to_bytes(n.bit_length() // 8 + 1, "big") for n in (r, min(s, ORDER - s))]
    der = b"".join(b"\x02" + bytes([len(n)]) + n for n in numbers)
    signature = b"\x30" + bytes([len(der)]) + der + b"\x01"
    witness = b"\x02" + bytes([len(signature)]) + signature + b"\x21" + FAUCET_KEY
    return (b"\x02\0\0\0\x00\x01\x01" + point + b"\x00" + sequence + b"\x01" + output + witness + bytes(4)).hex()


def cpu_s(node):
    fields = Path(f"/proc/{node.pid}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def patiently(node, seconds, method, *params):
    """The reply, or None if there is none in time. The call is made only once."""
    connection = http.client.HTTPConnection(urlsplit(node.entry["rpc"]).netloc, timeout=seconds)
    try:
        connection.request("POST", "/", json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": params}),
                           {"Authorization": "Basic " + base64.b64encode(node.entry["auth"].encode()).decode()})
        return json.loads(connection.getresponse().read())
    except TimeoutError:
        return None
    finally:
        connection.close()


@case
def a_list_of_40000_signed_transactions_is_verified_for_ever():
    """Promise 2: "Refused packages get an explicit reason", here `package-too-many-transactions`."""
    with Network() as (node,):
        start = time.monotonic()
        control = patiently(node, 40, "submitpackage", [really_signed(k) for k in range(10_000)])
        assert control and control["result"]["package_msg"] == "package-too-many-transactions", "control: 10,000 were not refused"
        control_s = time.monotonic() - start
        txs = [really_signed(k) for k in range(100_000, 140_000)]
        if patiently(node, 40, "submitpackage", txs):
            return
        time.sleep(5)
        before = cpu_s(node)
        later = patiently(node, 10, "sendrawtransaction", txs[0])
        raise Failed(f"no reply in 40 s (10,000 took {control_s:.1f} s). With the client gone, the node used {cpu_s(node) - before:.1f} s of CPU in the next 10 s, "
                     f"and a valid payment of one of those coins got {'no reply' if later is None else 'its reply'}")
