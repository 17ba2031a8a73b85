import json
import shutil
import time
from contextlib import suppress

from ferro import FAUCET_ADDRESS, RpcError, Tx, coin
from harness import (GENESIS_HEADER, HEADERS, HEADERS_Q, KEEPS_TWO_BLOCKS, ListeningPeer, NO_COURIER, Net, OUTLINE, OUTLINE_Q, Peer, Route, TXS,
                     TXS_Q, UNAVAILABLE, happens, later, need, promise, spawn, spend_and_mine, varint, wait)
from sync import FAR, catches_up, control_first_answer, judge_first_answer, whereabouts
from verdicts import Failed, case

NO_SNAPSHOT = "keep_snapshot = false\n"  # With one, a relay keeps the blocks that most builders lack.
KEEPS_24_BLOCKS = "[chain]\nkeep_blocks = 24\n"


@case
def ready_on_a_strangers_word():
    """The rule. A relay comes back empty. Its configured peer is up, 150 ms away. A stranger dials first and shows genesis."""
    with Net(1, 1) as (builder, relay):
        spend_and_mine(builder.start().reaches(0), 30)
        control_first_answer(relay.start(addnode=[Route(builder, FAR)]), 30)
        relay.wipe()
        Peer.dial(relay.again(), tip=GENESIS_HEADER)
        judge_first_answer(relay, 30, 20, "with a stranger who claimed to be caught up at genesis")


@case
def ladder_pays_its_top_rung_after_a_false_start():
    """Spec §5: a ladder shows "only the cheapest rung", and "each block that passes a ladder over costs one rung". No block is
    made here. The relay loses its chain and keeps its records, as when it starts over, and a stranger shows it genesis."""
    with Net(1, 1) as (builder, relay):
        builder.start().reaches(0).mine(30)
        relay.start(addnode=[Route(builder, FAR)]).reaches(30)
        parent = Tx([coin(0)], 0, outputs=2, version=3, anchor=True)
        rungs = [Tx([parent.anchor, coin(1)], 2_000 << n, version=3) for n in range(8)]
        need(relay.submitladder([parent.hex], [it.hex for it in rungs], 1_000)["package_msg"] == "success", "the ladder was refused")
        wait(lambda: builder.holds(rungs[0]), "the first rung")

        def fee_after_losing_the_chain(meets_stranger):
            relay.stop()
            shutil.rmtree(relay.data / "chain")
            relay.again()
            meets_stranger and Peer.dial(relay, tip=GENESIS_HEADER)
            relay.reaches(30), time.sleep(3)
            return next(it.fee for it in rungs if builder.holds(it))

        need(fee_after_losing_the_chain(False) == 2_000, "control: it climbed without the stranger")
        fee = fee_after_losing_the_chain(True)
        promise(fee == 2_000, f"with no new block, the builder now holds the rung that pays {fee} sat, in place of 2000")


@case
def ready_when_two_emptied_nodes_meet():
    """The rule, with no attacker and nothing down. One host loses its disk, and its builder and its relay come back together.
    The node that has the chain is 150 ms away."""
    with Net(1, 2) as (builder, relay, keeper):
        keeper.start(addnode=[builder])
        far = Route(keeper, FAR)
        builder.start(addnode=[far]).reaches(0)
        spend_and_mine(builder, 30)
        keeper.reaches(30).stop()
        keeper.start(published=[]).reaches(30)
        builder.wipe()
        control_first_answer(builder.again(), 30)
        builder.wipe()
        builder.again(), relay.start(addnode=[builder, far])
        judge_first_answer(builder, 30, 20, "when it met an emptied relay first")
        judge_first_answer(relay, 30, 20, "when it met an emptied builder first")


