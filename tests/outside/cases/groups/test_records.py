import time

from clients import Electrum, SMALL_POOL, Wallet, crowd, outcome, rescue, start_group
from common import hexes
from ferro import Tx, coin
from harness import Net, happens, need, promise, wait
from members import Group, listen
from verdicts import case


@case
def closes_sent_singly_reach_the_builder_in_time_without_a_majority():
    net = Net(1, 3)
    with net as (builder, *members):
        gateway = start_group(builder.start().reaches(0), members)
        server = Electrum(net, gateway).start().reaches(0)
        members[0].kill(), members[1].kill()
        time.sleep(2)

        def seconds_for(send, rescues):
            began = time.monotonic()
            send([tx for pair in rescues for tx in pair])
            wait(lambda: all(builder.holds(child) for _, child in rescues), "the closes", 40)
            return time.monotonic() - began
        control = seconds_for(lambda txs: [outcome(gateway.sendrawtransaction, tx.hex) for tx in txs], [rescue(n) for n in range(4)])
        need(control < 10, f"over JSON-RPC they took {control:.1f} s")
        with Wallet(server) as wallet:
            took = seconds_for(lambda txs: wallet.send(*[wallet.request("blockchain.transaction.broadcast", tx.hex) for tx in txs]),
                               [rescue(n) for n in range(4, 8)])
        promise(took < 10, f"four closes took {took:.1f} s, against {control:.1f} s at the gateway itself")


@case
def a_group_tests_a_cheaper_rival_of_a_waiting_record_as_it_judges_it():
    with Net(1, 3) as (builder, *members):
        gateway = start_group(builder.start().reaches(0), members, SMALL_POOL)

        def verdicts(number):
            gateway.accept(Tx([coin(number)], 2_000, outputs=2))
            cheaper = [Tx([coin(number)], 1_000, outputs=2).hex]
            return gateway.testmempoolaccept(cheaper, 0)[0].get("refusal"), gateway.submitpackage(cheaper, 0).get("refusal")
        tested, judged = verdicts(0)
        need(tested == judged and "shortfall_sat" in judged, "the control differs")
        builder.mine()
        gateway.reaches(1)
        crowd(builder, members)
        tested, judged = verdicts(1)
        promise(tested == judged and (not judged or "shortfall_sat" in judged), f"the test's refusal is {tested}, and the submission's {judged}")


def is_beaten_parent_offered(has_reorganization):
    with Net(relays=1) as (builder, relay):
        builder.start().reaches(0).mine(1)
        relay.start(addnode=[builder]).reaches(1)

        def package(fee):
            parent = Tx([coin(0)], fee, anchor=True)
            return parent, Tx([parent.anchor, coin(1)], fee)
        (parent, child), bump = package(1_000), package(5_000)
        relay.accept(parent, child)
        if has_reorganization:
            undone = builder.block(Tx([coin(1)], 200))
            wait(lambda: relay.getpackagestatus(child.txid)["state"] == "conflicted", "the conflict")
            builder.invalidateblock(undone)
        builder.block(), builder.block(), relay.reaches(3)
        wait(lambda: relay.holds(child), "the package to be pooled again")
        relay.accept(*bump)
        need(not relay.listpackages({"txid": child.txid})["packages"], "the bump did not supersede the package")
        relay.abandonpackage(bump[1].txid)
        relay.stop(), builder.stop(), builder.again(), relay.again()
        builder.reaches(3), relay.reaches(3)
        return happens(lambda: builder.holds(parent), 4)


@case
def bump_ends_the_remainder_of_an_undone_conflict():
    need(not is_beaten_parent_offered(False), "the beaten parent came back with no reorganization")
    promise(not is_beaten_parent_offered(True), "a parent that was beaten, and whose bump was abandoned, is sent to the builder again")


def child_after_a_restart(was_beaten):
    """The parent pays 1 sat/vB and its child 100. After the restart, pools ask for 5."""
    with Net() as (builder,):
        builder.start().reaches(0).mine(1)
        parent = Tx([coin(0)], 200)
        child = Tx([parent.out(0)], 11_000)
        if was_beaten:
            builder.accept(parent, child), builder.accept(bump := Tx([coin(0)], 20_000))
            builder.abandonpackage(bump.txid)
            builder.stop(), builder.again().reaches(1)
        builder.accept(parent), builder.accept(child)
        builder.stop(), builder.start(settings="[pool]\nmin_relay_sat_per_vbyte = 5\n").reaches(1)
        need(all(it["allowed"] for it in builder.testmempoolaccept(hexes([parent, child]))), "the pool would not take the two")
        happens(lambda: builder.holds(child), 5)
        return builder.getpackagestatus(child.txid)


