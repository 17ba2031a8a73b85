"""The Electrum server keeps its subscribers, and answers them truly."""
import shutil
import signal
import socket
import ssl
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from clients import Pay, Wallet, outcome, script
from ferro import P2A, P2WPKH, RpcError, Tx, coin
from harness import Net, Node, Route, happens, need, spawn, wait
from lightningd import fill
from listeners import ALICE, Balancer, Configured, Follower, TwoPorts, bumping, certify, linked, send_all, with_account
from verdicts import reporting_case


@reporting_case
def private_health_fails_while_its_account_can_save_nothing(is_trigger: bool) -> str | None:
    """In the control it is the node's own quota that fills."""
    net = Net(1, 1)
    with net as (builder, relay):
        builder.start().reaches(0)
        builder.mine()
        quota = "quota_bytes = 1_048_576\n"
        with_account(relay, builder, *((quota, "") if is_trigger else ("", "[saved]\n" + quota)))
        server = TwoPorts(net, relay, ALICE)
        with server.private.connect() as wallet:
            for pad, first in (20_000, 100), (0, 1_000):
                all(isinstance(outcome(wallet.broadcast, Tx([coin(first + n)], 5 * (pad + 110), pad=pad)), str) for n in range(900))
            time.sleep(2)
            said = outcome(wallet.broadcast, Tx([coin(5)], 50_000))
        need(isinstance(said, RpcError) and said.data["reason"] == "storage-failed", f"the quota is not full: {said}")
        code, _ = server.health("?private")
        if code == 503:
            return None
        return f"/health?private is {code} and `ferro status` exits {server.status().returncode}, while a broadcast at 450 sat/vB is `storage-failed`"


@reporting_case
def electrum_dry_run_does_not_refuse_a_parent_for_its_childs_fault(is_trigger: bool) -> str | None:
    """Version 1.7 leaves `allowed` out for a transaction that another's failure kept from being judged."""
    net = Net(1, 1)
    with net as (builder, relay):
        linked(builder, relay)
        parent = Tx([coin(1)], 5_000)
        child = Tx([parent.out(0)], 5_000, bad_signature=is_trigger)
        with TwoPorts(net, relay).public.connect() as wallet:
            verdict, _ = wallet.call("blockchain.transaction.testmempoolaccept", [parent.hex, child.hex])
            need(wallet.broadcast(parent) == parent.txid, "the parent is not accepted")
        return None if verdict.get("allowed", True) else f"a sound parent gets allowed false, with the reason `{verdict['reason']}`"


@reporting_case
def strangers_do_not_push_out_a_private_handshake(is_trigger: bool) -> str | None:
    """The wallet is 0.1 s away. Strangers keep the public listener full, with one connection for each address."""
    net = Net(1, 1)
    with net as (builder, relay):
        linked(builder, relay)
        certify(net.dir)
        tls = f'tls = {{ certificate = "{net.dir}/server.pem", key = "{net.dir}/server.key", client_ca = "{net.dir}/ca.pem" }}\n'
        server = TwoPorts(net, relay, private=tls + "[limits]\nconnections = 200\n")
        context = ssl.create_default_context(cafile=net.dir / "ca.pem")
        context.load_cert_chain(net.dir / "client.pem", net.dir / "client.key")

        def strangers() -> None:
            held = []
            for n in range(800):
                with suppress(OSError):
                    held.append(socket.create_connection(("127.0.0.1", server.public.port), 5, (f"127.1.{n // 250}.{n % 250 + 1}", 0)))
                time.sleep(0.02 * (n > 200))

        def is_served() -> bool:
            with suppress(OSError), socket.create_connection(("127.0.0.1", server.private.port), 5, ("127.2.0.1", 0)) as plain:
                time.sleep(0.1)
                with context.wrap_socket(plain, server_hostname="127.0.0.1") as wallet:
                    wallet.sendall(b'{"jsonrpc": "2.0", "id": 1, "method": "server.ping"}\n')
                    return b"result" in wallet.recv(100)
            return False
        if is_trigger:
            spawn(strangers)
        time.sleep(2)
        served = sum(is_served() for _ in range(30))
        return None if served == 30 else f"a wallet with a certificate got in {served} times of 30, while strangers made 50 connections a second"


