import os
import random
import struct
import time

from ferro import FAUCET_KEY, GENESIS, P2WPKH, Tx, coin
from harness import Net, Route, happens, need, promise, sha, varint, wait
from layouts import Ladder, Liar, heavy
from peer import listed
from verdicts import case

ORDER = 0xFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFEBAAEDCE6AF48A03BBFD25E8CD0364141


def really_signed(coins, fee):
    """Spends these genesis coins with valid ECDSA signatures. The key and the nonce are both 1."""
    sequence, r = b"\xfd\xff\xff\xff", int.from_bytes(FAUCET_KEY[1:], "big")
    points = [bytes.fromhex(GENESIS)[::-1] + struct.pack("<I", k) for k in coins]
    output = struct.pack("<q", len(points) * 10**8 - fee) + b"\x16" + P2WPKH
    before = b"\x02\0\0\0" + sha(sha(b"".join(points))) + sha(sha(sequence * len(points)))
    after = b"\x19\x76\xa9\x14" + P2WPKH[2:] + b"\x88\xac" + struct.pack("<q", 10**8) + sequence + sha(sha(output)) + bytes(4) + b"\x01\0\0\0"
    witnesses = b""
    for point in points:
        s = (int.from_bytes(sha(sha(before + point + after)), "big") + r) % ORDER
        s = min(s, ORDER - s)
        s = s.to_bytes(s.bit_length() // 8 + 1, "big")
        witnesses += bytes([2, 39 + len(s), 0x30, 36 + len(s), 2, 32]) + FAUCET_KEY[1:] + bytes([2, len(s)]) + s + b"\x01\x21" + FAUCET_KEY
    return b"\x02\0\0\0\x00\x01" + bytes([len(points)]) + b"".join(it + b"\x00" + sequence for it in points) + b"\x01" + output + witnesses + bytes(4)


def package_record(stamp, tx, sat_per_kvb):
    """A package of one transaction, as `listpackages` would export it."""
    body = b"\x05" + struct.pack("<QI", stamp, sat_per_kvb) + b"\x00\x01" + listed([tx]) + bytes(4)
    return (varint(len(body)) + body + b"\x05" + bytes(5)).hex()


@case
def imported_records_do_not_keep_a_ladder_from_its_deadline():
    """docs/spec.md §5: a ladder "is on its dearest acceptable rung once the tip is at `deadline_height` − 2". docs/watchtower.md: "A
    block costs time for the packages that it touches, and next to none for the others". A node was once refilled with 900,000
    packages of four real signatures each (a ladder has one for each rung), and restarts. A wallet gives it a ladder, whose counterparty bumps a child of its own."""
    count, limit_s = 900_000, int(os.environ.get("LADDER_WAIT_S", 30))  # wait 240 s to see it arrive
    with Net(1, 1) as (builder, relay):
        builder.start().reaches(0), relay.start(addnode=[builder], settings="[pool]\nmax_vbytes = 20_000_000\n").reaches(0)

        def seconds_to_top(k, bumps):
            parent = Tx([coin(2 * k)], 1_000, outputs=2, anchor=True)
            rungs = [Tx([parent.anchor, coin(2 * k + 1)], 4_000 << n) for n in range(8)]
            height = builder.height()
            need(relay.submitladder([parent.hex], [it.hex for it in rungs], height + 3)["package_msg"] == "success", "the ladder was refused")
            wait(lambda: builder.holds(rungs[0]), "the first rung")
            for n in range(bumps):
                theirs = Tx([parent.out(0)], 2_000 + 300 * n)
                builder.accept(theirs), wait(lambda: relay.holds(theirs), "the counterparty's child")
            builder.block(), relay.reaches(height + 1)
            began = time.monotonic()
            return happens(lambda: builder.holds(rungs[-1]), limit_s) and time.monotonic() - began + 1e-6

        need((control := seconds_to_top(0, bumps=6)) and control < 2, "control: it was late with no imports")
        for first in range(1_000, 1_000 + count, 2_000):
            relay.batch([("importpackage", package_record(k, really_signed(range(4 * k, 4 * k + 4), 630), 2_000)) for k in range(first, first + 2_000)])
        need(relay.listpackages({"brief": True, "limit": 1})["total"] > count, "the imports were not saved")
        relay.stop(), relay.again().reaches(1, 60), time.sleep(15)
        need((quiet := seconds_to_top(1, bumps=0)) and quiet < 5, "control: a ladder that nobody disturbed was late too")
        took = seconds_to_top(2, bumps=6)
        promise(took and took < 10, f"{f'only {took:.0f} s' if took else f'not within {limit_s} s'} after the block that called for it was the top rung at the builder; "
                                    f"with no imports it took {control:.1f} s, and with no bumps {quiet:.1f} s")


@case
def ladder_meets_its_deadline_while_the_disk_is_full():
    """docs/spec.md: "A disk that fails later gives `storage-failed`, and the node goes on relaying." docs/spec.md §5: a ladder
    "is on its dearest acceptable rung once the tip is at `deadline_height` − 2". The relay's disk fills, and five blocks of 51 MB come."""
    def play(is_full):
        with Net(1, 1) as (builder, relay):
            builder.start().reaches(0), relay.start(addnode=[builder]).reaches(0)
            ladder = Ladder(count=12).submit(relay, deadline=10)
            wait(lambda: ladder.rung_at(builder) == 0, "the first rung")
            is_full and relay.fill_disk()
            for n in range(8):
                builder.block(*heavy(1_000 * (n + 1), 131 * (n < 5)))
                happens(lambda: relay.height() == n + 1, 3)
            happens(lambda: ladder.rung_at(builder) == 11, 20)
            return ladder.rung_at(builder), relay.height(), relay.getblockchaininfo()["headers"]

    need((control := play(False))[0] == 11, f"control: {control}")
    rung, height, headers = play(True)
    promise(rung == 11, f"20 s after block 8, with a deadline of 10, the builder has rung {rung} of 0..11; the relay answers height {height} and knows {headers} headers")


@case
def higher_rungs_are_not_readable_by_other_users():
    """docs/watchtower.md: a backup "is private: it holds ladders' higher rungs, which anyone could broadcast". So does `saved`.
    The node is started with the usual umask, 022, and not by deploy/ferro.service."""
    def readable(umask):
        before = os.umask(umask)
        try:
            with Net(1) as (node,):
                top = bytes.fromhex(Ladder().submit(node.start().reaches(0)).rungs[-1].hex)
                files = [it for it in node.data.rglob("*") if it.is_file() and top in it.read_bytes()]
                need(files, "the top rung is in no file")
                is_open = lambda it: it.stat().st_mode & 4 and all(up.stat().st_mode & 1 for up in it.parents if up.is_relative_to(node.data))
                return [f"{it.relative_to(node.data)} ({it.stat().st_mode & 0o777:o})" for it in files if is_open(it)]
        finally:
            os.umask(before)

    need(not readable(0o077), "control: readable under umask 077")
    promise(not (files := readable(0o022)), f"every user can read the signed top rung in {files}")


@case
def repeating_a_ladder_gives_a_lone_builder_nothing():
    """docs/security.md: one builder's word "alone counts up to halfway to the top for each block". One builder of three always
    asks for the next rung. No block is made. The wallet only submits the same ladder again, which docs/wallets.md says "does no harm"."""
    with Net(3, 1) as (one, two, third, relay):
        with Liar(third) as liar:
            one.start(), two.start(), one.is_declared_ready(), two.reaches(0), relay.start(addnode=[one]).reaches(0)
            liar.refuse = lambda txs: (random.randrange(1, 1_000), [])
            ladder = Ladder(count=12).submit(relay)
            wait(lambda: ladder.rung_at(one) == 6, "the liar to take it halfway")
            time.sleep(5)
            need(ladder.rung_at(one) == 6, "control: it went beyond halfway with no repeat")
            rungs = [ladder.submit(relay) and time.sleep(3) or ladder.rung_at(one) for _ in range(3)]
            promise(rungs[-1] == 6, f"with no block, three repeats took it from rung 6 of 0..11 to {rungs}: {1_000 << rungs[-1]} sat in place of 64000")


@case
def block_on_its_way_costs_a_new_ladder_nothing():
    """docs/spec.md §5: a ladder climbs "when a block passes it over". The relay has a block's header, and is still fetching the rest
    from 0.3 s away, when a wallet gives it a ladder. No block is made after that."""
    with Net(1, 1) as (builder, relay):
        builder.start().reaches(0), relay.start(addnode=[Route(builder, 0.3)]).reaches(0)

        def rung(k, field):
            builder.block(Tx([coin(100 + k)], 1_000))
            wait(lambda: (info := relay.getblockchaininfo())[field] == k + 1, "the block")
            ladder = Ladder(k).submit(relay)
            need(field == "blocks" or relay.height() == k, "the block had already come")
            relay.reaches(k + 1), time.sleep(2)
            found = ladder.rung_at(builder)
            relay.abandonpackage(ladder.parent.txid)
            return found

        need(rung(0, "blocks") == 0, "control: it climbed although it came after the block")
        promise((found := rung(1, "headers")) == 0, f"it is on rung {found}, and pays {1_000 << found} sat in place of 1000")
