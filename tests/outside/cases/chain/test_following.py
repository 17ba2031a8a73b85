import json
import struct
import time
from contextlib import suppress

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from ferro import FAUCET_ADDRESS, Tx, coin
from harness import (HEADERS, HEADERS_Q, KEEPS_TWO_BLOCKS, NO_COURIER, Net, OUTLINE, Peer, Route, TIP, happens, hash_of, need, promise, spawn,
                     spend_and_mine, varint, wait)
from sync import FAR, catches_up, control_first_answer, damage, whereabouts
from verdicts import case


@case
def one_builders_damaged_block_strands_an_emptied_node():
    """The rule: a restart "may cost time". A new relay's outbound slot holds a builder with one damaged block. The other
    builder is up, is in the network file, and has that block."""
    with Net(2, 1) as (damaged, sound, relay):
        damaged.start(), sound.start()
        spend_and_mine(sound.reaches(0), 30)
        damaged.reaches(30)
        relay.start(bootstrap=[damaged], outbound=1)
        need(catches_up(relay, sound, 30), "control: it did not catch up")
        relay.wipe(), damaged.stop()
        damage(damaged, sound.getblockhash(1))
        damaged.again().reaches(sound.height())
        is_caught_up = catches_up(relay.again(), sound, 90)
        promise(is_caught_up, is_caught_up or f"after 90 s it {whereabouts(relay)}; the damaged builder's /health is {damaged.health()[0]}")


@case
def stranger_makes_a_pruned_relay_start_over_again_and_again():
    """docs/security.md gives only a *builder* the power to make a pruned relay fetch the chain again. A stranger who kept a
    lost branch of five blocks serves it to a new relay faster than its honest peer serves the real chain, after each restart."""
    with Net(1, 1) as (builder, relay):
        builder.start().reaches(0).mine(5)
        witness = Peer.dial(builder)
        headers = witness.headers()
        outlines = {hash_of(header): witness.outline(header) for header in headers}
        builder.invalidateblock(builder.getblockhash(1))
        builder.mine(30)
        control_first_answer(relay.start(addnode=[Route(builder, FAR)], settings=KEEPS_TWO_BLOCKS), 30)
        relay.wipe()

        def serve(peer, kind, fields):
            peer.answer(*(HEADERS, varint(len(headers)) + b"".join(headers)) if kind == HEADERS_Q else (OUTLINE, outlines[fields]))

        # It says that it is still catching up, so this case does not depend on `ready_on_a_strangers_word`.
        relay.again()
        stranger, end = None, time.monotonic() + 40
        while not (is_caught_up := relay.height() == 30) and time.monotonic() < end:
            if not stranger or stranger.is_closed:
                stranger = Peer.dial(relay, None, serve)
                stranger.send(bytes([2, TIP]) + headers[-1] + bytes(5))
            time.sleep(0.005)
        promise(is_caught_up, f"it emptied its chain and restarted itself {relay.log().count('starting again')} "
                              f"times in 40 s, and never caught up")


