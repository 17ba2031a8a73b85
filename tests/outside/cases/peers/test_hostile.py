import asyncio
import itertools
import socket
import struct
import time
from contextlib import suppress

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import ChaCha20Poly1305

import ferro
import peer
from common import holds, needed, promised
from ferro import Tx, coin
from harness import public
from hostile import Lab, PROMISE_S, Seat, couriers, empty_block, gossip_peers, raw, set_up, wait
from peer import Link, listed, nonce, sha
from verdicts import case


class Script(Link):
    """A link under a chosen identity, dialled or answered. Nothing is said for it but pongs and empty pages."""

    def __init__(self, reader, writer, on_message):
        self.reader, self.writer, self.on_message, self.is_closed = reader, writer, on_message, False
        self.settled, self.ended, self.hello = asyncio.Event(), asyncio.Event(), None

    async def shake(self, identity, is_dialler):
        """Noise XX, from either end."""
        ephemeral, static = X25519PrivateKey.generate(), X25519PrivateKey.generate()
        proof = public(identity) + identity.sign(b"ferro static key:" + public(static))
        chain, key, n = b"Noise_XX_25519_ChaChaPoly_SHA256", None, 0
        h = sha(chain + b"ferro link 2")

        def note(data):
            nonlocal h
            h = sha(h + data)
            return data

        def mix(ours, theirs):
            nonlocal chain, key, n
            (chain, key), n = peer._hkdf(chain, ours.exchange(X25519PublicKey.from_public_bytes(theirs))), 0

        def crypt(data, seal):
            nonlocal n
            cipher, n = ChaCha20Poly1305(key), n + 1
            result = (cipher.encrypt if seal else cipher.decrypt)(nonce(n - 1), data, h)
            note(result if seal else data)
            return result

        def write(message):
            self.write(len(message).to_bytes(2, "big") + message)

        if is_dialler:
            write(note(public(ephemeral)) + note(b""))
            reply = await self._record()
            theirs = note(reply[:32])
            mix(ephemeral, theirs)
            mix(ephemeral, crypt(reply[32:80], False))
            crypt(reply[80:], False)
            message = crypt(public(static), True)
            mix(static, theirs)
            write(message + crypt(proof, True))
        else:
            opening = await self._record()
            theirs, _ = note(opening[:32]), note(opening[32:])
            message = note(public(ephemeral))
            mix(ephemeral, theirs)
            message += crypt(public(static), True)
            mix(static, theirs)
            write(message + crypt(proof, True))
            mix(ephemeral, crypt((await self._record())[:48], False))
        keys = peer._hkdf(chain, b"")
        self.seal, self.unseal = map(ChaCha20Poly1305, keys if is_dialler else keys[::-1])
        self.out_n = 0
        peer.spawn(self._listen())

    def _handle(self, message):
        if message[:2] == b"\x00\x00":
            self.hello = message
        super()._handle(message)

    @classmethod
    async def answer(cls, reader, writer, seat, on_message=None):
        """Returns once the dialler has greeted, or has gone."""
        link = cls(reader, writer, on_message)
        await link.shake(seat.key, False)
        await link.settled.wait()
        return link

    @property
    def is_courier(self):
        return bool(self.hello and self.hello[12])


def hello(network, courier=False, port=0):
    return b"\x00\x00" + struct.pack("<H", peer.WIRE_VERSION) + network + bytes([courier]) + struct.pack("<H", port) + b"\x01"


