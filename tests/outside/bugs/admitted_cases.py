"""Faults that the manuals or the journal admit."""
import json
import os
import socket
import subprocess
import time

from harness import FERRO, Net, case, free_port, happens, need, promise, run_cases
from ferro import GENESIS, RpcError, Tx, coin


def flip(node, tx):
    """Flips one bit in each copy of `tx` among a stopped node's saved packages."""
    found, needle = 0, bytes.fromhex(tx.hex)[-110:-78]
    for file in (node.data / "saved").glob("*.segment"):
        data = bytearray(file.read_bytes())
        while (at := data.find(needle)) >= 0:
            data[at] ^= 1
            found += 1
        file.write_bytes(data)
    need(found, "the record was not found on disk")


@case
def unrelated_damage_revives_a_disarmed_record():
    """docs/operating.md: "A package that had ended can come back, if the record that ended it was lost." Here that is intact."""
    def play(is_damaged):
        with Net(1, 1) as (builder, relay):
            builder.start().reaches(0).mine(1), relay.start(addnode=[builder]).reaches(1)
            unrelated, parent, funding = Tx([coin(1)], 2_000), Tx([coin(2)], 2_000), {"txid": GENESIS, "vout": 2}
            claim = Tx([parent.out(0)], 5_000)
            relay.accept(unrelated)
            need(relay.armpackage([claim.hex], funding)["package_msg"] == "success", "it was not armed")
            relay.abandonarmed(funding)
            relay.accept(Tx([coin(3)], 2_000)), relay.stop()
            if is_damaged:
                flip(relay, unrelated)
            relay.again().reaches(1)
            builder.block(parent), relay.reaches(2)
            return happens(lambda: builder.holds(claim), 5)

    need(not play(False), "control: it came back with no damage")
    promise(not play(True), "the abandoned record fired, and the builder holds it")


@case
def lost_bump_makes_no_wallet_pay_twice():
    """docs/spec.md §4: "A beaten transaction is never offered again", and a damaged store "keeps what is intact"."""
    with Net(1) as (node,):
        node.start().reaches(0).mine(1)
        first, bump, instead = Tx([coin(1)], 2_000), Tx([coin(1)], 9_000), Tx([coin(3)], 2_000)
        node.accept(first), node.accept(bump), node.accept(instead)
        need(node.command("packages", "backup", str(file := node.dir / "backup.jsonl")).returncode == 0, "there is no backup")
        node.stop(), flip(node, bump)
        node.again().reaches(1)
        promise(happens(lambda: node.holds(instead), 20), "an intact record is not offered")
        promise(not happens(lambda: node.holds(first), 2), "the cancelled payment is offered beside the one that was made in its place")
        promise(node.health()[0] == 503, "the loss is not reported")
        node.command("packages", "restore", str(file))
        promise(happens(lambda: node.holds(bump), 20), "a restore does not bring the bump back")


@case
def health_is_ok_below_every_builder():
    """docs/operating.md: "`GET /health` is 200 when wallets can rely on the node." """
    with Net(1, 1) as (builder, relay):
        builder.start().reaches(0).mine(1), relay.start(addnode=[builder]).reaches(1)
        block = builder.block(Tx([coin(0)], 1_000))
        relay.reaches(2)
        need(relay.health()[0] == 200 and not relay.shows_spent_coin(), "control")
        relay.invalidateblock(block), builder.mine(20), time.sleep(40)
        info = relay.getblockchaininfo()
        promise(relay.health()[0] != 200 or info["may_be_stale"],
                f"at height {info['blocks']} of 22: {relay.health()}, may_be_stale is false, a spent coin shows: {relay.shows_spent_coin()}")


@case
def strangers_shut_out_an_electrum_broadcast():
    """docs/lightning.md: "It signs and broadcasts the justice. The ferro node saves the transaction before it replies". It takes 3 GB of disk."""
    with Net(1) as (node,):
        node.start().reaches(0).mine(1)
        port = free_port()
        server = subprocess.Popen([FERRO, "electrum", "--url", f"127.0.0.1:{node.rpc_port}", "--listen", f"127.0.0.1:{port}", "--dir", node.dir / "index"],
                                  env={**os.environ, "FERRO_AUTH": "user:password"}, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        node.net.closers.append(lambda: (server.kill(), server.wait()))
        time.sleep(3)

        def broadcast(tx):
            """Returns the error, if any."""
            with socket.create_connection(("127.0.0.1", port), 60) as link:
                link.sendall(json.dumps({"jsonrpc": "2.0", "id": 1, "method": "blockchain.transaction.broadcast", "params": [tx.hex]}).encode() + b"\n")
                return json.loads(link.makefile().readline()).get("error")

        need(not (error := broadcast(Tx([coin(0)], 50_000))), f"control: {error}")
        paid, coins = 0, iter(range(10, 4_000))
        for pad in 390_000, 10_000, 0:
            for k in coins:
                if error := broadcast(Tx([coin(k)], fee := pad // 4 + 120, witness_pad=pad)):
                    need("storage-failed" in str(error), f"junk was refused: {error}")
                    break
                paid += fee
                if k % 250 == 0:
                    node.mine(1)
        node.mine(30), time.sleep(4)
        error = broadcast(Tx([coin(1)], 50_000))
        promise(not error,
                f"30 blocks after strangers paid {paid} sat, with {node.getmempoolinfo()['size']} pooled, 450 sat/vB gets {error}; /health is {node.health()}")


@case
def health_is_ok_while_payments_are_refused():
    """docs/operating.md: `/health` is 503 if the node is "unable to save"."""
    with Net(1) as (node,):
        node.start(settings="[saved]\nquota_bytes = 1000000\n").reaches(0).mine(1)
        need(node.health()[0] == 200 and node.sendrawtransaction(Tx([coin(0)], 2_000).hex), "control")
        for k in range(1, 400):
            try:
                node.sendrawtransaction(Tx([coin(k)], 20_000, witness_pad=10_000).hex)
            except RpcError as error:
                time.sleep(2)
                return promise(node.health()[0] != 200, f"{error}; /health is {node.health()}")
        need(False, "the quota did not fill")


if __name__ == "__main__":
    run_cases()
