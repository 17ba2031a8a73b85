import socket
import time
from contextlib import suppress

from clients import Electrum, Pay, Server, Wallet, outcome, script, scripthash, served
from ferro import RpcError, Tx, coin
from harness import Net, happens, need, promise, spawn, wait
from verdicts import case


@case
def electrum_takes_a_small_child_that_pays_for_a_large_parent():
    def package(first, sat_per_vb):
        parent = Tx([coin(first)], 0, outputs=300, version=3, anchor=True)
        def child(fee):
            return Tx([coin(first + 1), parent.anchor], fee, version=3)
        return [parent, child(sat_per_vb * (parent.vsize + child(0).vsize))]

    with Net() as [node]:
        server = Server(node.start().reaches(0))
        def broadcast(txs):
            return server.call("blockchain.transaction.broadcast_package", [tx.hex for tx in txs])
        need(broadcast(package(0, 150))["success"], "the control at 150 sat/vB was refused")
        node.accept(*package(2, 170))
        together, apart = broadcast(package(4, 170)), []
        for tx in (txs := package(6, 170)):
            try:
                apart.append(server.call("blockchain.transaction.broadcast", tx.hex))
            except RpcError as error:
                apart.append((error.code, error.data and error.data["reason"]))
        promise(together["success"] and node.holds(txs[1]),
                f"{txs[0].vsize} + {txs[1].vsize} vB at 170 sat/vB: as a package {together}, one by one {apart}")


@case
def electrum_delivers_a_batch_of_broadcasts_within_ten_seconds():
    with Net() as [node]:
        server = Server(node.start().reaches(0))
        direct, few, many = ([Tx([coin(k)], 2_000) for k in coins] for coins in (range(1500), range(2000, 2010), range(3000, 4500)))
        def broadcast(txs):
            return server.send(
                    [{"jsonrpc": "2.0", "id": n, "method": "blockchain.transaction.broadcast", "params": [tx.hex]} for n, tx in enumerate(txs)])
        began = time.monotonic()
        node.batch([("sendrawtransaction", tx.hex) for tx in direct]), broadcast(few)
        control = time.monotonic() - began
        need(control < 3 and node.holds(direct[-1]) and node.holds(few[-1]), f"the control took {control:.1f} s")
        sender = spawn(broadcast, many)
        is_in_time = happens(lambda: node.getmempoolinfo()["size"] == 3010, 10, 0.2)
        held = node.getmempoolinfo()["size"] - 1510
        sender.join(60)
        promise(is_in_time, f"the builder had {held} of 1500 after 10 s; the control took {control:.2f} s")


@case
def refused_broadcast_package_has_its_quote():
    with served() as (_, _, server), Wallet(server) as wallet:
        package = [Tx([coin(0)], 10).hex]
        refusal = wallet.call("blockchain.transaction.broadcast_package", package, True)["refusal"]
        need(refusal["shortfall_sat"], "the verbose reply has no quote")
        plain = wallet.call("blockchain.transaction.broadcast_package", package)
        promise(plain.get("refusal") == refusal, f"the reply is {plain}")


@case
def index_with_a_damaged_list_of_tables_is_built_again():
    with served() as (builder, _, server):
        builder.block(payment := Pay([coin(0)], 500, [script(1)]))
        server.reaches(1).kill()
        server.start().reaches(1).kill()
        need(not any("building the index again" in line for line in server.lines), "a sound index was built again")
        keyspace = server.dir / "index/electrum-index/keyspaces/1"
        file = keyspace / f"v{int.from_bytes((keyspace / 'current').read_bytes()[:8], 'little')}"
        version = bytearray(file.read_bytes())
        # In the table of contents, a section's position and two lengths come before its name.
        entry = version.rindex(b"level_count") - 18
        version[int.from_bytes(version[entry:entry + 8], "little")] ^= 0x80
        file.write_bytes(version)
        server.start()
        promise(happens(lambda: server.height() == 1, 20), f"the server does not start: {server.lines[:1]}")
        with Wallet(server) as wallet:
            promise([txid for txid, _ in wallet.history(script(1))] == [payment.txid], "the history is not whole")


@case
def histogram_shows_what_packages_pay():
    def vbytes_over(wallet, feerate):
        return sum(vbytes for rate, vbytes in wallet.call("mempool.get_fee_histogram") if rate >= feerate)

    with served() as (builder, relay, server), Wallet(server) as wallet:
        lone = Tx([coin(1)], 50 * 9_110, pad=9_000)
        builder.accept(lone)
        need(happens(lambda: vbytes_over(wallet, 40) == lone.vsize, 10), "control: a lone payment of 50 sat/vB is not in the histogram")
        for n in range(40):
            parent = Tx([coin(100 + n)], 0, version=3, anchor=True, pad=9_000)
            builder.accept(parent, Tx([parent.anchor, coin(200 + n)], 50 * 9_300, version=3))
        wait(lambda: relay.getmempoolinfo()["size"] == 81, "the packages")
        total = relay.getmempoolinfo()["bytes"]
        happens(lambda: vbytes_over(wallet, 40) == total, 3)
        promise(vbytes_over(wallet, 40) == total, f"{total} vbytes will confirm at 50 sat/vB, and the histogram is {wallet.call('mempool.get_fee_histogram')}")