# A stranger gets honest nodes to ban each other.
def carry_twins(is_forged):
    """Returns the relay's honest gossip links before and after, and whether it then follows a block."""
    with Lab(builders=2) as lab:
        builders = lab.builders()
        others = [lab.start() for _ in range(3)]
        set_up(lambda: all(len(gossip_peers(node)) == 4 for node in others), "the relays to link")
        # It takes no calls from the others, like a wallet's node behind NAT. A small cap only makes its pool quick to fill.
        relay = lab.start(settings="[pool]\nmax_vbytes = 400000")
        honest = {node.seat.id for node in builders + others}
        links = lambda: len([it for it in gossip_peers(relay) if it["node_id"] in honest])
        set_up(lambda: relay.answers() and links() == 5, "the relay to link")
        for k in range(6):
            junk = Tx([coin(k)], (10 + k) * 91_000, pad=90_000)
            lab.offer(builders[0], junk)
            set_up(lambda: holds(relay, junk), "junk to reach the relay")
        set_up(lambda: ferro.sat(relay.getmempoolinfo()["mempoolminfee"]) > 5_000, "junk to raise the relay's floor")

        async def attack():
            parents, fetched = {}, asyncio.Event()

            def serve(link, message):
                if message[:2] == b"\x01\x03":
                    count, at = peer.read_varint(message, 3)
                    link.send(peer.deliver([[parents[message[at + 6 * k:at + 6 * k + 4]]] for k in range(count)]))
                    fetched.set()
                else:
                    peer.say_gone(link, message)

            link = None
            for k in range(100, 160):
                if not link or link.is_closed:
                    link = await Link.open(relay.target, on_message=serve)
                parent = Tx([coin(k)], 20_000)
                twin, child = Tx([coin(k)], 20_000, bad_signature=is_forged), Tx([parent.out(0)], 300)
                prefix = bytes.fromhex(parent.txid)[::-1][:4]
                parents[prefix] = raw(parent)
                fetched.clear()
                link.send(peer.announce([prefix + sha(sha(raw(parent)))[6:8] + bytes([peer.magnitude(100_000), 40])]))
                await peer.within(1, fetched.wait())
                await asyncio.sleep(0.025)
                # The relay has the parent, and has yet to announce it. The child is under its floor.
                link.send(peer.push(raw(twin), raw(child)))
                await asyncio.sleep(0.2)
            link.close()

        before = links()
        lab.run(attack())
        wait(lambda: links() == before, 10)
        after = links()
        empty_block(builders[0])
        follows = wait(lambda: relay.getblockcount() == 1, 5) is not None
        if not is_forged:
            needed(any(holds(builders[0], Tx([Tx([coin(k)], 20_000).out(0)], 300)) for k in range(100, 160)),
                   "the relay carried no package on")
        return before, after, follows


@case
def forged_twin_gets_an_honest_relay_banned():
    """security.md, "A peer": a stranger can only "waste a bounded amount of work", and promise 3 rests on honest links.
    relay/src/link.rs: a link is ended as misbehaving only for "something that no honest node sends"."""
    before, after, follows = carry_twins(is_forged=False)
    needed(after == before and follows, f"with valid witnesses the relay went from {before} links to {after}")
    before, after, follows = carry_twins(is_forged=True)
    promised(after == before and follows, f"a stranger's pushes left the relay {after} of its {before} honest links, and they did "
             f"not come back in 10 s; it {'still follows' if follows else 'no longer follows'} the chain")


# One host takes every outbound slot.
@case
def one_outbound_peer_takes_all_eight_slots():
    """journal/discovery.md and peers/book.rs: an address group gets one share of the slots. Promise 3 needs one honest outbound peer."""
    hosts = (f"127.0.1.{k}" for k in itertools.count(1))
    with Lab(builders=2, hosts=hosts) as lab:
        lab.builders()
        relays = [lab.start() for _ in range(22)]
        set_up(lambda: all(node.answers() for node in relays), "the relays")
        victim = lab.start()
        outbound = lambda: [it for it in gossip_peers(victim) if not it["inbound"]]
        set_up(lambda: len(outbound()) == 8, "eight outbound peers", 30)
        seats = [Seat("127.0.9.9") for _ in range(24)]
        ids = {seat.id for seat in seats}
        taken = lambda: len([it for it in outbound() if it["node_id"] in ids])
        contacts = b"\x00\x05" + listed([public(it.key) + b"\x04" + socket.inet_aton(it.host) + struct.pack("<H", it.port) for it in seats])
        up, lost, state = {}, set(), {"open": set(seats), "gate": None}

        def answerer(seat):
            async def on_call(reader, writer):
                if state["gate"] and seat in lost:
                    await state["gate"].wait()
                elif seat not in state["open"] and seat in lost:
                    return writer.transport.abort()
                link = await Script.answer(reader, writer, seat, lambda link, it: it[:2] == b"\x00\x04" and link.send(contacts))
                link.send(contacts, hello(lab.network, port=seat.port), b"\x01\x00" + bytes(8))
                up[seat] = link
            return on_call

        for seat in seats:
            lab.listen(seat, answerer(seat))

        async def call(seat):
            """Anyone who dials a node is put in its address book."""
            link = Script(*await asyncio.open_connection(victim.seat.host, victim.seat.port, local_addr=(seat.host, 0)), None)
            await link.shake(seat.key, True)
            link.send(hello(lab.network, port=seat.port))
            await link.settled.wait()
            link.close()

        [lab.run(call(seat)) for seat in seats]
        # Ordinary churn, until the host has one slot by luck.
        for _ in range(200):
            if taken():
                break
            victim.disconnectnode("", outbound()[-1]["id"])
            wait(lambda: len(outbound()) == 8, 5)
        needed(taken() == 1, f"churn gave the host {taken()} slots")
        time.sleep(8)
        needed(taken() == 1 and len(outbound()) == 8, "a host that keeps its link did not keep exactly one slot")

        async def hang_up():
            """With no Goodbye, so the victim redials each. Those dials are refused for now, so it also dials others."""
            await asyncio.sleep(0.03)
            for seat, link in list(up.items()):
                if not link.is_closed:
                    lost.add(seat)
                link.close()
            up.clear()

        async def attack():
            end = time.monotonic() + 80
            while len(lost) < 8 and time.monotonic() < end:
                state["open"] = set()
                for _ in range(4):
                    await hang_up()
                    await asyncio.sleep(0.05)
                # One that comes back takes the slot of the newest honest peer. When it hangs up again, that slot is drawn afresh.
                state["open"] = set(lost)
                for _ in range(60):
                    await asyncio.sleep(0.02)
                    if up:
                        break
            state["open"] = set()
            await hang_up()
            state["gate"] = asyncio.Event()
            await asyncio.sleep(1.3)
            state["gate"].set()

        start = time.monotonic()
        lab.run(attack())
        took = time.monotonic() - start
        time.sleep(5)
        held, total = taken(), len(outbound())
        victim.kill()
        victim.start()
        time.sleep(4)
        promised(held <= 4, f"one address went from 1 to {held} of {total} outbound slots in {took:.0f} s, "
                 f"and has {taken()} after the victim's restart")


