"""The feed, delivery and receipts, between real and scripted nodes."""
import itertools
import os
import struct
import threading
import time
from contextlib import suppress

from ends import COURIER, GOSSIP, Door, End
from ferro import P2WPKH, Coin, RpcError, Tx, coin
from harness import NO_COURIER, Net, Node, Route, happens, need, promise, read_varint, spawn, wait
from peer import listed, parcel
from suspension import start_suspendable, stop_for
from validity import Raw, p2sh
from verdicts import case, reporting_case


def pool_size(node: Node) -> int:
    with suppress(OSError, RpcError):
        return node.getmempoolinfo()["size"]
    return 0


def fill(node: Node, payments: list[Tx]) -> None:
    for at in range(0, len(payments), 2_000):
        node.batch([("sendrawtransaction", tx.hex) for tx in payments[at:at + 2_000]])
    need(pool_size(node) == len(payments), "the payments were not pooled")


@case
def a_relay_gets_what_its_upstream_finds_by_pool_sync() -> None:
    """A builder holds one minute of peak traffic. Two relays start, one behind the other. The control has the feed off."""
    payments = [Tx([coin(k)], 200 + k % 3_000) for k in range(180_000)]
    with Net(builders=1, relays=2) as (builder, edge, inner):
        builder.start().reaches(0).mine()
        fill(builder, payments)
        time.sleep(7)  # the audits are over
        for is_trigger in False, True:
            edge.start(addnode=[Route(builder, delay=0.04)])
            inner.start(addnode=[edge], settings="" if is_trigger else "[gossip]\nfeed = false\n")
            wait(lambda: pool_size(edge) == len(payments), "the first relay to refill", 60)
            if not is_trigger:
                need(happens(lambda: pool_size(inner) == len(payments), 10), "the control's second relay did not refill")
                edge.kill(), inner.kill()
        happens(lambda: pool_size(inner) == len(payments), 30)
        size, child = pool_size(inner), Tx([payments[0].out(0)], 50_000)
        said = inner.submitpackage([child.hex])["package_msg"]
        promise(size == len(payments), f"30 s after its only peer had all {len(payments)}, the relay had {size}, and said of a child of one: {said}")


def holding(node: Node, tx: Tx) -> int:
    return node.getpackagestatus(tx.txid)["builders"]["holding"]


@reporting_case
def receipts_come_again_after_a_builder_was_suspended(is_trigger: bool) -> str | None:
    """The control stops the builder for as long, but its monotonic clock runs on."""
    with Net(builders=3, relays=2) as (*builders, carrier, wallet):
        start_suspendable(builders[0]), builders[1].start(), builders[2].start()
        [builder.reaches(0) for builder in builders], builders[0].mine()
        carrier.start(addnode=builders[-1:]).reaches(1), wallet.start(addnode=[carrier]).reaches(1)
        time.sleep(4)
        stop_for(builders[0], 8, is_trigger)
        time.sleep(15)
        wallet.sendrawtransaction((payment := Tx([coin(0)], 1_000)).hex)
        wait(lambda: all(builder.holds(payment) for builder in builders), "the payment to arrive")
        time.sleep(20)
        if not happens(lambda: holding(wallet, payment) == 3, 20, 0.5):
            return f"55 s after a suspension of 8 s, all 3 builders hold a payment, and its status says {holding(wallet, payment)}"
    return None


class Questioner:
    """A stranger with six links to a builder. It asks about a made-up txid, within the allowance for waste, and pays nothing."""

    def __init__(self, builder: Node, refusals: int):
        self.beat, self.lead_s, self.is_over = None, 0.0, threading.Event()
        self.ends = [End.dial(builder, COURIER, self.hear) for _ in range(6)]
        self.ends[0].send(b"\x04\x00" + bytes(16) + b"\xff" * 16)
        question = bytes(4) + b"\x01\x01" + os.urandom(8) + b"\x64"
        orphan = bytes.fromhex(Tx([Coin("11" * 32, 0, 10**6, P2WPKH)], 1_000).hex)
        self.burst = [self.request(b"\x00" + bytes(4) + b"\x01" + listed([orphan]))] * refusals + [self.request(b"\x01" + listed([question] * 256))] * 45
        self.prod = self.request(b"\x01" + listed([question]), is_urgent=True)
        spawn(self.ask)

    @staticmethod
    def request(body: bytes, is_urgent: bool = False) -> bytes:
        return b"\x06\x00\x00" + b"stranger" + (1).to_bytes(16, "little") + bytes([is_urgent, 0, 0, 0, 255]) + body

    def hear(self, _: End, message: bytes) -> None:
        if message[:2] in (b"\x04\x01", b"\x04\x02"):
            self.beat = read_varint(message, 4)[0], time.monotonic()
        elif message[:2] == b"\x06\x01" and self.beat:
            self.lead_s = (struct.unpack("<Q", message[5:13])[0] - self.beat[0]) / 1000 - (time.monotonic() - self.beat[1])

    def ask(self) -> None:
        for turn in range(3_000):
            self.ends[turn % 6].send(*self.burst)
            if self.is_over.wait(0.04):
                break
            self.ends[turn % 6].send(self.prod)
        [end.close() for end in self.ends]


