import shutil
import socket
import struct
import time
from contextlib import suppress

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from catching_up import answers_from
from ferro import RpcError, Tx, coin
from harness import (GENESIS_HEADER, HEADERS, HEADERS_Q, KEEPS_TWO_BLOCKS, Net, Peer, Route, UNAVAILABLE, free_port, happens, later, need, promise,
                     spawn, spend_and_mine, varint, wait)
from sync import FAR, control_first_answer, judge_first_answer
from verdicts import Unproven, case


@case
def a_relay_that_hears_of_many_blocks_that_it_lacks_gives_no_reads():
    with Net(1, 2) as (builder, middle, relay):
        builder.start()
        middle.start(addnode=[builder])
        relay.start(addnode=[middle])
        [node.reaches(0) for node in (builder, middle, relay)]
        old_tip = builder.mine(20)[-1]
        relay.reaches(20, 8)
        middle.kill()
        builder.mine(20)
        answered, sure, info = answers_from(relay, old_tip, 70)
        promise(answered < 15, f"20 blocks behind, it answered for {answered} s, and for {sure} s without may_be_stale, "
                f"with {info['builders_heard']} of 1 builders heard")


def dial_as(identity, node, tip, serve=None, kind=Peer):
    for _ in range(5000):
        with suppress(OSError):
            return kind(node.net, socket.create_connection(("127.0.0.1", node.port)), identity, True, tip, serve)
        time.sleep(0.002)
    raise Unproven(f"{node.name} takes no peer")


def key_of(builder):
    return Ed25519PrivateKey.from_private_bytes(bytes.fromhex((builder.dir / "node.key").read_text()))


def get_dialled(node):
    """A stranger calls once, names a port, and hangs up. The node dials it back, and is shown genesis as the tip of a ready peer."""
    identity, port, links = Ed25519PrivateKey.generate(), free_port(), []
    server = socket.create_server(("127.0.0.1", port))
    node.net.closers.append(lambda: (server.shutdown(socket.SHUT_RDWR), server.close()))

    def accept():
        with suppress(OSError):
            while connection := server.accept()[0]:
                with suppress(OSError):
                    links.append(Peer(node.net, connection, identity, False, GENESIS_HEADER, None))

    class Caller(Peer):
        def send(self, *messages):
            super().send(*(it[:13] + struct.pack("<H", port) + it[15:] if it[:2] == b"\0\0" else it for it in messages))

    spawn(accept)
    caller = dial_as(identity, node, None, kind=Caller)
    wait(lambda: caller.is_up, "the greeting"), caller.close()
    return links


def stranger_is_dialled_back(pause, interval=0):
    with Net(1, 1, interval=interval) as (builder, relay):
        builder.start().first_answer(20), spend_and_mine(builder, 30)
        far = Route(builder, FAR)
        need((relay.start(published=[far], outbound=8).first_answer(20)[0] or 0) >= 30, "control: it did not catch up")
        relay.wipe()
        pause and (builder.pause(), later(pause, builder.resume))
        links = get_dialled(relay.again())
        wait(lambda: links, "the node to dial back")
        judge_first_answer(relay, 30, 30, "on the word of a stranger that it had dialled back")


@case
def stranger_that_is_dialled_back_loses_to_a_builder_that_is_further_away():
    """An emptied relay's builder is up, 150 ms away."""
    stranger_is_dialled_back(0)


@case
def stranger_that_is_dialled_back_cannot_vouch_for_an_old_tip():
    """The builder is paused for 15 s. Blocks are scheduled, so a tip's age can be judged."""
    stranger_is_dialled_back(15, interval=60)


@case
def stranger_that_is_dialled_back_while_nobody_else_answers():
    """The same, where blocks are made only on request."""
    stranger_is_dialled_back(15)


def builder_lies(pause):
    with Net(2, 1) as (honest, liar, relay):
        spend_and_mine(honest.start(published=[]).reaches(0), 30)
        far = Route(honest, FAR)
        control_first_answer(relay.start(addnode=[far], published=[far]), 30)
        relay.wipe()
        pause and (honest.pause(), later(pause, honest.resume))
        dial_as(key_of(liar), relay.again(), GENESIS_HEADER)
        judge_first_answer(relay, 30, 20, "on the word of a builder that showed genesis")


@case
def lying_builder_loses_to_an_honest_one_that_is_further_away():
    builder_lies(0)


