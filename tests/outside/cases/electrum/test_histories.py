import json
import shutil
import socket
import time
import tomllib
from contextlib import suppress

from clients import Electrum, Pay, SMALL_POOL, Wallet, code, crowd, outcome, rescue, script, scripthash, served, start_group
from ferro import P2WPKH, Tx, coin
from harness import Net, happens, need, promise, wait
from pages import ROOT
from verdicts import case


@case
def an_acknowledged_broadcast_that_waits_is_in_its_senders_history():
    with served(SMALL_POOL) as (builder, relay, server), Wallet(server) as wallet:
        funds = Pay([coin(0)], 500, [script(1), script(2)])
        builder.block(funds)
        server.reaches(1)
        control, payment = (Pay([funds.out(n)], 900, [script(3)] * 4) for n in (0, 1))
        wallet.broadcast(control)
        need(control.txid in dict(wallet.history(script(1))), "the control is in no history")
        builder.block(control)
        server.reaches(2)
        crowd(builder, [relay])
        wallet.broadcast(payment)
        wait(lambda: builder.holds(payment), "the payment to reach the builder")
        need(not relay.holds(payment), "the relay has room")
        history = outcome(wallet.history, script(2))
        coins = outcome(wallet.call, "blockchain.scripthash.listunspent", scripthash(script(2)))
        promise(code(history) or payment.txid in dict(history), f"the builder holds it, and its sender is shown the coin as unspent: {coins}")


@case
def a_node_that_lacks_old_transactions_does_not_pass_for_fit():
    """LDK fetches each transaction of a channel's history, and sees no cheat while one of them fails."""
    net = Net(1, 2)
    with net as (builder, relay, peer):
        builder.start().reaches(0)
        peer.start(addnode=[builder], settings="[chain]\nkeep_blocks = 24\n").reaches(0)
        server = Electrum(net, relay.start(addnode=[peer]).reaches(0)).start()
        funding = Pay([coin(0)], 500, [script(1)])
        builder.block(funding)
        for _ in range(13):
            builder.mine(10)
            server.reaches(builder.height())

        def sync():
            with Wallet(server) as wallet:
                return [wallet.call("blockchain.transaction.get", txid) for txid, _ in wallet.history(script(1))]
        need(sync() == [funding.hex], "the control did not sync")
        time.sleep(4)
        relay.kill()
        shutil.rmtree(relay.data / "chain")
        relay.again().reaches(builder.height(), 60)
        builder.block(Pay([funding.out(0)], 500, [script(2)]))
        if not happens(lambda: isinstance(outcome(sync), list), 30, 0.5):
            status, health = relay.health()
            promise(status != 200 or health["warnings"] or server.height() is None,
                    f"/health is 200 with no warning, and the server's monitor call succeeds, but a channel's sync gets {outcome(sync)}")


def keeps(blocks):
    return f"[chain]\nkeep_blocks = {blocks}\n"


def transactions(server, number):
    """A script's transactions, fetched as LDK does."""
    with Wallet(server) as wallet:
        return [wallet.call("blockchain.transaction.get", txid) for txid, _ in wallet.history(script(number))]


def confirmed_sat(server, number):
    with Wallet(server) as wallet:
        return wallet.call("blockchain.scripthash.get_balance", scripthash(script(number)))["confirmed"]


@case
def old_transactions_that_a_wallet_asks_for_are_fetched_first():
    """The only peer lacks the first blocks, so none comes in its turn. The snapshot has forgotten the spent transaction."""
    net = Net(1, 2)
    with net as (builder, relay, peer):
        builder.start().reaches(0)
        peer.start(addnode=[builder], settings=keeps(400)).reaches(0)
        server = Electrum(net, relay.start(addnode=[builder]).reaches(0)).start()
        unspent, spent = Pay([coin(0)], 500, [script(1)]), Pay([coin(1)], 500, [script(2)])
        builder.mine(700), builder.block(unspent), builder.block(spent), builder.block(spender := Pay([spent.out(0)], 500, [script(3)]))
        builder.mine(330)
        server.reaches(builder.height()), peer.reaches(builder.height())

        def is_served():
            asked = [outcome(transactions, server, 1), outcome(confirmed_sat, server, 2), outcome(transactions, server, 2)]
            return asked == [[unspent.hex], 0, [spent.hex, spender.hex]]
        need(is_served(), "the control did not sync")
        wait(lambda: peer.getblockchaininfo()["pruneheight"] > 600, "the peer to prune")
        relay.kill()
        shutil.rmtree(relay.data / "chain")
        relay.start(addnode=[peer], published=[]).reaches(builder.height(), 60)
        promise(happens(is_served, 20), f"a wallet's sync gets {outcome(transactions, server, 1)} and {outcome(transactions, server, 2)}")
        promise(happens(lambda: relay.health()[0] == 503 and server.height() is None, 10), "no peer has the first block, and all seems well")
        relay.addnode(f"{builder.id}@127.0.0.1:{builder.port}", "add")
        promise(happens(lambda: relay.health()[0] == 200 and server.height(), 30), "they stay unfit beside a peer that has every block")