@case
def emptied_builder_signs_on_an_empty_chain():
    """The rule: making a block is voting. Two of three builders come back empty, while the third is paused for five seconds."""
    with Net(3) as (one, two, keeper):
        [it.start() for it in (one, two, keeper)]
        spend_and_mine(keeper.reaches(0), 30)
        one.reaches(30), two.reaches(30)

        def first_block(emptied):
            one.wipe(), two.wipe(), keeper.pause()
            later(5, keeper.resume)
            [it.again() for it in emptied]
            need(one.first_answer(30)[0] is not None, "the builder never answered")
            block = one.mine()[0]
            return block, one.getblockheader(block)["height"]

        need(first_block([one])[1] == 31, "control: one emptied builder did not build on the tip")
        keeper.reaches(31)
        block, height = first_block([one, two])
        happens(lambda: one.height() >= 31, 15)
        promise(height > 31, f"generatetoaddress acknowledged a block at height {height}, on a chain of 31; "
                             f"it now has {one.getblockheader(block)['confirmations']} confirmations")


@case
def ready_after_three_seconds_among_starting_peers():
    """The rule. Two relays come back empty while their builder is paused for six seconds."""
    with Net(1, 2) as (builder, one, two):
        spend_and_mine(builder.start().reaches(0), 30)
        builder.pause(), later(6, builder.resume)
        control_first_answer(one.start(addnode=[builder, two]), 30)
        one.wipe()
        builder.pause(), later(6, builder.resume)
        one.again(), two.start(addnode=[builder, one])
        judge_first_answer(one, 30, 20, "with only another emptied relay to ask")


@case
def ready_at_once_as_the_only_published_builder():
    """The rule. As in docs/network.toml, one builder is the network's only address, and the other builder dials it. The first
    comes back with an old disk, on which it remembers a relay. Its peers take three seconds to answer."""
    with Net(2, 2) as (first, second, near, remembered):
        first.start(published=[first], outbound=8), second.start(published=[first], addnode=[remembered])
        near.start(published=[], addnode=[first]), remembered.start(published=[], addnode=[near])
        first.reaches(0).mine(3)
        wait(lambda: any(remembered.id.encode() in it.read_bytes() for it in first.data.glob("contacts")), "it to remember a relay", 30)
        first.back_up()
        spend_and_mine(second.reaches(3), 27), remembered.reaches(30)

        def come_back(**options):
            first.roll_back()
            for peer in second, near, remembered:
                peer.pause(), later(3, peer.resume)
            return first.start(published=[first], outbound=8, **options)

        control_first_answer(come_back(bootstrap=[remembered]), 30)
        judge_first_answer(come_back(), 30, 20, "with no `bootstrap` but itself")


@case
def ready_when_its_source_stalls_for_six_seconds():
    """Spec §5: -28 until a node "has every valid, builder-signed block that its peers have shown". A relay comes back with an
    old disk. Its peer shows the headers, and then the wire is cut for ten seconds."""
    with Net(1, 1) as (builder, relay):
        builder.start().reaches(0).mine(3)
        route = Route(builder, FAR)
        relay.start(addnode=[route], settings=NO_COURIER).reaches(3).back_up()
        spend_and_mine(builder, 27)
        control_first_answer(relay.again(), 30)
        relay.roll_back()
        route.cut_after_bytes = 27 * 146  # the greeting and the headers
        relay.again()
        wait(lambda: route.is_cut, "the cut")
        later(10, lambda: setattr(route, "is_cut", False))
        answer, took = relay.first_answer(30)
        promise(answer in (None, 30), f"it answered height {answer} after {took:.1f} s, with signed headers up to "
                                      f"{relay.getblockchaininfo()['headers']}; /health is {relay.health()[0]}")


@case
def ready_after_a_minute_without_a_source():
    """The rule, and spec §5 on -28. Every relay prunes. One builder comes back empty while the other is down for 75 s."""
    with Net(2, 1) as (emptied, keeper, relay):
        emptied.start(addnode=[relay]), keeper.start(), relay.start(settings=KEEPS_24_BLOCKS)
        spend_and_mine(keeper.reaches(0), 40)
        emptied.reaches(40), relay.reaches(40)
        wait(lambda: relay.getblockchaininfo()["pruneheight"] > 1, "pruning")
        emptied.wipe()
        control_first_answer(emptied.again(), 40)
        emptied.wipe(), keeper.stop()
        answer, took = emptied.again().first_answer(75)
        if answer is not None and answer < 40:
            info, health = emptied.getblockchaininfo(), emptied.health()[0]
            made = emptied.getblockheader(emptied.mine()[0])["height"]
            raise Failed(f"it answered height {answer} after {took:.0f} s, with signed headers up to {info['headers']} "
                         f"and /health {health}, and made a block at height {made}")
        promise(keeper.again() and happens(lambda: emptied.height() == 40, 30), "it did not catch up when the other was back")


