import base64
import json
import threading
import time
import urllib.request

from ferro import FAUCET_ADDRESS, Network, Tx, coin, until
from islands import same_tip, within
from verdicts import Failed, case


def receipts(wallet, tx):
    builders = wallet.getpackagestatus(tx.txid)["builders"]
    return builders["holding"], [entry["refusal"]["reason"] for entry in builders["refusing"]]


@case
def refusal_is_withdrawn_when_a_reorganization_undoes_its_cause():
    """Spec §5, `refusing`. The builder refuses for a conflict in its chain, and a moment later leaves that branch and takes the package."""
    with Network(nodes=2, builders=2, latency="world") as (builder, wallet):
        for k, with_rival in enumerate([False, True, True, True]):
            tx, rival = Tx([coin(k)], 5_000), Tx([coin(k)], 1_000)
            wallet.setnetworkactive(False)
            builder.generateblock(FAUCET_ADDRESS, [rival.hex] * with_rival)
            for _ in range(2):
                wallet.generateblock(FAUCET_ADDRESS, [])
            wallet.accept(tx)
            wallet.setnetworkactive(True)
            until(lambda: same_tip(builder, wallet) and builder.holds(tx), "the reorganization", 15)
            if not within(25, lambda: receipts(wallet, tx) == (2, [])):
                assert with_rival and builder.holds(tx), "the control got no receipt"
                raise Failed(f"both builders have held it for 25 s, and the status still has (holding, refusing) = {receipts(wallet, tx)}")


@case
def refusal_is_withdrawn_when_a_child_pays_for_the_package():
    """Spec §5, `refusing`. The builder refuses a parent under its floor, and then takes it with its child. There is no fault."""
    with Network(nodes=2, builders=1, builder_pool_vbytes=200_000) as (builder, wallet):
        for k in range(120):
            builder.submit(Tx([coin(100 + k)], 20_000 + 50 * k, pad=1_900))
        wallet.accept(parent := Tx([coin(0)], 300))
        until(lambda: receipts(wallet, parent) == (0, ["mempool min fee not met"]), "the refusal")
        wallet.accept(child := Tx([parent.out(0)], 50_000))
        until(lambda: builder.holds(parent, child) and receipts(wallet, child) == (1, []), "the control: the child's receipt")
        if not within(25, lambda: receipts(wallet, parent) == (1, [])):
            assert builder.holds(parent)
            raise Failed(f"the builder has held it for 25 s, and the status still has (holding, refusing) = {receipts(wallet, parent)}")


@case
def receipt_is_withdrawn_when_a_reorganization_drops_the_package():
    """Spec §4 and §5, `holding`; wire.md: the builder sends a Notice if it drops the package. Here it had it in a block, which it then undoes."""
    with Network(nodes=2, builders=2, latency="world") as (builder, wallet):
        for k in range(3):
            parent = Tx([coin(k)], 5_000)
            child = Tx([parent.out(0)], 5_000, sequence=1)
            first = wallet.generateblock(FAUCET_ADDRESS, [parent.hex])["hash"]
            until(lambda: same_tip(builder, wallet), "the parent's block")
            wallet.accept(child)
            until(lambda: receipts(wallet, child) == (2, []), "the control: two receipts")
            wallet.mine()
            until(lambda: same_tip(builder, wallet), "the child's block")
            wallet.setnetworkactive(False)
            wallet.invalidateblock(first)
            for _ in range(3):
                wallet.generateblock(FAUCET_ADDRESS, [])
            wallet.setnetworkactive(True)
            until(lambda: same_tip(builder, wallet), "the reorganization", 15)
            time.sleep(2)
            if not within(25, lambda: receipts(wallet, child)[0] == 0):
                assert not builder.holds(child) and not wallet.holds(child) and not builder.gettxout(child.txid, 0)
                raise Failed(f"for 25 s no builder has had it, pooled or confirmed, and the status still says holding {receipts(wallet, child)[0]}")


def follow(node):
    """Returns a list that grows with the node's events."""
    events, credentials = [], base64.b64encode(node.entry["auth"].encode()).decode()
    stream = urllib.request.urlopen(urllib.request.Request(node.entry["rpc"] + "/events", headers={"Authorization": f"Basic {credentials}"}), timeout=60)

    def read():
        try:
            for line in stream:
                if line.startswith(b"data:"):
                    events.append(json.loads(line[5:]))
        except Exception:
            pass

    threading.Thread(target=read, daemon=True).start()
    return events


@case
def displaced_event_names_only_rivals():
    """rpc.md: `by` has "what took its place". wallets.md: it carries "the rival's raw transactions"."""
    with Network() as (node,):
        events, chain = follow(node), [Tx([coin(0)], 1_000, outputs=2)]
        for _ in range(63):
            chain.append(Tx([chain[-1].out(0)], 1_000 if len(chain) < 63 else 200))
        node.accept(*chain)
        node.accept(rival := Tx([chain[0].out(1), coin(1)], 50_000))
        until(lambda: any(event["event"] == "displaced" for event in events), "the control")
        assert next(event for event in events if event["event"] == "displaced")["by"] == [rival.hex], "the control named something else"
        (block,) = node.mine()
        until(lambda: node.holds(chain[-1]), "the last child to return")
        del events[:]
        node.invalidateblock(block)
        until(lambda: any(event["event"] == "displaced" for event in events), "the second displacement")
        own = {tx.hex for tx in chain} & set(next(event for event in events if event["event"] == "displaced")["by"])
        if own:
            raise Failed(f"the package is said to be displaced by {len(own)} of its own transactions")