@reporting_case
def partners_bumps_do_not_disconnect_an_outputs_subscriber(is_trigger: bool) -> str | None:
    """The partner has paid the output's script 2,000 times, and replaces its own spend 250 times a second at the public port.
    In the control the wallet follows the script."""
    net = Net(1, 1)
    with net as (builder, relay):
        linked(builder, relay)
        funder = Pay([coin(1)], 500, [script(5)])
        builder.block(funder, *[Pay([coin(100 + n)], 500, [script(5)]) for n in range(2_000)])
        server, closes = TwoPorts(net, relay.reaches(2)), 0
        call = ["blockchain.outpoint.subscribe", funder.txid, 0] if is_trigger else ["blockchain.scriptpubkey.subscribe"]

        def bump() -> None:
            partners = [server.public.connect() for _ in range(30)]
            for n in range(1, 3_001):
                partner = partners[n % 30]
                partner.send(partner.request("blockchain.transaction.broadcast", Pay([funder.out(0)], 200 * n, [P2WPKH]).hex))
                time.sleep(0.004)
        bumps = spawn(bump)
        while bumps.is_alive():
            with server.private.connect() as wallet:
                outcome(wallet.call, *call, script(5).hex())
                wait(lambda wallet=wallet: wallet.is_closed or not bumps.is_alive(), "the bumps to end", 120)
                closes += wallet.is_closed
        need(server.health("?private")[0] == 200, "the index is behind")
        return f"the server closed a private wallet's connection {closes} times during 3,000 bumps" if closes else None


@reporting_case
def electrum_estimate_is_minus_one_while_the_node_has_none(is_trigger: bool) -> str | None:
    """The builder and the relay restart, and the builder reads its pool back over a slow link."""
    net = Net(1, 2, block_vbytes=3_000_000)
    with net as (builder, holder, relay):
        way = Route(holder.start(published=[]))
        builder.start(addnode=[way]).is_declared_ready().mine(3)
        relay.start(addnode=[builder]).reaches(3), holder.reaches(3)
        fill([builder, holder], 0, 40_000)
        server, way.delay = TwoPorts(net, relay), 2.2 * is_trigger
        builder.kill(), relay.kill(), builder.again(), relay.again().reaches(3, 60)
        with server.public.connect("1.4") as wallet:
            began, said = time.monotonic(), outcome(wallet.call, "blockchain.estimatefee", 2)
        return f"after {time.monotonic() - began:.0f} s it is error {said.code}" if isinstance(said, RpcError) else None


@reporting_case
def old_anchors_do_not_hold_back_the_news_of_a_cheat(is_trigger: bool) -> str | None:
    """A wallet returns, and follows its funding output and four anchors that were swept while it was away.

    The trigger is that 100,000 other transactions had an anchor meanwhile. The control has as many without one.
    """
    net = Net(1)
    with net as (node,):
        node.start().reaches(0)
        server = Configured(net, node).start()
        funding = Pay([coin(1)], 500, [script(1)])
        closes = [Pay([coin(10 + n)], 500, [script(10 + n)], extra=[(240, P2A)]) for n in range(4)]
        node.block(funding, *closes)
        for first in range(1_000, 101_000, 20_000):
            node.block(*[Pay([coin(first + n)], 200, [P2WPKH], extra=[(240, P2A)] * is_trigger) for n in range(20_000)])
        node.block(Pay([coin(2), *(it.out(1) for it in closes)], 2_000, [P2WPKH]))
        server.reaches(7, 60)
        with Follower(server) as wallet:
            wallet.follow(funding.out(0))
            wallet.send([wallet.request("blockchain.outpoint.subscribe", it.txid, 1, P2A.hex()) for it in closes])
            time.sleep(0.5)
            began = time.monotonic()
            node.sendrawtransaction(Pay([funding.out(0)], 500, [script(2)]).hex)
            wait(lambda: "spender_txhash" in wallet.fate(funding.out(0)), "the news of the cheat", 180)
            took, health = time.monotonic() - began, server.health()
            need(all(it["result"]["spender_height"] == 7 for it in wallet.reply()), "the anchors' statuses are wrong")
        return f"the wallet heard of the cheat after {took:.0f} s, and /health is {health}" if took > 5 else None