@case
def pruned_relay_starts_over_and_answers_from_genesis():
    """docs/node.toml: a pruned relay that starts over "answers -28 meanwhile". Its only link is to another pruned relay, and
    the builder is down for 75 s. No disk was lost: the node empties its own."""
    with Net(2, 2) as (loser, winner, relay, neighbour):
        loser.start(published=[]).reaches(0).mine(40)
        winner.start(published=[loser]).reaches(40).stop()
        winner.start(published=[]).reaches(40)
        spend_and_mine(loser, 5), spend_and_mine(winner, 6)
        relay.start(addnode=[loser], published=[], settings=KEEPS_TWO_BLOCKS + NO_SNAPSHOT).reaches(45)
        neighbour.start(addnode=[winner], published=[], settings=KEEPS_24_BLOCKS + NO_SNAPSHOT).reaches(46)
        wait(lambda: relay.getblockchaininfo()["pruneheight"] > 41 and neighbour.getblockchaininfo()["pruneheight"] > 1, "pruning")
        loser.stop(), winner.stop(), relay.back_up()

        def heal(*sources):
            starts = relay.log().count("making new coins")
            relay.start(addnode=sources, published=[], settings=KEEPS_TWO_BLOCKS + NO_SNAPSHOT)
            return happens(lambda: relay.log().count("making new coins") > starts, 20)

        winner.again().reaches(46), loser.start(published=[winner]).reaches(46)
        heal(neighbour, winner), control_first_answer(relay, 46)
        winner.stop(), loser.stop(), relay.roll_back()
        heal(neighbour)
        judge_first_answer(relay, 45, 75, "after it had emptied its own chain of 45 blocks")


@case
def woken_builder_answers_and_builds_from_its_old_tip():
    """The rule, for a pause. A builder sleeps for ten seconds, while the other makes 30 blocks. Only then is it called."""
    with Net(2) as (sleeper, other):
        sleeper.start(published=[Route(other, FAR)]), other.start(published=[])
        sleeper.reaches(0), other.mine(1), sleeper.reaches(1)

        def calls(is_paused):
            replies, tip = {}, other.height() + 30
            is_paused and sleeper.pause()
            other.generateblock(FAUCET_ADDRESS, [Tx([coin(tip)], 1_000).hex]), other.mine(29)
            time.sleep(10 if is_paused else 3)

            def call(name, job):
                with suppress(RpcError):
                    replies[name] = job()
            threads = [spawn(call, *it) for it in {
                "height": sleeper.getblockcount,
                "double spend": lambda: sleeper.submitpackage([Tx([coin(tip)], 2_000).hex])["package_msg"],
                "block": lambda: sleeper.getblockheader(sleeper.generateblock(FAUCET_ADDRESS, [])["hash"])["height"]}.items()]
            time.sleep(0.2)
            sleeper.resume()
            [thread.join(30) for thread in threads]
            wrong = [f"getblockcount gave {replies['height']}"] if replies.get("height", tip) < tip else []
            wrong += ["a spend of a coin that was spent 30 blocks ago got `success`"] * (replies.get("double spend") == "success")
            wrong += [f"generateblock made a block at height {replies['block']}"] if replies.get("block", tip + 1) <= tip else []
            return wrong and f"the chain was at {tip}, but " + "; ".join(wrong)

        need(not calls(False), "control: wrong without a pause")
        other.reaches(32)
        wrong = calls(True)
        promise(not wrong, wrong)


