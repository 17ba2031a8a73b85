import asyncio
import socket
import time
from contextlib import nullcontext, suppress

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from ferro import Tx, coin
from harness import NO_COURIER, Net, Peer, happens, need, promise, read_varint, sha, wait
from layouts import Liar, target
from peer import Link, announce, deliver, magnitude, push, say_gone
from verdicts import case


@case
def payment_leaves_an_island_although_one_of_two_builders_lies():
    """Promise 3; docs/spec.md §4: where honest links lead to no builder, "a node must notice and use its courier". monitor.rs: "One
    builder's lie changes nothing". Two relays are each other's outbound peers. One of the two builders sends no summaries."""
    def seconds(lies):
        with Net(2, 2) as (honest, other, home, neighbour):
            # A builder that has never heard from a peer answers nothing, so the other turns liar only afterwards.
            other.start(), honest.start().reaches(0)
            with Liar(other) if lies else nullcontext():
                neighbour.start(addnode=[home]), home.start(addnode=[neighbour]).reaches(0)
                time.sleep(3)
                began = time.monotonic()
                home.sendrawtransaction((tx := Tx([coin(0)], 1_000)).hex)
                return happens(lambda: honest.holds(tx), 25) and time.monotonic() - began

    need((control := seconds(False)) and control < 10, f"control: {control}")
    promise((took := seconds(True)) and took < 10, f"the honest builder lacks the payment after 25 s; with two honest ones it took {control:.1f} s")


@case
def forged_twin_does_not_end_links_between_builders():
    """relay/src/link.rs: a link is ended as misbehaving only for "something that no honest node sends". Three builders' pools are full.
    A stranger gives one a valid parent, and at once pushes that parent with a forged witness, and a child that is under the floor."""
    def links_made(is_forged):
        with Net(3) as builders:
            [it.start(settings="[pool]\nmax_vbytes = 400_000\n") for it in builders]
            victim, net = builders[0], builders[0].net
            fellows = lambda: {it["id"] for it in victim.reaches(0).getpeerinfo() if it["builder"] and it["purpose"] == "gossip"}
            wait(lambda: all(it.height() == 0 for it in builders), "the builders"), time.sleep(3)
            for k in range(6):
                victim.accept(junk := Tx([coin(k)], (10 + k) * 91_000, pad=90_000)), victim.abandonpackage(junk.txid)
            need(victim.getmempoolinfo()["mempoolminfee"] > 5e-5, "the floor did not rise")
            before, seen = fellows(), set()

            async def attack():
                parents, fetched = {}, asyncio.Event()

                def serve(link, message):
                    if message[:2] != b"\x01\x03":
                        return say_gone(link, message)
                    count, at = read_varint(message, 3)
                    link.send(deliver([[parents[message[at + 6 * n:at + 6 * n + 4]]] for n in range(count)])), fetched.set()

                link = await Link.open(target(victim), on_message=serve)
                for k in range(100, 160):
                    parent, twin = Tx([coin(k)], 20_000), Tx([coin(k)], 20_000, bad_signature=is_forged)
                    parents[prefix := bytes.fromhex(parent.txid)[::-1][:4]] = raw = bytes.fromhex(parent.hex)
                    fetched.clear()
                    link.send(announce([prefix + sha(sha(raw))[6:8] + bytes([magnitude(100_000), 40])]))
                    with suppress(TimeoutError):
                        await asyncio.wait_for(fetched.wait(), 1)
                    await asyncio.sleep(0.005 * (k % 5))
                    link.send(push(bytes.fromhex(twin.hex), bytes.fromhex(Tx([parent.out(0)], 300).hex)))
                    await asyncio.sleep(0.2)
                    seen.update(fellows())
                    link = await Link.open(target(victim), on_message=serve) if link.is_closed else link
                link.close()

            asyncio.run(attack())
            return len(seen - before)

    need((control := links_made(False)) == 0, f"control: with valid witnesses {control} links were made again")
    promise((count := links_made(True)) == 0, f"in 60 pushes by a stranger, the builder's links to its two fellows were ended and made again {count} times")


@case
def one_address_does_not_fill_a_contacts_message():
    """peers/book.rs: contacts are given out "one from each address group before a second from any". A relay has reached three honest
    nodes. One stranger then dials it 24 times from one address, each time naming another port, on which nothing listens."""
    def honest_contacts(calls):
        with Net(1, 3) as (*honest, relay):
            builder = honest[0].start().reaches(0)
            [it.start(addnode=[builder]).reaches(0) for it in honest[1:]]
            relay.start(bootstrap=honest, outbound=3, settings=NO_COURIER).reaches(0)
            wait(lambda: relay.links() == 3, "three links"), time.sleep(1.5)

            def call(source, port):
                connection = socket.create_connection(("127.0.0.1", relay.port), source_address=(source, 0))
                peer = Peer(relay.net, connection, Ed25519PrivateKey.generate(), True, None, None, port)
                wait(lambda: peer.contacts is not None, "the relay's contacts"), peer.close()
                return peer.contacts

            [call("127.0.9.9", 1_000 + n) for n in range(calls)]
            contacts = call("127.0.8.8", 0)
            return sum(bytes.fromhex(it.id) in contacts for it in honest)

    need(honest_contacts(2) == 3, "control: the honest nodes were not given out")
    promise(honest_contacts(24), "a newcomer is given 24 contacts at the stranger's address, and none of the three that the relay has reached")
