import contextlib
import json
import resource
import signal
import threading
import time
import tomllib
from pathlib import Path

from common import need
from ferro import FAUCET_ADDRESS, Gateway, Network, Node, RpcError, Tx, coin
from gateways import Distance, again, calls, error_of, happens, health, healthy, in_step, knows, leader_first, reply_on, restart, save_all, send, set_up
from verdicts import directly_asserting_case


def peer_address(node):
    return tomllib.loads((Path(node.entry["datadir"]).parent / "node.toml").read_text())["listen"]


def make_group(nodes):
    """For a group that has builders, which `ferro net up` does not make."""
    members = [f"{node.getgroupinfo()['node_id']}@{peer_address(node)}" for node in nodes]
    for node in nodes:
        node.entry["command"] += ["--set", f"group.members={json.dumps(members)}"]
        restart(node)
    return nodes


# Reads and statuses
@directly_asserting_case
def reads_come_from_the_best_tip_when_the_nearest_node_is_cut_off():
    """docs/spec.md §6: "It reads from a node on the best tip"."""
    def heights(round_trip):
        with Network(nodes=4, group=3) as (builder, *nodes):
            builder.mine(5)
            in_step([builder, *nodes])
            near, *far = leader_first(nodes)
            with Distance(far[0], round_trip) as b, Distance(far[1], round_trip) as c, Gateway([near, b, c], copies=2) as gateway:
                healthy(gateway)
                need(gateway.getblockcount() == 5, "the first height")
                near.setnetworkactive(False)
                builder.mine(20)
                in_step([builder, *far])
                time.sleep(1)
                return [(gateway.getblockcount(), time.sleep(0.1))[0] for _ in range(30)], health(gateway)["status"]
    need(set(heights(0)[0]) == {25}, "control: with all nodes near, reads were stale")
    seen, status = heights(0.08)
    assert set(seen) == {25}, f"two nodes 80 ms away are at height 25, and {seen.count(5)} of 30 reads said 5; health is {status}"


@directly_asserting_case
def not_found_on_the_best_tip_is_not_overruled_by_a_node_on_a_lost_branch():
    """docs/spec.md §6: "It reads from a node on the best tip"; promise 5."""
    with Network(nodes=4, builders=2) as (builder, loser, relay, spare), Gateway(make_group([relay, spare, loser]), copies=2) as gateway:
        healthy(gateway)
        payment, conflict = Tx([coin(1)], 1_000), Tx([coin(1)], 2_000)
        loser.setnetworkactive(False)
        loser.generateblock(FAUCET_ADDRESS, [payment.hex])
        loser.mine(2)
        builder.generateblock(FAUCET_ADDRESS, [conflict.hex])
        builder.mine(9)
        in_step([builder, relay, spare])
        spare.kill()
        time.sleep(1)

        def confirmations(node):
            found = []
            for _ in range(10):
                with contextlib.suppress(RpcError):
                    found.append(node.getrawtransaction(payment.txid, 1).get("confirmations"))
                time.sleep(0.1)
            return found

        found = confirmations(gateway)
        need(not confirmations(relay), "control: the payment is known on the best tip")
        need(gateway.getblockcount() == 10 and not confirmations(gateway), "control: it is known once the tip has been read")
        assert not found, f"the best node, at height 10, has its conflict, yet {len(found)} of 10 reads gave the " \
                          f"payment {found[0]} confirmations, from a branch of height 3"


@directly_asserting_case
def a_tie_does_not_make_the_tip_go_back_and_forth():
    """docs/spec.md §2: "Most work wins; on a tie, the first seen"; docs/rpc.md: `waitfornewblock` "returns once the tip has moved"."""
    with Network(nodes=3, builders=2) as (one, other, relay), Gateway(make_group([one, other, relay]), copies=2) as gateway:
        healthy(gateway)

        def moves(node):
            tips = [node.getbestblockhash()]
            for _ in range(8):
                tips.append(node.waitfornewblock(300, tips[-1])["hash"])
            return sum(a != b for a, b in zip(tips, tips[1:]))

        other.setnetworkactive(False)
        one.generateblock(FAUCET_ADDRESS, [Tx([coin(1)], 1_000).hex])
        other.generateblock(FAUCET_ADDRESS, [Tx([coin(1)], 2_000).hex])
        in_step([one, relay])
        other.setnetworkactive(True)
        time.sleep(1)
        need(one.getbestblockhash() != other.getbestblockhash() and moves(relay) == 0, "control: a node's tip moved in a tie")
        moved = moves(gateway)
        assert moved == 0, f"with no new block, {moved} of 8 long polls told of a new tip at the same height"