@case
def healthy_while_it_knows_that_it_is_behind():
    """docs/operating.md: /health "is 200 when wallets can rely on the node, and otherwise 503 with the reason: it is catching
    up, ...". A running relay was cut off for 600 blocks, and is fetching them over a slow link."""
    with Net(1, 1) as (builder, relay):
        builder.start().reaches(0).mine(1)
        relay.start(addnode=[Route(builder, FAR)]).reaches(1)
        need(relay.health()[0] == 200, "control: not healthy at the tip")
        relay.setnetworkactive(False)
        spend_and_mine(builder, 600)
        relay.setnetworkactive(True)
        seen = []

        def look():
            with suppress(RpcError):
                status, info = relay.health()[0], relay.getblockchaininfo()
                if status == 200 and relay.health()[0] == 200 and info["headers"] > info["blocks"] + 100:
                    seen.append((time.monotonic(), info))
                return info["blocks"] == 601
        need(happens(look, 60, 0.1), "it did not catch up")
        if seen and seen[-1][0] - seen[0][0] > 2:
            worst = max((info for _, info in seen), key=lambda info: info["headers"] - info["blocks"])
            raise Failed(f"/health was 200 for {seen[-1][0] - seen[0][0]:.0f} s while it was over 100 signed headers behind: "
                         + str({key: worst[key] for key in ("blocks", "headers", "initialblockdownload", "warnings")}))


@case
def healthy_with_no_link_that_brings_blocks():
    """docs/operating.md: /health is 503 when the node "has no peers". A relay's last gossip peer dies. It still has its
    courier's link, which carries no blocks."""
    with Net(1, 2) as (builder, middle, relay):
        builder.start().reaches(0).mine(1)
        middle.start(addnode=[builder]).reaches(1)

        def health_when_alone(settings):
            relay.start(addnode=[middle], settings=settings).reaches(builder.height())
            middle.kill()
            builder.mine(5)
            time.sleep(3)
            return relay.health()

        need(health_when_alone(NO_COURIER)[0] == 503, "control: healthy with no link at all")
        relay.kill(), middle.again().reaches(6)
        status, body = health_when_alone("")
        promise(status == 503 or relay.height() == 11, f"/health is {status} {body} at height {relay.height()} of 11")


@case
def tip_goes_down_in_a_deep_reorganization():
    """Spec §2: "Most work wins"; docs/testing.md: broken if "a tip changes without rising". A partition of 300 blocks heals."""
    def lowest_shown(depth):
        with Net(2) as (loser, winner):
            loser.start(published=[]).reaches(0).mine(depth), winner.start(published=[]).reaches(0).mine(depth + 1)
            loser.addnode(f"{winner.id}@127.0.0.1:{winner.port}", "add")
            heights = []
            need(happens(lambda: heights.append(loser.height()) or heights[-1] == depth + 1, 60, 0), "it did not reorganize")
            return min(height for height in heights if height is not None)

    need(lowest_shown(200) >= 200, "control: the tip went down in a reorganization of 200 blocks")
    lowest = lowest_shown(300)
    promise(lowest >= 300, f"a node that had shown height 300 answered height {lowest} on its way to 301")


def payments(first, count, fee=1_000):
    return [Tx([coin(first + n)], fee) for n in range(count)]


def orphaned_header(builder):
    """The second header of a branch that no node has any longer, as any peer of `builder` could have kept it. Leaves
    `builder` empty and down."""
    builder.start(published=[]).reaches(0).mine(2)
    header = Peer.dial(builder).tip()
    builder.replace_disk()
    builder.process = None  # so its next start is that of a new network
    return header


def walk_slowly(headers, pause):
    """Answers each request for headers with the next one of `headers`, which the node has already."""
    def serve(peer, kind, _):
        if kind == HEADERS_Q:
            header = headers[(peer.requests - 1) % len(headers)]
            later(pause, lambda: peer.answer(HEADERS, b"\x01" + header))
    return serve


@case
def stale_header_keeps_a_node_starting():
    """Spec §5: "An unproven claim of a longer chain does not hold it back". A relay has the whole chain, and a builder that has
    caught up is its peer. Another peer that it dialled shows a header from a lost branch, and never its parent. Blocks come
    every 60 s, as by default. Takes two minutes."""
    with Net(1, 1, interval=60) as (builder, relay):
        stale = orphaned_header(builder)
        builder.again().reaches(0).mine(100)
        headers, honest = Peer.dial(builder).headers(), Route(builder, FAR)
        quiet = ListeningPeer(relay.net, headers[-1], None)
        need(relay.start(addnode=[honest]).first_answer(20)[0], "it did not catch up")
        relay.kill()
        need(relay.start(addnode=[honest, quiet]).first_answer(10)[0], "control: not ready beside a quiet peer")
        relay.kill()
        hostile = ListeningPeer(relay.net, stale, walk_slowly(headers, 4))
        answer, took = relay.start(addnode=[honest, hostile]).first_answer(110)
        need(hostile.links, "it did not dial the hostile peer")
        promise(answer is not None, f"-28 for all of {took:.0f} s, for one header of height 2 and 150 bytes every 4 s; "
                                    f"the chain is at {builder.height()}")