def rescue(number: int, fee: int = 3_000) -> tuple[Tx, Tx]:
    parent = Tx([coin(number)], 0, version=3, anchor=True)
    return parent, Tx([parent.anchor, coin(number + 1)], fee, version=3)


@reporting_case
def a_stranger_cannot_void_a_builders_receipts(is_trigger: bool) -> str | None:
    """The stranger has left before the package is sent. In the control it asks as much, and sends no orphans."""
    with Net(builders=1, relays=2) as (builder, carrier, wallet):
        builder.start().reaches(0).mine()
        carrier.start(addnode=[builder]).reaches(1), wallet.start(addnode=[carrier], settings=NO_COURIER).reaches(1)
        stranger = Questioner(builder, 100 if is_trigger else 0)
        time.sleep(25)
        stranger.is_over.set()
        time.sleep(1)
        wallet.accept(*(package := rescue(0)))
        wait(lambda: builder.holds(package[1]), "the package to arrive")
        if not happens(lambda: holding(wallet, package[1]) == 1, 15):
            return f"the builder holds the package, and has given no receipt in 15 s. Its answers were stamped {stranger.lead_s:.0f} s ahead"
    return None


@reporting_case
def a_carrier_cannot_pass_an_old_receipt_off_as_new(is_trigger: bool) -> str | None:
    """One of a wallet's two carriers keeps a builder's receipt back, and hands it over long after the package was displaced."""
    with Net(builders=1, relays=2) as (builder, honest, wallet):
        builder.start().reaches(0).mine()
        kept: list[bytes] = []
        onward = End.dial(builder, COURIER, lambda _, message: message[:2] == b"\x06\x01" and kept.append(message))

        def carry(end: End, message: bytes) -> None:
            if message[:2] == b"\x06\x00" and not kept:
                onward.send(message)
            elif message[:2] == b"\x01\x07":
                end.send(b"\x01\x08\x01\x00")
        hostile = Door(builder.net, carry)
        honest.start(addnode=[builder]).reaches(1), wallet.start(addnode=[honest, hostile], settings=NO_COURIER).reaches(1)
        stranger = Questioner(builder, 100 if is_trigger else 0)
        time.sleep(20)
        wallet.accept(*(package := rescue(0)))
        wait(lambda: kept and builder.holds(package[1]), "a receipt")
        signed_at, lead_s = time.monotonic(), stranger.lead_s
        builder.accept(Tx([coin(0)], 100_000))
        need(not builder.holds(package[1]), "the rival did not displace the package")
        time.sleep(max(lead_s, 20))
        need(holding(wallet, package[1]) == 0, "the package counted as held before the old receipt came")
        hostile.live()[0].send(kept[0])
        is_fooled = happens(lambda: holding(wallet, package[1]) == 1, 3)
        stranger.is_over.set()
        if is_fooled and not builder.holds(package[1]):
            return f"{time.monotonic() - signed_at:.0f} s after the only builder dropped the package, its status says that one holds it"
    return None