@case
def limit_lying_builder_while_nobody_else_answers():
    builder_lies(6)


@case
def withheld_blocks_take_no_builder_out_of_service():
    """One builder of three shows the others ten signed headers, and serves no block."""
    with Net(3) as (one, two, liar):
        [it.start() for it in (one, two, liar)]
        one.reaches(0).mine(3), two.reaches(3), liar.reaches(3).setnetworkactive(False)
        liar.mine(10), liar.stop()
        liar.port = free_port()  # or the others may redial it, and fetch the blocks
        headers = Peer.dial(liar.start(published=[]).reaches(13)).headers()
        liar.kill()

        def serve(peer, kind, _):
            peer.answer(*(HEADERS, varint(len(headers)) + b"".join(headers)) if kind == HEADERS_Q else (UNAVAILABLE,))
        peers = [dial_as(key_of(liar), it, headers[2], serve) for it in (one, two)]
        time.sleep(1)
        [it.announce(headers[-1]) for it in peers]
        wait(lambda: all(it.requests for it in peers), "the headers to be asked for")
        seen = [(time.sleep(0.1), one.height(), two.height()) for _ in range(150)]
        refused = sum(None in it[1:] for it in seen)
        promise(not refused, f"a builder answered -28 in {refused} of 150 looks over 15 s")
        promise(one.mine(timeout=20), "no block")


@case
def majority_of_builders_is_no_quorum():
    """No disk is lost. Two builders of three are down while the third makes blocks. It is paused when they come back."""
    with Net(3) as (one, two, last):
        [it.start() for it in (one, two, last)]
        last.reaches(0).mine(3), one.reaches(3).stop(), two.reaches(3).stop()
        spend_and_mine(last, 27), last.pause(), later(12, last.resume)
        one.again(), two.again()
        judge_first_answer(one, 30, 30, "with two builders of three present")


@case
def emptied_published_builder_waits_for_the_unpublished_one():
    """The layout of docs/network.toml. The first builder comes back empty, and so remembers nobody."""
    with Net(2) as (first, second):
        first.start(published=[first], outbound=8), second.start(published=[first])
        spend_and_mine(first.reaches(0), 30), second.reaches(30)
        first.wipe(), second.pause(), later(3, second.resume)
        judge_first_answer(first.again(), 30, 20, "before the other builder had dialled it")


@case
def emptied_lone_builder_that_names_nobody():
    with Net(1, 1) as (builder, relay):
        spend_and_mine(builder.start().reaches(0), 30), relay.start(addnode=[builder]).reaches(30)
        builder.wipe(), relay.pause(), later(3, relay.resume)
        judge_first_answer(builder.again(), 30, 20, "with no way to tell this from a new network")


@case
def named_peer_that_is_cut_off_cannot_vouch_for_its_old_tip():
    with Net(1, 2) as (builder, stale, relay):
        builder.start().reaches(0).mine(3)
        uplink = Route(builder)
        stale.start(addnode=[uplink], published=[]).reaches(3)
        uplink.is_cut = True
        spend_and_mine(builder, 27), builder.pause(), later(6, builder.resume)
        judge_first_answer(relay.start(addnode=[stale, builder]), 30, 20, "on the word of a ready peer that is cut off")


@case
def limit_ladder_climbs_after_a_builder_has_lied():
    """Readiness alone does not protect a ladder: the blocks that are replayed after a wrong start still count."""
    with Net(2, 1) as (honest, liar, relay):
        honest.start(published=[]).reaches(0).mine(30)
        relay.start(addnode=[honest], published=[honest]).reaches(30)
        parent = Tx([coin(0)], 0, outputs=2, version=3, anchor=True)
        rungs = [Tx([parent.anchor, coin(1)], 2_000 << n, version=3) for n in range(8)]
        need(relay.submitladder([parent.hex], [it.hex for it in rungs], 1_000)["package_msg"] == "success", "the ladder was refused")
        wait(lambda: honest.holds(rungs[0]), "the first rung")
        relay.stop(), shutil.rmtree(relay.data / "chain"), honest.pause(), later(4, honest.resume)
        dial_as(key_of(liar), relay.again(), GENESIS_HEADER)
        relay.reaches(30), time.sleep(3)
        promise(honest.holds(rungs[0]), f"it pays {next(it.fee for it in rungs if honest.holds(it))} sat in place of 2000, with no new block")