# One builder's lie.
def ladder_after_two_missed_blocks(next_block_sat_per_vbyte):
    with Lab(builders=5) as lab:
        async def on_call(reader, writer):
            key, asks = lab.builder_seats[4].key, []

            def hold(link, message):
                if message[:2] == peer.ASK:
                    asks.append(message)
                    link.send(peer.heartbeat(key, message, next_block_sat_per_vbyte, True))
                elif message[:2] == b"\x03\x00":
                    link.send(b"\x03\x02" + message[2:peer.read_varint(message, 6)[1]] + b"\x00")
                elif message[:2] == b"\x03\x09":
                    link.send(peer.checked(0xFFFF))
            link = await Script.answer(reader, writer, lab.builder_seats[4], hold)
            if link.is_courier:
                link.send(hello(lab.network, courier=True), peer.checked())
                while not link.is_closed:
                    asks and link.send(peer.heartbeat(key, asks[-1], next_block_sat_per_vbyte, False))
                    await asyncio.sleep(0.05)
            link.close()

        lab.listen(lab.builder_seats[4], on_call)
        builders = lab.builders(4)
        wallet = lab.start()
        set_up(lambda: wallet.answers() and len(couriers(wallet)) == 5, "the wallet's node")
        time.sleep(1)
        parent = Tx([coin(0)], 0, outputs=2, version=3, anchor=True)
        rungs = [Tx([parent.anchor, coin(1)], 1_000 * 2 ** k, version=3) for k in range(12)]
        shown = lambda: [rung.txid in wallet.getpackagestatus(parent.txid)["txids"] for rung in rungs].index(True)
        wallet.submitladder([parent.hex], [rung.hex for rung in rungs], 1_000)
        time.sleep(1.5)
        needed(shown() == 0, f"while all five report, the ladder is on rung {shown()}")
        wallet.kill()
        empty_block(builders[0]), empty_block(builders[0])
        set_up(lambda: all(node.getblockcount() == 2 for node in builders), "two blocks to spread")
        wallet.start()
        set_up(lambda: wallet.getblockcount() == 2 and len(couriers(wallet)) == 5, "the wallet's node to catch up")
        time.sleep(4)
        return shown(), rungs[shown()].fee, ferro.sat(wallet.estimatesmartfee(1)["feerate"]) // 1000


@case
def one_builder_of_five_sets_the_going_price():
    """spec.md §4: "The going price is the lower median of the reports", and ladders and estimates go by the builders, "never by one".
    Two blocks that pass a ladder over cost two rungs. The four honest builders ask 1 sat/vB throughout."""
    rung, fair_fee, estimate = ladder_after_two_missed_blocks(1)
    needed(rung == 2 and estimate <= 2, f"with no liar the ladder is on rung {rung}, and the estimate is {estimate} sat/vB")
    rung, fee, estimate = ladder_after_two_missed_blocks(50_000)
    promised(rung == 2 and estimate <= 2, f"after a restart over two blocks, one liar took the ladder to rung {rung} of 11 "
             f"({fee} sat, not {fair_fee}), and estimatesmartfee says {estimate} sat/vB")