def use_cookie(node):
    """Takes the password out of a stopped node's settings."""
    settings = node.dir / "node.toml"
    settings.write_text(settings.read_text().replace('auth = "user:password"\n', ""))


def cookie_server(node):
    server = Electrum(node.net, node)
    at = server.command.index("--auth")
    server.command[at:at + 2] = "--cookie", node.data / ".cookie"
    return server


@case
def electrum_follows_a_node_that_has_only_a_cookie():
    with Net(1, 1) as (builder, relay):
        builder.start().reaches(0)
        relay.start(addnode=[builder]).reaches(0).stop()
        use_cookie(relay)
        relay.again()
        need(relay.command("rpc", "--wait", "getblockcount").returncode == 0, "control: `ferro rpc` cannot use the cookie")
        server = cookie_server(relay).start()
        promise(happens(lambda: server.height() == 0, 5), f"the server cannot be given the cookie's file: {''.join(server.lines[:1]).strip()}")
        relay.kill()
        relay.again()
        builder.mine()
        promise(happens(lambda: server.height() == 1, 20), "the server did not read the new cookie after the node's restart")


@case
def electrum_agrees_only_on_a_version_that_exists():
    with served() as (_, _, server), Wallet(server) as first, Wallet(server) as second:
        need(first.call("server.version", "wallet", ["1.4", "1.7"])[1] in ("1.6", "1.7"), "control: a new client got an old version")
        agreed = second.call("server.version", "wallet", ["1.4", "1.5"])[1]
        promise(agreed.startswith("1.4"), f"it agreed on {agreed}, which the protocol skipped")


@case
def electrum_takes_one_for_true():
    with served() as (_, _, server), Wallet(server) as wallet:
        txid = wallet.broadcast(Tx([coin(1)], 1_000))
        need(wallet.call("blockchain.transaction.get", txid, True)["txid"] == txid, "control: `true` did not work")
        said = outcome(wallet.call, "blockchain.transaction.get", txid, 1)
        promise(isinstance(said, dict), f"`verbose` of 1 got {said}")


@case
def broadcast_that_waits_for_a_paused_node_stops_no_other_call():
    """A ping needs no node, and clients drop a server that does not answer one."""
    with served() as (_, relay, server):
        def is_answered(has_broadcast):
            with Wallet(server) as wallet:
                wallet.call("server.ping")
                relay.pause()
                if has_broadcast:
                    wallet.send(wallet.request("blockchain.transaction.broadcast", Tx([coin(0)], 2_000).hex))
                    time.sleep(0.2)
                wallet.send(ping := wallet.request("server.ping"))
                end, ids = time.monotonic() + 10, []
                with suppress(TimeoutError):
                    while ping["id"] not in ids:
                        ids.append(wallet.reply(max(0.01, end - time.monotonic()))["id"])
                relay.resume()
                return ping["id"] in ids
        need(is_answered(False), "the control's ping was not answered")
        promise(is_answered(True), "a ping behind the broadcast has no answer after 10 s")


@case
def read_behind_a_waiting_broadcast_shows_it():
    with served() as (_, relay, server), Wallet(server) as wallet:
        payment = Pay([coin(0)], 2_000, [script(1)])
        wallet.call("server.ping")
        relay.pause()
        sent = [wallet.request("blockchain.transaction.broadcast", payment.hex), wallet.request("server.ping"),
                wallet.request("blockchain.scripthash.get_history", scripthash(script(1)))]
        wallet.send(*sent)
        need(wallet.reply()["id"] == sent[1]["id"], "the ping did not come first")
        relay.resume()
        wallet.socket.shutdown(socket.SHUT_WR)
        broadcast, history = wallet.reply(), wallet.reply()
        promise(broadcast.get("result") == payment.txid and payment.txid in str(history), f"the replies are {broadcast} and {history}")


@case
def the_fee_histogram_follows_a_lighter_witness():
    with served() as (builder, relay, _), Wallet(Electrum(builder.net, builder).start().reaches(0)) as wallet:
        def vbytes():
            return sum(size for _, size in wallet.call("mempool.get_fee_histogram"))
        heavy, light = (Pay([coin(0)], 50_000, [script(1)], witness_pad=pad) for pad in (9_000, 0))
        builder.sendrawtransaction(heavy.hex)
        wait(lambda: vbytes() == heavy.vsize, "the heavy twin")
        relay.accept(light)
        wait(lambda: builder.getrawtransaction(light.txid) == light.hex, "the swap")
        promise(happens(lambda: vbytes() == light.vsize, 10), f"it has {vbytes()} vbytes, and the pool {light.vsize}")
