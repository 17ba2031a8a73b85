import json
import os
import socket
import subprocess
import time
from contextlib import contextmanager

from clients import Electrum, SMALL_POOL, Wallet, code, outcome, start_group
from confirming import step
from ferro import Tx, coin
from goals import SMALL_BLOCK, crowd
from harness import FERRO, Net, free_port, happens, need, promise, wait
from verdicts import case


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


@contextmanager
def served(quota_bytes, members=0):
    """A builder of small blocks, a relay or a group's gateway, and a server in front of that."""
    net = Net(1, members or 1, block_vbytes=SMALL_BLOCK)
    settings = f"{SMALL_POOL}[saved]\nstranger_quota_bytes = {quota_bytes}\n"
    with net as (builder, *relays):
        builder.start(settings=SMALL_POOL).reaches(0)
        front = start_group(builder, relays, settings) if members else relays[0].start(addnode=[builder], settings=settings).reaches(0)
        yield builder, front, Electrum(net, front).start().reaches(0)


@case
def stuck_cheap_payments_do_not_shut_out_a_justice():
    with served(1 << 20) as (builder, relay, server), Wallet(server) as public:
        first, second = Tx([coin(1)], 55_000), Tx([coin(2)], 55_000)
        need(outcome(public.broadcast, first) == first.txid, "control: a justice was refused with room in the quota")
        step(builder, relay)
        taken = 0
        for at in range(100, 6_100, 500):
            public.send([public.request("blockchain.transaction.broadcast", Tx([coin(at + n)], 220).hex) for n in range(500)])
            taken += sum("result" in reply for reply in public.reply(120))
        need(taken > 1_000, f"only {taken} payments were taken")
        crowd(builder, relay, 50, 5.2)
        step(builder, relay)
        wait(lambda: relay.getstatus()["node"]["records"]["waiting"] > 1_000, "the payments to be evicted")
        with Wallet(server, "127.0.0.2") as victim:
            said = outcome(victim.broadcast, second)
        promise(said == second.txid,
                f"behind {taken} evicted payments of 2 sat/vB, a justice of 500 sat/vB got {said!s:.120}, and /health is {relay.health()[0]}")


@case
def a_justice_beyond_the_quota_is_sent_and_said_to_be_unsaved():
    for members in 0, 3:
        with served(8_000, members) as (builder, front, server), Wallet(server) as public:
            said = [outcome(public.broadcast, Tx([coin(100 + n)], 5_000)) for n in range(60)]
            need(isinstance(said[0], str) and not isinstance(said[-1], str), "the quota was not filled")
            said = outcome(public.broadcast, justice := Tx([coin(1)], 55_000))
            promise(happens(lambda: builder.holds(justice), 10), f"a justice of 500 sat/vB was not delivered, and got {said}")
            promise(code(said) == -20 and "not saved" in str(said), f"it is beyond the quota, and got {said}")
            promise(code(outcome(front.getpackagestatus, justice.txid)) == -5, "it was saved after all")