@case
def stale_header_from_a_stranger_keeps_a_node_starting():
    """The same promise. Where blocks come at most ten seconds apart, the peer need not be one that the node dialled."""
    with Net(1, 1, interval=5) as (builder, relay):
        stale = orphaned_header(builder)
        builder.again().reaches(0).mine(100)
        headers = Peer.dial(builder).headers()
        need(relay.start(addnode=[Route(builder, FAR)]).first_answer(20)[0], "control: it did not catch up")
        relay.kill()
        Peer.dial(relay.again(), stale, walk_slowly(headers, 4))
        answer, took = relay.first_answer(70)
        promise(answer is not None, f"-28 for all of {took:.0f} s, for one header of height 2 and 150 bytes every 4 s")


@case
def trickled_junk_stops_a_builder():
    """docs/testing.md: a builder that is shown blocks which it cannot get "makes no block until 60 s after its last new
    header"; docs/security.md: a peer can "waste a bounded amount of work". One builder dies just after it has announced a
    block. A stranger shows that block's header and outline to the other, and then sends junk in place of its transactions."""
    with Net(2) as (dead, survivor):
        dead.start(published=[]).reaches(0).mine(3)
        survivor.start(published=[dead]).reaches(3).back_up()
        dead.generateblock(FAUCET_ADDRESS, [tx.hex for tx in payments(0, 100)])
        witness = Peer.dial(dead)
        header = witness.tip()
        outline = witness.outline(header)
        dead.kill()
        # An answer may stop after 48 KiB. So each brings one transaction, and the page is never full, and never checked.
        junk = bytes.fromhex(Tx([coin(1 << 31)], 1_000, pad=50_000).hex)

        def wait_for_block(sends_junk, seconds):
            def serve(peer, kind, _):
                if kind == OUTLINE_Q:
                    peer.answer(OUTLINE, outline)
                elif kind == TXS_Q and sends_junk:
                    later(4, lambda: peer.answer(TXS, b"\x01" + junk))

            survivor.roll_back()
            survivor.start(published=[]).reaches(3)
            stranger = Peer.dial(survivor, header, serve)
            wait(lambda: stranger.requests >= 2, "the builder to ask for transactions")
            with suppress(TimeoutError):
                return survivor.mine(timeout=seconds)

        need(wait_for_block(False, 70), "control: a stranger who is silent held the builder")
        promise(wait_for_block(True, 90), "the builder made no block in 90 s, for 12 kB/s of junk that is never checked")


def pruned_neighbourhood(builder, neighbour):
    spend_and_mine(builder.start().reaches(0), 40)
    neighbour.start(addnode=[builder], settings=KEEPS_24_BLOCKS).reaches(40)
    wait(lambda: neighbour.getblockchaininfo()["pruneheight"] > 1, "pruning")


@case
def stranger_keeps_an_emptied_node_from_the_builders():
    """Promise 3's one honest outbound peer, and the rule. A new relay's outbound peer prunes, so it must turn to a builder. A
    stranger claims to have every block, and answers Unavailable to each request."""
    with Net(1, 2) as (builder, neighbour, relay):
        pruned_neighbourhood(builder, neighbour)
        relay.start(bootstrap=[neighbour], outbound=1)
        need(catches_up(relay, builder, 30), "control: it did not catch up")
        relay.wipe()
        headers = Peer.dial(builder).headers()

        def serve(peer, kind, _):
            peer.answer(*(HEADERS, varint(len(headers)) + b"".join(headers)) if kind == HEADERS_Q else (UNAVAILABLE,))
        stranger = Peer.dial(relay.again(), headers[-1], serve)
        is_caught_up = catches_up(relay, builder, 90)
        need(is_caught_up or stranger.requests, "the stranger was never asked")
        promise(is_caught_up, f"after 90 s it {whereabouts(relay)}, and the builder is up at {builder.height()}")


