import re
import time
from pathlib import Path

from ferro import FAUCET_ADDRESS, Network, Tx, coin, until
from islands import restart, same_tip, send_all, within
from verdicts import Failed, case


def contact(node):
    address = re.search(r'^listen = "(.+)"', Path(node.entry["command"][3]).read_text(), re.M).group(1)
    return f"{node.getnetworkinfo()['node_id']}@{address}"


def strand(wallet, censor, builders):
    """Leaves `wallet` one gossip link, to a relay that passes on blocks and no payments. Its courier still reaches the builders."""
    restart(censor, "pool.min_relay_sat_per_vbyte=100000")
    restart(wallet, "peers.outbound=0", "peers.max_inbound=0", f'peers.addnode=["{contact(censor)}"]')
    until(lambda: wallet.getmempoolinfo()["pricereports"] == len(builders), "the courier's links")
    until(lambda: [peer["node_id"] for peer in wallet.getpeerinfo() if peer["purpose"] == "gossip"] == [contact(censor)[:64]], "that one link")


@case
def evicted_payments_return_to_the_builder_when_its_floor_falls():
    """Promises 3 and 4. Their node's pool keeps them while dearer traffic fills the builder's. A block then empties that, and its floor falls."""
    def back_in_ten_seconds(count):
        with Network(nodes=2, builders=1, builder_pool_vbytes=600_000) as (builder, wallet):
            txs, dearer = [Tx([coin(k)], 1_000 + k // 4) for k in range(count)], [Tx([coin(10**6 + k)], 100_000 + k, pad=1_900) for k in range(320)]
            held = lambda: len({tx.txid for tx in txs} & set(builder.getrawmempool()))
            send_all(wallet, txs)
            until(lambda: held() == count, "the first delivery")
            time.sleep(3)
            send_all(wallet, dearer)
            until(lambda: not held(), "the eviction")
            time.sleep(2)
            builder.mine()
            assert builder.testmempoolaccept([txs[0].hex])[0]["allowed"] and wallet.holds(*txs), "the floor did not fall"
            within(10, lambda: held() == count)
            return held()

    assert back_in_ten_seconds(100) == 100, "the control, with 100 payments, was late too"
    if (back := back_in_ten_seconds(3_000)) < 3_000:
        raise Failed(f"10 s after the floor fell, the builder has {back} of 3000 acknowledged payments that it would accept and that its only peer holds")


def payments_left_behind(builders, count, traffic):
    """Sends payments from a stranded node, while the builders take `traffic` others a second. Returns those missing after 25 s."""
    with Network(nodes=builders + 2, builders=builders) as nodes:
        wallet, coins = nodes[-1], iter(range(1_000_000, 2_000_000))
        strand(wallet, nodes[-2], nodes[:builders])
        txs = [Tx([coin(k)], 2_000) for k in range(count)]
        for turn in range(50):
            if turn == 4:
                send_all(wallet, txs)
            if traffic:
                send_all(nodes[0], [Tx([coin(next(coins))], 2_000) for _ in range(traffic // 2)])
            time.sleep(0.5)
        anywhere = {txid for builder in nodes[:builders] for txid in builder.getrawmempool()}
        missing = [tx for tx in txs if tx.txid not in anywhere]
        assert all(wallet.getpackagestatus(tx.txid)["state"] == "pooled" for tx in missing[:50])
        return missing


@case
def island_payments_all_reach_two_builders():
    """Promise 3, and spec §4: where honest links lead to no builder, "a node must notice and use its courier"."""
    assert not payments_left_behind(2, 3_000, traffic=0), "the control, with idle builders, left payments behind"
    if missing := payments_left_behind(2, 3_000, traffic=100):
        raise Failed(f"{len(missing)} of 3000 acknowledged payments are at neither builder after 23 s, with no fault at all")


@case
def island_payment_is_rebroadcast_after_a_restart():
    """Promise 4: an acknowledged payment is "rebroadcast after restarts until it confirms", and promise 3."""
    with Network(nodes=5, builders=3) as nodes:
        builder, wallet, control, tx = nodes[0], nodes[-1], Tx([coin(0)], 2_000), Tx([coin(1)], 2_000)
        strand(wallet, nodes[-2], nodes[:3])
        wallet.sendrawtransaction(control.hex)
        until(lambda: builder.holds(control), "the control, with no restart", 12)
        wallet.sendrawtransaction(tx.hex)
        restart(wallet)
        if not within(25, lambda: builder.holds(tx)):
            raise Failed(f"25 s after the restart it is {wallet.getpackagestatus(tx.txid)['state']} at its node, and no builder has it")


@case
def island_payment_goes_once_its_node_is_no_longer_cut_off():
    """Promise 3, and spec §4. "Cutting off a node may cost time": here it is cut off for 12 s, just after it acknowledged the payment."""
    with Network(nodes=5, builders=3) as nodes:
        builder, wallet, control, tx = nodes[0], nodes[-1], Tx([coin(0)], 2_000), Tx([coin(1)], 2_000)
        strand(wallet, nodes[-2], nodes[:3])
        wallet.sendrawtransaction(control.hex)
        until(lambda: builder.holds(control), "the control, with no cut", 12)
        wallet.sendrawtransaction(tx.hex)
        wallet.setnetworkactive(False)
        time.sleep(12)
        wallet.setnetworkactive(True)
        if not within(30, lambda: builder.holds(tx)):
            wallet.accept(later := Tx([coin(2)], 2_000))
            until(lambda: builder.holds(later), "a later package, to show that the courier is back")
            raise Failed(f"30 s after its links came back it is {wallet.getpackagestatus(tx.txid)['state']} at its node, and no builder has it")


@case
def island_package_is_offered_again_once_its_ancestors_reconfirm():
    """Promises 3 and 4, by `submitpackage`: a reorganization returns its confirmed ancestors, and a block then confirms them again."""
    def outcome(ancestors):
        with Network(nodes=3, builders=1) as (builder, censor, wallet):
            strand(wallet, censor, [builder])
            chain = [Tx([coin(0)], 2_000)]
            while len(chain) <= ancestors:
                chain.append(Tx([chain[-1].out(0)], 2_000 if len(chain) < ancestors else 1_000))
            wallet.accept(*chain[:-1])
            until(lambda: builder.holds(*chain[:-1]), "the ancestors")
            (block,) = builder.mine()
            until(lambda: same_tip(builder, wallet), "their block")
            wallet.accept(child := chain[-1])
            until(lambda: builder.holds(child), "the child")
            builder.invalidateblock(block)
            for _ in range(2):
                builder.generateblock(FAUCET_ADDRESS, [])
            until(lambda: same_tip(builder, wallet), "the reorganization")
            time.sleep(2)
            for _ in range(4):
                builder.mine()
                if within(5, lambda: wallet.getpackagestatus(child.txid)["state"] == "confirmed"):
                    return None
            assert wallet.getpackagestatus(chain[0].txid)["state"] == "confirmed" and builder.testmempoolaccept([child.hex])[0]["allowed"]
            return wallet.getpackagestatus(child.txid)

    assert not outcome(60), "the control, with 60 ancestors, did not confirm"
    if status := outcome(64):
        reasons = [entry["refusal"]["reason"] for entry in status["builders"]["refusing"]]
        raise Failed(f"20 s and four blocks later it is {status['state']}, and the builder, which would accept it, lacks it. Its receipt says {reasons}")