@directly_asserting_case
def a_batch_at_a_gateway_reads_its_own_writes():
    """docs/rpc.md: "A batch behaves as if its calls were made in order"; docs/watchtower.md: "the same JSON-RPC"."""
    def misses(node, first):
        """Eight wallets, each with a connection of its own, pay and look for their output."""
        outcomes = []

        def wallet(first):
            own = Node(node.entry)
            for k in range(first, first + 40):
                tx = Tx([coin(k)], 1_000)
                body = json.dumps(calls(("sendrawtransaction", [tx.hex]), ("gettxout", [tx.txid, 0])))
                sent, found = json.loads(own.post(body)[1])
                outcomes.extend([found.get("result") is None] if "result" in sent else [])
                time.sleep(0.01 + k * 37 % 50 / 1_000)

        wallets = [threading.Thread(target=wallet, args=(first + 100 * at,)) for at in range(8)]
        [it.start() for it in wallets], [it.join() for it in wallets]
        need(len(outcomes) == 320, "a payment was not acknowledged")
        return sum(outcomes)
    with Network(nodes=4, group=3) as (_, *nodes), Gateway(nodes, copies=2) as gateway:
        healthy(gateway)
        need(misses(leader_first(nodes)[0], 1_000) == 0, "control: a node did not read its own writes")
        missed = misses(gateway, 2_000)
        assert not missed, f"in {missed} of 320 batches, `gettxout` said that the output just acknowledged does not exist"


@directly_asserting_case
def a_batch_at_a_gateway_reads_after_its_long_poll():
    """docs/rpc.md: "A batch behaves as if its calls were made in order"; docs/testing.md: "Reads never go back"."""
    with Network(nodes=4, group=3) as (builder, *nodes), Gateway(nodes, copies=2) as gateway:
        healthy(gateway)

        def heights(node):
            with send(node, calls(("waitfornewblock", [10_000]), ("getblockcount", []))) as link:
                time.sleep(1)
                builder.mine()
                woken, counted = json.loads(reply_on(link).read())
            in_step([builder, *nodes])
            return woken["result"]["height"], counted["result"]

        need(heights(nodes[0]) == (1, 1), "control: a node's batch was out of order")
        woken, counted = heights(gateway)
        assert counted >= woken, f"`waitfornewblock` gave height {woken}, and the call after it {counted}"