@case
def refused_call_stops_a_builders_turns():
    """docs/network.toml: a block every `block_interval_s`. A client asks a lone builder to invalidate a block that it does not
    know (error -5) at the moment when its turn is due."""
    with Net(1, interval=10) as (builder,):
        builder.start()
        wait(lambda: (builder.height() or 0) >= 2, "control: blocks", 35)

        def pester(until):
            body = json.dumps([{"jsonrpc": "2.0", "id": n, "method": "invalidateblock", "params": ["11" * 32]} for n in range(200)])
            while time.time() < until:
                builder.http("POST", "/", body)
        turn = (time.time() // 10 + 1) * 10
        time.sleep(turn - 0.3 - time.time())
        [thread.join() for thread in [spawn(pester, turn + 0.3) for _ in range(2)]]
        time.sleep(1)
        height = builder.height()
        promise(happens(lambda: builder.height() > height, 40), "no block in the 40 s after the calls ended, at one in ten seconds")


@case
def one_builders_wrong_clock_stops_submitblock_everywhere():
    """Promise 1: "Every block template is valid against that node's chain tip"; docs/rpc.md: builders "sign whatever valid block
    an authenticated client submits". Of two builders that take turns, one has a clock that is a day ahead for twelve blocks. The
    case makes that builder's blocks itself, with its key."""
    def verdict(ahead_s):
        with Net(2) as (builder, skewed):
            builder.start(published=[]).reaches(0)
            key, outlines = Ed25519PrivateKey.from_private_bytes(bytes.fromhex((skewed.dir / "node.key").read_text())), {}
            peer = Peer.dial(builder, None, lambda peer, _, block: peer.answer(OUTLINE, outlines[block]))
            for _ in range(6):
                builder.mine()
                block, height = bytes.fromhex(builder.generateblock(FAUCET_ADDRESS, [], False)["hex"]), builder.height()
                when = struct.unpack_from("<I", block, 68)[0] + ahead_s
                headers = (block[:68] + struct.pack("<III", when, 0x207FFFFF, nonce) for nonce in range(1000))
                header = next(it for it in headers if hash_of(it)[31] < 0x7F)
                header += b"\x01\x00" + key.sign(b"ferrocoin block" + hash_of(header))
                outline = header + struct.pack("<I", 1) + bytes(64) + block[81:]
                outlines[hash_of(header)] = struct.pack("<I", len(outline)) + outline
                peer.announce(header)
                happens(lambda: builder.height() > height, 3)  # a node may refuse it
            return builder.height(), builder.submitblock(builder.generateblock(FAUCET_ADDRESS, [], False)["hex"])

    need(verdict(0) == (12, None), "control: refused with every clock right")
    answer = verdict(86_400)[1]
    promise(answer is None, f"the builder whose clock is right answers `{answer}` to a block that it drafted itself")


@case
def island_stays_apart_after_a_heal():
    """The rule: a cut or a restart "may cost time". Eight relays that nobody outside dials are cut off, and fill their outbound
    slots with each other. They are restarted one by one, and then the cut heals. Their `bootstrap` is the builder."""
    def left_behind(are_restarted):
        with Net(1, 8) as (builder, *relays):
            builder.start().reaches(0).mine(1)
            uplink = Route(builder)
            for relay in relays:
                relay.start(published=[uplink], outbound=1).reaches(1)
            time.sleep(2)
            uplink.is_cut = True
            time.sleep(20)
            for relay in relays * are_restarted:
                relay.stop()
                wait(relay.again().links, "a link after the restart")
            time.sleep(8)
            uplink.is_cut = False
            behind = lambda: sum(relay.height() != builder.height() for relay in relays)
            for _ in range(9):
                if builder.mine() and happens(lambda: not behind(), 5):
                    return 0
            return behind()

    results = {}
    threads = [spawn(lambda it=it: results.update({it: left_behind(it)})) for it in (False, True)]
    [thread.join() for thread in threads]
    need(results.get(False) == 0 and True in results, f"control: {results}")
    promise(not results[True], f"45 s and nine blocks after the heal, {results[True]} of 8 relays have none of them")


@case
def unannounced_pruning_strands_a_neighbour():
    """docs/wire.md: Tip says "I can serve this block and those before it, down to just above that height", and is sent "whenever
    it changes". A relay that keeps two blocks gets ten at once. Its neighbour is 150 ms away, and could dial the builder."""
    def height_after_a_rush(link_is_new):
        with Net(1, 2) as (builder, pruned, relay):
            builder.start().reaches(0).mine(1)
            uplink = Route(builder)
            pruned.start(addnode=[uplink], published=[], settings=KEEPS_TWO_BLOCKS).reaches(1)
            relay.start(bootstrap=[Route(pruned, FAR)], outbound=1, settings=NO_COURIER).reaches(1)
            relay.setnetworkactive(not link_is_new)
            uplink.is_cut = True
            builder.mine(10)
            uplink.is_cut = False
            pruned.reaches(11), time.sleep(0.5)
            relay.setnetworkactive(True)
            happens(lambda: relay.height() == 11, 30)
            return relay.height()

    need(height_after_a_rush(True) == 11, "control: it did not catch up over a new link")
    height = height_after_a_rush(False)
    promise(height == 11, f"30 s later it is at height {height} of 11, and has not turned to the builder")


@case
def pruned_relay_cannot_carry_blocks_between_builders():
    """Promise 3, "as long as each honest node keeps one honest outbound peer". Two builders reach each other only through a
    relay. One is away for five blocks. A package then spends a coin from those blocks."""
    def delivery(settings):
        with Net(2, 1) as (ahead, behind, relay):
            relay.start(addnode=[ahead], published=[], settings=settings)
            ahead.start(addnode=[relay], published=[]), behind.start(addnode=[relay], published=[])
            ahead.reaches(0).mine(1)
            behind.reaches(1).setnetworkactive(False)
            funding = Tx([coin(0)], 1_000)
            ahead.generateblock(FAUCET_ADDRESS, [funding.hex]), ahead.mine(4), relay.reaches(6)
            time.sleep(1)
            behind.setnetworkactive(True)
            wait(behind.links, "the heal")
            spend = Tx([funding.out(0)], 5_000)
            need(relay.submitpackage([spend.hex])["package_msg"] == "success", "the package was refused")
            return happens(lambda: behind.holds(spend), 30), behind.height()

    need(delivery("")[0], "control: not delivered through a relay that keeps every block")
    is_delivered, height = delivery(KEEPS_TWO_BLOCKS)
    promise(is_delivered, f"30 s after the heal one of two builders lacks the package, and is at height {height} of 6")


@case
def keep_bytes_is_ignored_while_catching_up_from_a_stale_tip():
    """docs/node.toml: with `keep_bytes`, a relay deletes "its oldest blocks while they are longer than this together, stale ones
    included, whatever its saved packages". It keeps 1 MB and has one record. It comes back 27 MB behind, on a block that has
    since been undone."""
    def most_megabytes(is_stale):
        with Net(1, 1) as (builder, relay):
            last = builder.start().reaches(0).mine(3)[-1]
            relay.start(addnode=[Route(builder, 0.06)], settings="[chain]\nkeep_bytes = 1_000_000\n").reaches(3)
            relay.sendrawtransaction(Tx([coin(1_000)], 1_000).hex), relay.stop()
            is_stale and builder.invalidateblock(last)
            for n in range(300):
                builder.generateblock(FAUCET_ADDRESS, [Tx([coin(n)], 1_000, witness_pad=90_000).hex])
                builder.mine(3)
            sizes = []

            def is_done():
                with suppress(OSError):
                    sizes.append(sum(it.stat().st_size for it in (relay.data / "chain").glob("*.block")))
                return relay.height()
            relay.again()
            wait(is_done, "it to catch up", 60)
            return max(sizes) / 1e6

    usual = most_megabytes(False)
    need(usual < 18, f"control: {usual:.0f} MB of blocks with no reorganization")
    most = most_megabytes(True)
    promise(most < 18, f"its blocks took {most:.0f} MB, all that it had missed; with no reorganization, {usual:.0f} MB")


@case
def stranger_rewrites_who_signed_a_block():
    """docs/security.md: a peer "cannot forge a block"; docs/wire.md: "A link is ended for a header that no builder signed". A
    stranger serves a real block whose outline names builder 65535, with a signature of zeros."""
    with Net(1, 1) as (builder, relay):
        builder.start().reaches(0).mine(1)
        witness = Peer.dial(builder)
        header = witness.tip()
        outline = witness.outline(header)
        forged = outline[:4 + 80] + b"\xff\xff" + bytes(64) + outline[4 + 146:]

        def served_after(given):
            relay.wipe()
            relay.start(published=[]).is_declared_ready()
            Peer.dial(relay, header, lambda peer, *_: peer.answer(OUTLINE, given))
            if happens(lambda: relay.height() == 1, 5):
                time.sleep(0.5)
                relay.stop()
                return Peer.dial(relay.again().is_declared_ready(1).reaches(1)).outline(header)

        need(served_after(outline) == outline, "control: the true outline did not come back")
        promise(served_after(forged) != forged, "the relay took it, saved it, and serves it to others after a restart")
