import subprocess
import threading
import time

from ferro import FAUCET_ADDRESS, Tx, coin
from harness import FERRO, GENESIS_HEADER, KEEPS_TWO_BLOCKS, NO_COURIER, Net, Peer, Route, happens, hash_of, need, promise, spawn, wait
from verdicts import case


@case
def sigterm_stops_a_node_that_is_starting_over():
    """daemon/src/start.rs: a node runs "until SIGTERM, SIGINT or the `stop` call". The signal comes just as a pruned relay says that it starts over."""
    def survives(delay):
        with Net(1, 1) as (builder, relay):
            first = builder.start().reaches(0).mine(10)[0]
            relay.start(addnode=[builder], settings=KEEPS_TWO_BLOCKS).reaches(10)
            builder.mine(), relay.reaches(11).stop()
            relay.process = process = subprocess.Popen([FERRO, "node", "--config", relay.dir / "node.toml"], stderr=subprocess.PIPE)
            was_sent = threading.Event()

            def watch():
                for line in process.stderr:
                    if b"starting again" in line and not was_sent.is_set():
                        delay and time.sleep(delay)
                        process.terminate(), was_sent.set()
            spawn(watch), relay.reaches(11)
            builder.invalidateblock(first), builder.block(Tx([coin(0)], 1_000)), builder.mine(11)
            need(was_sent.wait(20), "the relay did not start over")
            return not happens(lambda: process.poll() is not None, 10) and f"it is running 10 s later, and answers height {relay.height()}"

    need(not survives(1), "control: a signal that came a second later was lost too")
    for _ in range(5):  # it is a race
        promise(not (seen := survives(0)), seen)


@case
def strangers_do_not_keep_a_builder_from_a_fellow_builders_block():
    """docs/security.md: a peer can "waste a bounded amount of work". Promise 3 needs builders on one chain. A builder that
    publishes no address dials the other, and is 150 ms away. 40 strangers were linked first. They announce its block, and say no more."""
    def play(stranger_count):
        with Net(2) as (victim, maker):
            victim.start(published=[victim]).is_declared_ready().reaches(0)
            strangers = [Peer.dial(victim, GENESIS_HEADER) for _ in range(stranger_count)]
            maker.start(published=[Route(victim, 0.15)]).reaches(0)
            spy = Peer.dial(maker, GENESIS_HEADER)
            spy.tip(), time.sleep(2)
            spawn(maker.block, Tx([coin(0)], 1_000))
            need(happens(lambda: spy.their_tip != GENESIS_HEADER, 10, 0.001), "the block was not announced")
            began = time.monotonic()
            [it.announce(spy.their_tip) for it in strangers]
            if happens(lambda: victim.height() == 1, 12):
                return time.monotonic() - began, None
            own = victim.generateblock(FAUCET_ADDRESS, [], False, timeout=60)["hex"]
            is_rival = bytes.fromhex(own)[4:36] == hash_of(GENESIS_HEADER)
            happens(lambda: victim.height() == 1, 100)
            return time.monotonic() - began, is_rival

    need((control := play(1)[0]) < 6, f"control: one stranger held it for {control:.0f} s")
    took, is_rival = play(40)
    promise(took < 12, f"the block took {took:.0f} s to cross one link between two builders ({control:.1f} s with one stranger)"
                       + ("; meanwhile the builder would make a rival block on the old tip" if is_rival else ""))


@case
def relay_with_no_outbound_slots_does_not_dial_builders_in_vain():
    """docs/node.toml: "With `outbound = 0`, a relay dials no others for gossip". docs/spec.md §1: a restart "may cost time". An emptied
    relay's one `addnode` has pruned. It may leave the builder alone, or fetch the chain from it. It may not dial and then hang up."""
    def play(settings, outbound):
        with Net(1, 2) as (builder, peer, relay):
            builder.start().reaches(0).mine(10)
            peer.start(addnode=[builder], settings=settings).reaches(10)
            builder.mine(), peer.reaches(11), time.sleep(1)
            route = Route(builder)
            relay.start(addnode=[peer], published=[route], outbound=outbound, settings=NO_COURIER)
            return happens(lambda: relay.height() == 11, 30), route.dials

    need(play("", 0) == (True, 0), "control: it did not catch up from an unpruned peer alone")
    has_caught_up, dials = play(KEEPS_TWO_BLOCKS, 0)
    promise(has_caught_up or not dials, f"in 30 s it dialled the builder {dials} times, and did not catch up")


@case
def lost_headers_do_not_speed_up_the_chain():
    """A requirement: "one block every 60 seconds", on which time locks rest. A builder announces a branch of 40 blocks and dies before
    any is fetched. The interval is 6 s here, which has the same six steps of grace in a round."""
    def blocks_in_30_s(is_shown):
        with Net(7, interval=6) as (*builders, dead):
            dead.start(published=[]).reaches(0).mine(40)
            headers = Peer.dial(dead).headers()
            dead.kill()
            [it.start(published=builders) for it in builders], builders[0].is_declared_ready()
            wait(lambda: all(it.height() is not None for it in builders), "the start")
            for it in builders * is_shown:
                stranger = Peer.dial(it)
                [stranger.announce(header) for header in headers]
                wait(lambda: it.getblockchaininfo()["headers"] >= 40, "the headers")
                stranger.close()
            time.sleep(6)
            before = builders[0].height()
            time.sleep(30)
            return builders[0].height() - before

    need(4 <= (control := blocks_in_30_s(False)) <= 6, f"control: {control} blocks")
    promise((count := blocks_in_30_s(True)) <= 7, f"{count} blocks in five intervals, and {control} without the lost headers")