@case
def child_that_is_saved_again_pays_for_a_parent_that_is_saved_again():
    need(child_after_a_restart(False)["state"] == "pooled", "the child stayed out with no earlier bump")
    status = child_after_a_restart(True)
    promise(status["state"] == "pooled", f"both were acknowledged after the bump ended, and the child is not offered: {status.get('refusal')}")


def records_left_after_burial(pause):
    """Blocks reach the members 0.3 s after the builder's heartbeats, as they do over several hops."""
    with Group(relays=4, settings=["[saved]\nkeep_blocks = 2\n"] * 3, is_far=True) as group:
        payments = [Tx([coin(n)], 1_000) for n in range(2_000)]
        need(all("result" in it for it in group.gateway.batch([("sendrawtransaction", tx.hex) for tx in payments])), "a payment was refused")
        group.block(*payments), group.block()
        for (a, b), route in group.routes.items():
            route.delay = 0.3 if (a, b) == (group.others[1], group.builder) else 0.04 if a in group.members and b in group.members else 0
        group.block()
        time.sleep(pause)
        group.block(), group.block()

        def left():
            return group.gateway.listpackages({"brief": True, "limit": 1})["total"]
        happens(lambda: not left(), 6, 0.2)
        return left()


@case
def group_ends_buried_records_although_another_block_comes():
    need(records_left_after_burial(4) == 0, "records were left although the blocks were far apart")
    left = records_left_after_burial(0)
    promise(left == 0, f"{left} of 2000 records outlast `saved.keep_blocks`")


def disarming_of_a_fired_record(fee):
    """Only one follower pools what pays under 10 sat/vB. Returns what was listed as armed, and the endings that were told."""
    with Group(settings=["", *["[pool]\nmin_relay_sat_per_vbyte = 10\n"] * 2]) as group:
        gateway, low, funding = group.gateway, group.members[0], {"txid": coin(0).txid, "vout": 0}
        group.depose(low)
        cheat, events = Tx([coin(0)], fee), listen(gateway)
        justice = Tx([cheat.out(0)], fee)
        gateway.armpackage([justice.hex], funding), group.builder.accept(cheat)
        wait(lambda: group.builder.holds(justice), "the justice")
        happens(lambda: not gateway.listarmed(funding)["armed"], 3)
        listed = len(gateway.listarmed(funding)["armed"])
        gateway.abandonarmed(funding)
        time.sleep(1)
        need(gateway.getpackagestatus(justice.txid)["state"] in ("pooled", "waiting"), "what had fired did not go on")
        return listed, [it["reason"] for it in events if it["event"] == "ended"]


@case
def record_that_a_follower_fired_is_no_longer_armed():
    need(disarming_of_a_fired_record(5_000) == (0, []), "it stayed armed although every member fired it")
    listed, endings = disarming_of_a_fired_record(200)
    promise(not listed and not endings, f"it has fired and is still offered, but {listed} is listed as armed and the stream tells {endings}")


def records_after_a_channel_is_buried(is_abandoned):
    with Net() as (builder,):
        builder.start(settings="[saved]\nkeep_blocks = 3\n").reaches(0).mine(1)
        for state in range(20):
            justice = Tx([Tx([coin(0)], 1_000 + state).out(0)], 1_000)
            builder.armpackage([justice.hex], {"txid": coin(0).txid, "vout": 0})
            if is_abandoned:
                builder.abandonpackage(justice.txid)
        builder.block(Tx([coin(0)], 500))
        time.sleep(0.5)
        builder.mine(10)

        def records():
            return sum(builder.getstatus()["node"]["records"].values())
        happens(lambda: not records(), 3)
        return records()


@case
def abandonments_of_armed_records_end_with_their_channel():
    need(records_after_a_channel_is_buried(False) == 0, "blocks did not end the armed records")
    left = records_after_a_channel_is_buried(True)
    promise(left == 0, f"{left} of 20 abandonments outlast the blocks that would have ended their records")