def batch(node, method, calls):
    body = json.dumps([{"jsonrpc": "2.0", "id": n, "method": method, "params": it} for n, it in enumerate(calls)])
    replies = node.http("POST", "/", body, 120)[1]
    need(not any(reply.get("error") for reply in replies), f"{method} failed")


def is_in_block(builder, block, tx):
    return tx.txid in builder.getblock(block)["tx"]


@case
def restarted_builder_passes_over_a_cheap_rescue():
    """The rule, and spec §3 rule 7: "Templates take chunks best first, skipping what does not fit". Blocks are ample, and the
    builder's one peer is up. It holds 20,000 payments and a cheaper rescue when the builder restarts."""
    with Net(1, 1) as (builder, relay):
        builder.start(addnode=[relay]), relay.start(published=[])
        builder.reaches(0).mine(1), relay.reaches(1)
        txs, rescue = payments(1, 20_000, 2_000), Tx([coin(0)], 300)
        for at in range(0, len(txs), 500):
            batch(relay, "sendrawtransaction", [[tx.hex] for tx in txs[at:at + 500]])
        relay.submitpackage([rescue.hex])
        wait(lambda: builder.getmempoolinfo()["size"] == 20_001, "the builder's pool to fill", 60)
        template = builder.getblocktemplate({"rules": ["segwit"]})
        need(len(template["transactions"]) == 20_001, "control: the template lacks something before the restart")
        builder.kill()
        need(builder.again().first_answer(20)[0], "the builder did not come back")
        block = builder.mine()[0]
        promise(is_in_block(builder, block, rescue), f"its first block has {builder.getblock(block)['nTx'] - 1} of 20,001, and not the rescue")


@case
def restarted_builder_passes_over_a_slow_peers_rescue():
    """The rule, and spec §7: no eligible package is "unconfirmed at its deadline". A wallet's node took a rescue while the builder
    was down, and is then paused for four seconds. The builder comes back, and three blocks are ordered."""
    def confirms(pause):
        with Net(1, 2) as (builder, other, wallet):
            other.start(published=[]), wallet.start(published=[builder])
            builder.start(addnode=[other, wallet]).reaches(0).mine(1)
            wallet.reaches(1), builder.kill()
            rescue = Tx([coin(0)], 50_000)
            need(wallet.submitpackage([rescue.hex])["package_msg"] == "success", "the rescue was refused")
            wallet.pause(), later(pause, wallet.resume)
            need(builder.again().first_answer(20)[0], "the builder did not come back")
            return any(is_in_block(builder, block, rescue) for block in builder.mine(3))

    need(confirms(0), "control: not confirmed without the pause")
    promise(confirms(4), "none of the builder's first three blocks has the rescue, although it was still dialling the wallet's node")


@case
def woken_builder_spends_its_wait_on_catching_up():
    """Spec §3 rule 7: a builder that was paused "asks its peers for the best of their pools before it makes a block from its own".
    Its one peer is up, and holds one rescue. The builder first has over eight seconds of blocks to fetch."""
    def confirms(missed):
        with Net(2) as (sleeper, other):
            sleeper.start(published=[Route(other, FAR)]), other.start(published=[])
            other.reaches(0).mine(1), sleeper.reaches(1), sleeper.pause()
            funding = Tx([coin(0)], 1_000)
            other.mine(missed), other.generateblock(FAUCET_ADDRESS, [funding.hex])
            rescue = Tx([funding.out(0)], 50_000)
            need(other.submitpackage([rescue.hex])["package_msg"] == "success", "the rescue was refused")
            time.sleep(2)
            sleeper.resume()
            wait(lambda: sleeper.height(), "an answer", 60)
            return is_in_block(sleeper, sleeper.mine()[0], rescue)

    need(confirms(5), "control: not confirmed after five missed blocks")
    promise(confirms(900), "the first block after catching up is empty, although its only peer held the rescue all along")