@case
def a_server_is_unfit_behind_a_pruned_node_unless_its_group_has_the_blocks():
    net = Net(1, 3)
    with net as (builder, whole, *pruned):
        gateway = start_group(builder.start().reaches(0), [whole, *pruned], keeps(24))
        whole.kill()
        config = whole.dir / "node.toml"
        config.write_text(config.read_text().replace(keeps(24), ""))
        whole.again().reaches(0)
        lone, shared = (Electrum(net, node).start().reaches(0) for node in (pruned[0], gateway))
        builder.block(funding := Pay([coin(0)], 500, [script(1)]))
        builder.mine(19)
        lone.reaches(20), shared.reaches(20)
        builder.mine(10)
        wait(lambda: all(node.getblockchaininfo()["pruneheight"] > 1 for node in pruned), "the pruning")
        promise(happens(lambda: lone.height() is None, 10), "its monitor call succeeds, and a wallet cannot sync")
        promise(happens(lambda: shared.height() == 30 and outcome(transactions, shared, 1) == [funding.hex], 10), "the group's server is unfit")
        promise(pruned[0].health()[0] == 200, "a node is unhealthy for pruning")


@case
def a_broadcast_does_not_overtake_an_earlier_broadcast():
    with served() as (builder, relay, server), Wallet(server) as wallet:
        def is_taken(number, reads):
            parent, child = rescue(number)
            first = [wallet.request("blockchain.estimatefee", 1)] * reads + [wallet.request("blockchain.transaction.broadcast", parent.hex)]
            wallet.send(first, wallet.request("blockchain.transaction.broadcast", child.hex))
            replies.extend([wallet.reply(), wallet.reply()])
            return relay.holds(child)
        replies = []
        need(is_taken(1, 0), "the control was refused")
        promise(is_taken(2, 1), f"the child was judged before its parent: {str(replies[2])[:110]}")


@case
def a_subscriber_is_told_the_newest_tip_last():
    with served() as (builder, relay, server):
        def last_heard(has_block_meanwhile):
            """A wallet starts with one batch."""
            with socket.create_connection(("127.0.0.1", server.port), 30) as link, link.makefile("rb") as lines:
                calls = [("blockchain.headers.subscribe", [])] + [("blockchain.estimatefee", [1])] * 9_000
                link.sendall(json.dumps([{"jsonrpc": "2.0", "id": n, "method": m, "params": p} for n, (m, p) in enumerate(calls)]).encode() + b"\n")
                heard = [] if has_block_meanwhile else [json.loads(next(lines))]
                time.sleep(0.05)
                builder.mine()
                with suppress(TimeoutError):
                    for line in lines:
                        heard.append(json.loads(line))
                        link.settimeout(2)
                return [(it[0]["result"] if isinstance(it, list) else it["params"][0])["height"] for it in heard]
        need(last_heard(False) == [0, 1], "the control heard otherwise")
        heard = last_heard(True)
        promise(heard[-1] == 2, f"it was told the heights {heard}, in that order, and then nothing")


@case
def a_payment_from_a_genesis_coin_leaves_a_wallet_able_to_sync():
    """BDK fetches the parent of each input in its histories, and gives up the whole sync if one fails."""
    sample = tomllib.loads((ROOT / "docs/network.toml").read_text())
    with served(genesis_coins=sample["genesis_coins"]) as (builder, relay, server), Wallet(server) as wallet:
        def sync():
            shown = [wallet.call("blockchain.transaction.get", txid, True) for txid, _ in wallet.history(script(1))]
            return [(wallet.call("blockchain.transaction.get", spent["txid"]), spent["vout"]) for tx in shown for spent in tx["vin"]]

        def is_found(index):
            builder.sendrawtransaction(Pay([coin(index)], 500, [P2WPKH], extra=[(600, script(1))]).hex)
            builder.mine()
            server.reaches(builder.getblockcount())
            parents = outcome(sync)
            return isinstance(parents, list) and any(vout == index < output_count(raw) for raw, vout in parents)
        hop = Tx([coin(0)], 500)
        builder.block(hop, Pay([hop.out(0)], 500, [script(1)]))
        server.reaches(1)
        need(sync() == [(hop.hex, 0)], "the control did not sync")
        need(is_found(1), "the parent of an early genesis coin lacks it")
        promise(is_found(sample["genesis_coins"] - 1), "after a stranger's 600 sat from the last genesis coin, no sync finds that coin in its parent")
        for index in sample["genesis_coins"], 2 ** 32 - 1:
            payment = Pay([coin(index)], 500, [P2WPKH], extra=[(600, script(1))])
            said = [outcome(wallet.broadcast, payment), outcome(builder.sendrawtransaction, payment.hex), outcome(builder.block, payment)]
            promise(all("missingorspent" in str(it) for it in said), f"coin {index}, which no sync finds, can be spent: {said}")


def output_count(raw):
    """That of a transaction with no witness and one input, whose script is empty."""
    count = bytes.fromhex(raw[92:102])
    return count[0] if count[0] < 0xFD else int.from_bytes(count[1:3] if count[0] == 0xFD else count[1:], "little")