def block_time_under_flood(as_builder):
    """How long a builder takes to get a block of 9 MB, while 600 courier links send it empty segments."""
    with Lab(builders=3) as lab:
        maker, victim = lab.builders(2)
        txs = [Tx([coin(k)], 100_000, pad=90_000).hex for k in range(100)]

        async def open_links():
            links = []
            for _ in range(600):
                link = Script(*await asyncio.open_connection("127.0.0.1", victim.seat.port), None)
                link.writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 16)
                await link.shake(lab.builder_seats[2].key if as_builder else Ed25519PrivateKey.generate(), True)
                link.send(hello(lab.network, courier=True))
                links.append(link)
            return links

        async def flood(links):
            end = time.monotonic() + 45
            while time.monotonic() < end:
                for link in links:
                    if not link.is_closed and not link.writer.transport.get_write_buffer_size():
                        link.write(link.record(bytes(60_000)))
                await asyncio.sleep(0.005)

        lab.spawn(flood(lab.run(open_links())))
        time.sleep(3)
        maker.generateblock(ferro.FAUCET_ADDRESS, txs)
        return wait(lambda: victim.getblockcount() == 1, 30)


@case
def listed_builder_starves_another_builders_links():
    """security.md, "Floods": "nothing is shared out by link". One builder's key must not stall another builder's gossip and blocks."""
    calm = block_time_under_flood(as_builder=False)
    needed(calm is not None and calm < 3, f"under the same flood by strangers, the block took {calm} s")
    took = block_time_under_flood(as_builder=True)
    promised(took is not None and took < 5, f"a block took {f'{took:.0f}' if took else 'over 30'} s, against {calm:.1f} s under the same flood by strangers")


@case
def imported_forgery_gets_the_courier_banned():
    """Promise 3. One record that `importpackage` takes must not keep every other wallet's package from the builders."""
    with Lab(builders=2) as lab:
        builders = lab.builders()
        wallet, source = lab.island(), lab.island()
        for k, is_forged in enumerate((False, True)):
            tx, rescue = Tx([coin(2 * k)], 5_000), Tx([coin(2 * k + 1)], 20_000)
            source.setnetworkactive(False)
            source.accept(tx)
            record = source.listpackages({"txid": tx.txid})["packages"][0]["record"]
            needed(tx.hex in record, "a record no longer shows its transaction in hex")
            forged = record.replace(tx.hex, Tx([coin(2 * k)], 5_000, bad_signature=is_forged).hex)
            with suppress(ferro.RpcError):
                wallet.importpackage({"record": forged})
            time.sleep(2)
            wallet.accept(rescue)
            took = wait(lambda: all(holds(node, rescue) for node in builders), 2 * PROMISE_S)
            (promised if is_forged else needed)(took is not None and took < PROMISE_S,
                                                "20 s after a later, valid `submitpackage`, no builder has it: they have banned the node")


@case
def junk_through_a_node_does_not_make_its_rescue_junk():
    """The carrier's floor keeps the rescue out of its pool, so gossip cannot help."""
    with Lab(1) as lab:
        [builder] = lab.builders(settings="[peers]\noutbound = 0")
        only = '[peers]\noutbound = 0\naddnode = ["{}"]'.format
        carrier = lab.start(settings="[pool]\nmin_relay_sat_per_vbyte = 100\n" + only(builder.seat.contact))
        node = lab.start(settings="[courier]\nenabled = false\n" + only(carrier.seat.contact))
        set_up(lambda: node.answers() and couriers(carrier), "the nodes")
        coins = map(coin, itertools.count())

        def close():
            parent = Tx([next(coins)], 0, outputs=250, version=3, anchor=True)
            return parent, Tx([parent.anchor, next(coins)], 20 * (parent.vsize + 152), version=3)

        def arrives(package):
            node.accept(*package)
            return wait(lambda: holds(builder, package[1]), PROMISE_S) is not None

        async def flood(target, per_second, per_link):
            while True:
                link = await Link.open(target)
                for _ in range(per_link // 10):
                    link.send(*(peer.carry(raw(Tx([next(coins)], 0))) for _ in range(10)))
                    await asyncio.sleep(10 / per_second)
                link.close()

        control, rescue = close(), close()
        needed(arrives(control), "the control")
        lab.spawn(flood(node.target, 100, 100))
        lab.spawn(flood(carrier.target, 1_000, 1_000_000))
        time.sleep(12)
        promised(arrives(rescue), f"the builder lacks the rescue after {PROMISE_S} s")