@reporting_case
def a_builders_own_package_goes_to_the_others_past_a_local_pin(is_trigger: bool) -> str | None:
    """The wallet uses a builder. A stranger leaves a pin there, and nowhere else. The control has nine builders, and not ten."""
    with Net(builders=10 if is_trigger else 9) as (home, *others):
        [builder.start() for builder in (home, *others)], [builder.reaches(0) for builder in (home, *others)]
        home.mine(), [builder.reaches(1) for builder in others]
        ends = [End.dial(builder, COURIER, lambda *_: None) for builder in (home, *others)]

        def split(at_home: Tx, elsewhere: Tx) -> None:
            """Both spend coin 9 and pay the same, so neither replaces the other."""
            for end, tx in zip(ends, [at_home] + [elsewhere] * len(others), strict=False):
                end.send(parcel(tx.fee, [bytes.fromhex(tx.hex)]))
            wait(lambda: home.holds(at_home) and all(builder.holds(elsewhere) for builder in others), "the split", 5)
        split(Tx([coin(9)], 50_000), Tx([coin(0), coin(9)], 50_000))
        home.accept(*(package := rescue(0)))
        time.sleep(15)
        split(Tx([coin(0), coin(9)], 100_000), Tx([coin(9)], 100_000))
        if happens(lambda: all(builder.holds(package[1]) for builder in others), 40, 0.2):
            return None
        allowing = sum(all(it["allowed"] for it in builder.testmempoolaccept([tx.hex for tx in package])) for builder in others)
        held, status = sum(builder.holds(package[1]) for builder in others), home.getpackagestatus(package[1].txid)
        return (f"for 40 s {allowing} of the {len(others)} other builders would have taken the saved package, and {held} got it. "
                f"Its status is {status['state']}, with {len(status['builders']['refusing'])} refusals")


def leave_parcel(node: Node, *txs: Tx | Raw) -> None:
    """A stranger asks a relay to carry a parcel to none of the builders."""
    end = End.dial(node, GOSSIP, lambda end, message: message[:2] == b"\x01\x07" and end.send(b"\x01\x08\x01\x00"))
    end.send(b"\x06\x00\x00" + os.urandom(8) + bytes(16) + bytes([1, 0, 0, 0, 255, 0]) + parcel(1, [bytes.fromhex(tx.hex) for tx in txs])[2:])
    wait(lambda: node.holds(txs[-1]), "the relay to pool the parcel", 5)
    end.close()


@reporting_case
def a_pin_at_a_wallets_node_must_risk_its_fee(is_trigger: bool) -> str | None:
    """A channel's partner pins its own commitment with a fee of half a coin. In the control, one of the child's signature scripts is OP_0
    and not OP_1, so the pin reaches the builder and is paid for."""
    with Net(builders=1, relays=1) as (builder, wallet):
        builder.start().reaches(0).block(funding := Raw([coin(5)], [(99_000_000, p2sh(b""))]))
        wallet.start(addnode=[builder]).reaches(1)
        theirs = Tx([coin(0)], 0, outputs=2, version=3, anchor=True)
        pin = Raw([theirs.anchor, funding.out(0)], [(49_000_000, P2WPKH)], version=3, script_sigs={1: b"\x51" if is_trigger else b"\x00"})
        leave_parcel(wallet, theirs, pin)
        time.sleep(12)
        for height in 2, 3, 4, 5:
            builder.mine(), wallet.reaches(height), time.sleep(2)
        if builder.gettxout(pin.txid, 0, False):
            return None
        ours = rescue(0, 100_000)
        need(all(it["allowed"] for it in builder.testmempoolaccept([tx.hex for tx in ours])), "the builder would not take the rescue")
        refusal = wallet.submitpackage([tx.hex for tx in ours]).get("refusal")
        return refusal and ("after 4 empty blocks, the builder has never held the pin, "
                            f"and the wallet is told: {refusal['reason']}, {refusal['shortfall_sat']} sat short")


@reporting_case
def a_strangers_child_does_not_stop_a_payments_gossip(is_trigger: bool) -> str | None:
    """The source has only gossip. A stranger leaves the payment at the relay between it and the builder, with a child that ends a signature
    script in OP_1. The control has OP_0."""
    with Net(builders=1, relays=2) as (builder, between, source):
        builder.start().reaches(0).block(funding := Raw([coin(5)], [(99_000_000, p2sh(b""))]))
        between.start(addnode=[builder]).reaches(1)
        source.start(addnode=[between], settings=NO_COURIER + "[gossip]\nexpress = false\n").reaches(1)
        payment = Tx([coin(0)], 2_000, anchor=True)
        child = Raw([payment.anchor, funding.out(0)], [(98_000_000, P2WPKH)], script_sigs={1: b"\x51" if is_trigger else b"\x00"})
        leave_parcel(between, payment, child)
        source.accept(payment)
        return None if happens(lambda: builder.holds(payment), 40) else "after 40 s, the builder lacks a payment that pays 17 sat/vB and has no conflict"