@case
def limit_builder_that_was_long_down_needs_a_named_peer():
    """Both builders are down for over ten block intervals. One comes back, beside a ready relay that it remembers and does not name."""
    with Net(2, 1, interval=1) as (builder, other, relay):
        builder.start(outbound=8), other.start(), relay.start(addnode=[builder]).first_answer(20)
        relay.addnode(f"{builder.id}@127.0.0.1:{builder.port}", "remove")
        wait(lambda: any(relay.id.encode() in it.read_bytes() for it in builder.data.glob("contacts")), "it to remember the relay", 30)
        other.kill(), builder.kill()
        need(builder.again().first_answer(15)[0] is not None, "control: not ready after a short stop")
        builder.kill(), time.sleep(15)
        promise(builder.again().first_answer(20)[0] is not None, "-28 for all of 20 s")


@case
def node_that_is_cut_off_saves_again_after_a_hiccup():
    """A ready relay loses its links, and then stalls for three seconds."""
    with Net(1, 1) as (builder, relay):
        builder.start().reaches(0), relay.start(addnode=[builder]).reaches(0)
        builder.kill(), relay.pause(), time.sleep(3), relay.resume()
        answer, took = relay.first_answer(30)
        promise(answer == 0, "-28 for all of 30 s")
        promise(relay.submitpackage([Tx([coin(0)], 1_000).hex])["package_msg"] == "success", "it did not save")
        return f"after {took:.1f} s"


@case
def lost_block_does_not_keep_the_last_builder_down():
    """One builder of two dies with a block that it had announced. The other restarts beside a ready relay that it does not
    name, and a stranger shows it that block's header."""
    with Net(2, 1, interval=3600) as (survivor, dead, relay):
        survivor.start(outbound=8), dead.start(), relay.start(addnode=[survivor])
        survivor.first_answer(20), survivor.mine(3), dead.reaches(3), relay.reaches(3)
        relay.addnode(f"{survivor.id}@127.0.0.1:{survivor.port}", "remove")
        wait(lambda: any(relay.id.encode() in it.read_bytes() for it in survivor.data.glob("contacts")), "it to remember the relay", 30)
        survivor.stop(), dead.mine(), dead.stop()
        header = Peer.dial(dead.start(published=[]).is_declared_ready(4)).tip()
        dead.kill(), relay.pause(), later(0.5, relay.resume)
        stranger = Peer.dial(survivor.again(), header, lambda peer, *_: peer.answer(UNAVAILABLE))
        wait(lambda: stranger.requests, "the block to be asked for")
        answer, took = survivor.first_answer(30)
        promise(answer == 3, f"it answered {answer} after {took:.0f} s")


@case
def spends_are_listed_although_nobody_has_the_old_blocks():
    """spec.md §5: a spend that a node cannot name is listed all the same. The only builder comes back from its pruned relay's snapshot."""
    with Net(1, 1) as (builder, relay):
        builder.start(addnode=[relay]), relay.start(settings="[chain]\nkeep_bytes = 1\n")
        builder.reaches(0).watchoutpoints([{"txid": coin(0).txid, "vout": 0}])
        for height in range(1, 11):
            builder.submitpackage([Tx([coin(height - 1)], 1_000).hex], 0)
            builder.mine(), relay.reaches(height)
        need(len(builder.listspends()["spends"]) == 1, "the spend was not listed at first")
        need(happens(lambda: relay.getblockchaininfo()["pruneheight"] > 5, 20), "the relay did not prune")
        builder.kill(), shutil.rmtree(builder.data / "chain")
        builder.again().reaches(10).watchoutpoints([{"txid": coin(1).txid, "vout": 1}])

        def lists_both():
            with suppress(RpcError):
                return len(builder.listspends()["spends"]) == 2
        promise(happens(lists_both, 6), "it is ready, and does not list the spends")


@case
def blocks_that_no_builder_has_wait_for_the_operator():
    """The only builder comes back with an old disk, and its relay has pruned what it lacks."""
    with Net(1, 1) as (builder, relay):
        builder.start(addnode=[relay]), relay.start(settings="[chain]\nkeep_bytes = 1\nkeep_snapshot = false\n")
        builder.reaches(0).mine(3), builder.back_up()
        builder.again().reaches(3)
        for height in range(4, 11):
            builder.mine(), relay.reaches(height)
        time.sleep(1), builder.roll_back()
        answer, _ = builder.again().first_answer(20)
        promise(answer is None, f"it answered height {answer} of 10")
        builder.assumeready(3), builder.mine(8)
        promise(happens(lambda: relay.height() == 11, 20), "the relay did not follow")