@directly_asserting_case
def a_status_is_not_that_of_a_replaced_package():
    """docs/replication.md: the members "answer as one node with one disk would", or else a status has `may_be_stale`."""
    with Network(nodes=4, group=3) as (_, *nodes), Gateway(nodes, copies=2) as gateway:
        healthy(gateway)

        def status_after_a_bump(k, before_the_bump):
            first, bump = Tx([coin(k)], 1_000), Tx([coin(k)], 2_000)
            gateway.accept(first)
            set_up(lambda: all(knows(node, first) for node in nodes), "three copies")
            before_the_bump()
            again(lambda: gateway.accept(bump))
            time.sleep(3)
            return knows(gateway, first) and gateway.getpackagestatus(first.txid)

        need(not status_after_a_bump(1, lambda: None), "control: a replaced package had a status")
        fill_a_disk = lambda: resource.prlimit(nodes[2].pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
        status = status_after_a_bump(2, fill_a_disk)
        assert not status or status["may_be_stale"], \
            f"with one disk full, a package whose bump was acknowledged is `{status['state']}`, and may_be_stale is false"


@directly_asserting_case
def a_node_of_another_network_is_not_read():
    """docs/spec.md §6: "It reads from a node on the best tip", and §2: only the network file's builders make blocks."""
    with Network(nodes=4, group=3) as (builder, a, b, c), Network(nodes=4, group=3) as (their_builder, *theirs):
        builder.mine(2), their_builder.mine(9)
        in_step([builder, a, b, c]), in_step([their_builder, *theirs])
        stranger = leader_first(theirs)[0]
        with Gateway([a, b, c], copies=2) as gateway:
            need(gateway.getblockcount() == 2, "control: the height")
        running = Gateway([a, b, stranger], copies=2)
        try:
            gateway = running.__enter__()
        except AssertionError:
            return  # It may refuse to serve.
        try:
            time.sleep(1)
            assert gateway.getbestblockhash() != stranger.getbestblockhash(), \
                f"one node of three has another network file, all reads come from its chain, and health is {health(gateway)['status']}"
        finally:
            running.__exit__()


@directly_asserting_case
def a_node_of_another_network_is_not_read_for_being_the_only_one_up():
    """docs/spec.md §2: only the network file's builders make blocks."""
    def heights(nodes, stranger):
        with Gateway([*nodes[:2], stranger], copies=2) as gateway:
            gateway.kill(), nodes[0].signal(signal.SIGSTOP), nodes[1].signal(signal.SIGSTOP), gateway.start()
            try:
                return [gateway.getblockcount()] if happens(gateway.answers, 8) else []
            finally:
                nodes[0].signal(signal.SIGCONT), nodes[1].signal(signal.SIGCONT)

    with Network(nodes=4, group=3) as (_, *nodes), Network(nodes=4, group=3) as theirs:
        theirs[0].mine(9)
        in_step(theirs)
        assert 9 not in heights(nodes, theirs[0]), "the gateway gave the height of another network's lone node"
        assert 9 not in heights(nodes, theirs[1]), "the gateway gave the height of a member of another network's group"


@directly_asserting_case
def no_pool_is_read_while_its_node_offers_its_records_again():
    """docs/replication.md: reads of the pool "show all that has been acknowledged"."""
    for options in ({"nodes": 2}, {"nodes": 4, "group": 3}):
        with Network(**options) as (builder, *nodes), Gateway(nodes, copies=len(nodes) // 2 + 1) as gateway:
            healthy(gateway)
            cheapest = Tx([coin(0)], 300)
            save_all(gateway, [cheapest] + [Tx([coin(k)], 1_000) for k in range(1, 30_000)], "sendrawtransaction", 500)
            # The builder's pool must be no help.
            for node in (builder, *nodes):
                node.kill()
            for node in (builder, *nodes):
                node.start(is_new_network=True)
            answers = []
            while len(answers) < 200:
                set_up(lambda: error_of(lambda: answers.append(gateway.gettxout(coin(0).txid, 0))) is None, "a read")
            assert not any(answers), f"{sum(map(bool, answers))} reads called a spent coin unspent, with {len(nodes)} nodes"


@directly_asserting_case
def pages_have_each_record_once_although_the_leader_changes():
    """docs/rpc.md, `listpackages`: only "a record that changes during a listing may be in it twice or not at all"."""
    with Network(nodes=4, group=3) as (_, *nodes), Gateway(nodes, copies=2) as gateway:
        healthy(gateway)
        save_all(gateway, [Tx([coin(k)], 1_000) for k in range(9_000)], per_batch=500)
        listed, page = [], {"next": None}
        while "next" in page:
            leader = leader_first(nodes)[0]
            leader.signal(signal.SIGSTOP)
            try:
                page = again(lambda: gateway.listpackages({"brief": True, "limit": 2_000, "after": page["next"]}))
            finally:
                leader.signal(signal.SIGCONT)
            listed += [entry["id"] for entry in page["packages"]]
            healthy(gateway)
        assert len(listed) == len(set(listed)) == 9_000, f"the pages had {len(listed)} entries, for {len(set(listed))} of 9000 records"


@directly_asserting_case
def a_listing_does_not_end_early():
    """docs/rpc.md, `listpackages`: only "a record that changes between two pages" may be on neither."""
    with Network(nodes=2) as (_, node):
        save_all(node, [Tx([coin(100_000 + k)], 500) for k in range(40_000)], per_batch=2_000)
        page = lambda: node.listpackages({"state": "pooled", "limit": 1, "brief": True})
        need(all("next" in page() for _ in range(200)), "control: a calm listing ended early")
        end, wallet = time.monotonic() + 10, Node(node.entry)

        def come_and_go():
            for k in range(1, 50_000):
                if time.monotonic() < end:
                    wallet.accept(tx := Tx([coin(k)], 5_000))
                    wallet.abandonpackage(tx.txid)

        (other := threading.Thread(target=come_and_go)).start()
        last = page()
        while "next" in last and time.monotonic() < end:
            last = page()
        end = 0
        other.join()
        assert "next" in last, f"the first page was {last}, which ends the listing"