@reporting_case
def a_follower_gets_its_upstreams_own_package_across_a_change_of_feed(is_trigger: bool) -> str | None:
    """A wallet's node loses its upstream just after it has sent a package, and follows its other peer. In the control it loses it before."""
    with Net(builders=1, relays=4) as (builder, first, second, wallet, follower):
        builder.start().reaches(0).mine()
        first.start(addnode=[builder]).reaches(1), second.start(addnode=[builder]).reaches(1)
        wallet.start(addnode=[first]).reaches(1), follower.start(addnode=[wallet]).reaches(1)
        time.sleep(4)
        wallet.addnode(f"{second.id}@127.0.0.1:{second.port}", "add")
        time.sleep(14)  # the pages that were planned before the feeds began are over
        first.pause() if is_trigger else (first.kill(), time.sleep(1))
        wallet.accept(*(package := rescue(0)))
        wait(lambda: builder.holds(package[1]) and second.holds(package[1]), "the package to spread", 1)
        first.kill()
        return None if happens(lambda: follower.holds(package[1]), 20) else "for 20 s a relay lacks a package that the builder and its only peer hold"


@reporting_case
def a_relay_leaves_an_upstream_that_withholds_everything(is_trigger: bool) -> str | None:
    """The upstream passes on a builder's stamps, and no package. With the trigger, one stamp in ten claims a high floor."""
    with Net(builders=1, relays=2) as (builder, honest, relay):
        builder.start().reaches(0)
        followers: list[End] = []
        stamps, is_over = itertools.count(), threading.Event()

        def serve(end: End, message: bytes) -> None:
            if message[:2] == b"\x01\x00":
                end.send(b"\x01\x11\x00\x01")
            elif message[:2] == b"\x01\x07":
                end.send(b"\x01\x08\x01\x00")
            elif message[:2] == b"\x01\x12":
                followers[:] = [end] * message[2]

        def pass_stamp(end: End, message: bytes) -> None:
            if message[:2] == b"\x01\x07":
                end.send(b"\x01\x08\x01\x00")
            elif message[:2] == b"\x01\x14" and len(message) > 80 and message[-78] == 1:
                floor = 200 if is_trigger and next(stamps) % 10 == 0 else message[-3]
                [follower.send(b"\x01\x14\x00" + message[-78:-3] + bytes([floor, 0, 1]) + b"liar") for follower in followers]
        End.dial(builder, GOSSIP, pass_stamp).send(b"\x01\x12\x01")
        honest.start(addnode=[builder]).reaches(0), relay.start(addnode=[Door(builder.net, serve)]).reaches(0)
        wait(lambda: followers, "the relay to follow")
        relay.addnode(f"{honest.id}@127.0.0.1:{honest.port}", "add")

        def pay() -> None:
            for number in range(1_500):
                if is_over.wait(0.05):
                    break
                builder.sendrawtransaction(Tx([coin(number)], 1_000).hex)
        payer = spawn(pay)
        time.sleep(50)
        lags_s = [(pool_size(builder) - pool_size(relay)) / 20 for _ in range(50) if not time.sleep(0.2)]
        is_over.set(), payer.join()
        return followers and f"after 60 s it still follows an upstream that has sent no package, and its pool trails by up to {max(lags_s):.1f} s" or None


@reporting_case
def a_relay_sees_a_spend_that_the_builders_hold(is_trigger: bool) -> str | None:
    """A stranger gives the builder a parcel whose second input has the signature script OP_1. The control has OP_0."""
    with Net(builders=1, relays=1) as (builder, relay):
        builder.start().reaches(0).block(funding := Raw([coin(5)], [(99_000_000, p2sh(b""))]))
        relay.start(addnode=[builder]).reaches(1)
        spend = Raw([coin(0), funding.out(0)], [(198_990_000, P2WPKH)], script_sigs={1: b"\x51" if is_trigger else b"\x00"})
        End.dial(builder, COURIER, lambda *_: None).send(parcel(50, [bytes.fromhex(spend.hex)]))
        wait(lambda: builder.holds(spend), "the builder to pool the parcel", 5)
        if happens(lambda: relay.holds(spend), 30):
            return None
        is_unspent = bool(relay.gettxout(coin(0).txid, 0, True))
        builder.mine(), relay.reaches(2)
        need(builder.gettxout(spend.txid, 0, False), "the spend was not mined")
        return f"for 30 s the relay lacked a spend that the builder held, and then mined. It called the coin unspent: {is_unspent}"