def host_stalls(has_lost_one):
    with Net(2, 2) as nodes:
        [it.start(outbound=8) for it in nodes]
        nodes[0].reaches(0).mine(3), [it.reaches(3) for it in nodes]
        up = nodes[has_lost_one:]
        has_lost_one and nodes[0].kill()
        [it.pause() for it in up], time.sleep(3), [it.resume() for it in up]
        began = time.monotonic()
        promise(happens(lambda: all(it.height() == 3 for it in up), 30), "-28 for all of 30 s")
        return f"after {time.monotonic() - began:.1f} s"


@case
def network_comes_back_when_all_were_paused_at_once():
    return host_stalls(False)


@case
def network_comes_back_when_all_were_paused_and_a_builder_is_dead():
    return host_stalls(True)


@case
def ladder_is_carried_at_its_rung_while_its_node_starts():
    """A relay has 1,500 blocks to fetch from far away, and the builder has lost its pool."""
    with Net(1, 1) as (builder, relay):
        builder.start().reaches(0).mine(1_500)
        relay.start(addnode=[builder]).reaches(1_500, 60)
        parent = Tx([coin(0)], 0, outputs=2, version=3, anchor=True)
        rungs = [Tx([parent.anchor, coin(1)], 2_000 << n, version=3) for n in range(8)]
        need(relay.submitladder([parent.hex], [it.hex for it in rungs], 9_000)["package_msg"] == "success", "the ladder was refused")
        relay.stop(), builder.stop(), shutil.rmtree(relay.data / "chain")
        far = Route(builder.again().reaches(1_500), FAR)
        relay.start(addnode=[far], published=[far])
        need(happens(lambda: builder.holds(rungs[0]), 90), "the ladder never came")
        promise(relay.height() is None, "the builder got it only when the relay had caught up")
        relay.reaches(1_500, 90), time.sleep(2)
        promise(builder.holds(rungs[0]), "it climbed with no new block")


@case
def pin_that_came_while_a_node_started_is_outbid_afterwards():
    """The builder's refusal reaches the relay before it is ready, and is not given twice."""
    with Net(1, 1) as (builder, relay):
        builder.start().reaches(0).mine(600)
        relay.start(addnode=[builder]).reaches(600, 60)
        parent = Tx([coin(0)], 0, outputs=2, version=3, anchor=True)
        rungs = [Tx([parent.anchor, coin(1)], fee, version=3) for fee in (2_000, 8_000, 32_000, 128_000)]
        need(relay.submitladder([parent.hex], [it.hex for it in rungs], 9_000)["package_msg"] == "success", "the ladder was refused")
        wait(lambda: builder.holds(rungs[0]), "the first rung")
        relay.stop(), shutil.rmtree(relay.data / "chain")
        need(builder.submitpackage([Tx([parent.anchor, coin(2)], 10_000, version=3, pad=800).hex], 0)["package_msg"] == "success", "no pin")
        far = Route(builder, FAR)
        relay.start(addnode=[far], published=[far]).reaches(600, 90)
        promise(happens(lambda: builder.holds(rungs[2]), 10), "the rung that wins never came")


@case
def builder_that_trails_the_others_says_so():
    with Net(builders=3, relays=1) as (one, two, lagging, relay):
        one.start(published=[one, two])
        two.start(published=[one, two])
        lagging.start(published=[one, two])
        one.reaches(0).mine()
        lagging.reaches(1).stop()
        relay.start(addnode=[one], published=[one, two], settings=KEEPS_TWO_BLOCKS + "keep_snapshot = false\n").reaches(1)
        route = Route(relay)
        lagging.start(addnode=[route], published=[]).reaches(1)
        wait(lambda: lagging.health()[1]["builders_heard"] == 3, "all builders to be heard")
        route.is_cut = True
        one.block(Tx([coin(0)], 1_000))
        one.mine(29)
        relay.reaches(31)
        time.sleep(2)
        route.is_cut = False
        time.sleep(40)
        code, health = lagging.health()
        need(lagging.height() != 31, "it got the blocks")
        promise(code == 503 and health["may_be_stale"], f"at height {lagging.height()} of 31, /health is {code}: {health}")