@reporting_case
def wallet_can_follow_an_anchor_before_it_exists(is_trigger: bool) -> str | None:
    """Others bump 20 payments a second. The trigger is a pool of 40,000 with an anchor, and the control has 20,000."""
    net, count = Net(1), 40_000 if is_trigger else 20_000

    def payment(number: int, fee: int) -> Pay:
        return Pay([coin(1_000 + number)], fee, [P2WPKH], extra=[(240, P2A)])
    with net as (node,):
        node.start().reaches(0)
        node.block(funding := Pay([coin(1)], 500, [script(1)]))
        server = Configured(net, node).start().reaches(1)
        anchor = Pay([funding.out(0)], 500, [script(2)], extra=[(240, P2A)]).out(1)
        wallet = Follower(server)
        need(wallet.follow(funding.out(0)) == {"funder_height": 1} and wallet.follow(anchor) == {}, "the wallet did not sync")
        send_all(node, [payment(n, 200) for n in range(count)])
        time.sleep(3)
        with bumping(node, (payment(n * 7_919 % count, 600) for n in range(1_200))):
            is_cut_off = happens(lambda: wallet.is_closed, 15)
            errors = [said for _ in range(3) if (said := outcome(Follower(server).follow, anchor)) != {}]
            if is_cut_off or errors:
                return (f"the wallet was {'' if is_cut_off else 'not '}cut off, {len(errors)} of 3 new subscriptions got "
                        f"{errors[0] if errors else 'an error'}, and /health is {server.health()}")
        return None


@contextmanager
def balanced() -> Iterator[tuple[Node, Node, Configured, Configured, Balancer]]:
    """A builder, a relay with a small quota for strangers, and two servers behind the sample for HAProxy."""
    need(shutil.which("haproxy"), "it needs HAProxy")
    net = Net(1, 1)
    with net as (builder, relay):
        builder.start().reaches(0)
        relay.start(addnode=[builder], settings="[saved]\nstranger_quota_bytes = 8000\n").reaches(0)
        one, two = (Configured(net, relay, top='proxies = ["127.0.0.1"]').start() for _ in range(2))
        wait(lambda: one.health() == two.health() == 200, "both servers")
        yield builder, relay, one, two, Balancer(net, one, two)


def fill_quota(front: Balancer, *servers: Configured) -> None:
    with Wallet(front, "127.0.0.9") as stranger:
        stranger.send([stranger.request("blockchain.transaction.broadcast", Tx([coin(100 + n)], 5_000).hex) for n in range(200)])
        stranger.reply()
    wait(lambda: all(it.health() == 503 for it in servers), "strangers to fill their quota")
    time.sleep(5)


@reporting_case
def balancer_cuts_wallets_off_from_a_frozen_server(is_trigger: bool) -> str | None:
    """Server two freezes while server one works. The trigger is that strangers have filled their quota."""
    with balanced() as (builder, _, one, two, front):
        builder.block(funding := Pay([coin(1)], 500, [script(1)]))
        if is_trigger:
            fill_quota(front, one, two)
        time.sleep(1)
        wallets = [Follower(front) for _ in range(4)]
        need(all(it.follow(funding.out(0)) == {"funder_height": 1} for it in wallets), "the wallets did not sync")
        two.process.send_signal(signal.SIGSTOP)
        builder.block(Pay([funding.out(0)], 500, [script(2)]))

        def deaf() -> int:
            return sum(not it.is_closed and "spender_txhash" not in it.fate(funding.out(0)) for it in wallets)
        if happens(lambda: not deaf(), 45) and front.serves():
            return None
        return (f"45 s after a cheat confirmed, {deaf()} of 4 wallets were neither told nor cut off, a newcomer was "
                f"{'served' if front.serves() else 'not served'}, and server one has {one.get('/health')[1]}")


@reporting_case
def balancer_serves_while_one_server_is_stopped(is_trigger: bool) -> str | None:
    """Server two is stopped, as for an upgrade. The trigger is that strangers have filled their quota."""
    with balanced() as (_, _, one, two, front):
        if is_trigger:
            fill_quota(front, one, two)
        two.kill()
        time.sleep(5)
        return None if happens(front.serves, 15, 0.5) else "for 20 s every wallet was turned away, although server one's index is current"


@reporting_case
def dry_run_judges_its_transactions_together(is_trigger: bool) -> str | None:
    """Two children of version 3 are tested in one call. The trigger is that they have the same pooled parent."""
    net = Net(1)
    with net as (node,):
        node.start().reaches(0)
        with Follower(Configured(net, node).start().reaches(0)) as wallet:
            parents = [Pay([coin(n)], 500, [script(1), script(2)], version=3) for n in (1, 2)]
            [wallet.broadcast(it) for it in parents]
            children = [Pay([it], 500, [script(3)], version=3) for it in (parents[0].out(0), parents[not is_trigger].out(1))]
            verdicts = wallet.call("blockchain.transaction.testmempoolaccept", [it.hex for it in children])
            refusals = [said for it in children if (said := outcome(wallet.broadcast, it)) != it.txid]
            if refusals and all(it.get("allowed") for it in verdicts):
                return f"both were `allowed`, and then the second broadcast got {refusals[0]!s:.80}"
            need(is_trigger or not refusals, "an unrelated child was refused")
            return None
