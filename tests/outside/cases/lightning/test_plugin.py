"""Core Lightning's plugin, as `lightningd` sees it."""
import time

from clients import Pay, outcome, start_group
from ferro import P2WPKH, Coin, Tx, coin
from harness import Net, Node, happens, need, promise, wait
from lightningd import Lightningd, commitment, fill
from listeners import linked
from verdicts import case, reporting_case

FUNDING = coin(1)


def armed(node: Node, funding: Coin = FUNDING) -> int:
    return len(node.listarmed({"txid": funding.txid, "vout": funding.vout})["armed"])


@case
def lightningd_is_told_to_conceal_the_wallets_password() -> None:
    """`listconfigs`, which a read-only rune allows, shows every option whose type is not `string-conceal`."""
    net = Net(1, 1)
    with net as (builder, relay):
        linked(builder, relay)
        lightningd = Lightningd(net, relay, [FUNDING]).start()
        lightningd.revoke(commitment(FUNDING, 1, 300))
        wait(lambda: armed(relay) == 1, "the arming")
        relay.abandonarmed({"txid": FUNDING.txid, "vout": FUNDING.vout})
        need(armed(relay) == 0, "the plugin's password does not end its penalties")
        kind = {it["name"]: it["type"] for it in lightningd.manifest["options"]}["ferro-auth"]
        promise(kind == "string-conceal", f"`ferro-auth` has the type `{kind}`, so `listconfigs` shows a password that disarms every penalty")


def is_spent(builder: Node, it: Coin) -> bool:
    return builder.gettxout(it.txid, it.vout, False) is None


@reporting_case
def close_gets_its_child_although_a_revoked_state_is_pooled(is_trigger: bool) -> str | None:
    net = Net(1, 1, block_vbytes=110_000)
    with net as (builder, relay):
        linked(builder, relay)
        lightningd = Lightningd(net, relay, [FUNDING]).start()
        revoked, ours = commitment(FUNDING, 1, 900), commitment(FUNDING, 2, 900)
        lightningd.revoke(revoked)
        wait(lambda: armed(relay) == 1, "the arming")
        fill([builder], 10_000, 2_000)
        if is_trigger:
            builder.sendrawtransaction(revoked.hex)
            wait(lambda: relay.holds(revoked), "the revoked state")
        sent = lightningd.force_close(ours, coin(2), 40_000)
        for block in range(10):
            time.sleep(0.5)
            builder.mine()
            if is_spent(builder, FUNDING):
                return None
            fill([builder], 20_000 + 1_000 * block, 1_000)
            relay.reaches(builder.height())
            for tx in sent:
                lightningd.send(tx)
        [close] = lightningd.status()["closes"]
        return f"the channel is still open after 10 blocks, and its commitment has no child: {close['refusal']}"


@reporting_case
def status_counts_only_penalties_that_the_node_has(is_trigger: bool) -> str | None:
    """The node goes back to a backup of a moment before, as docs/replication.md says to do after a lost disk."""
    net = Net(1, 1)
    with net as (builder, relay):
        linked(builder, relay)
        lightningd = Lightningd(net, relay, [FUNDING]).start()
        states = [commitment(FUNDING, number, 300) for number in range(1, 6)]
        justices = [lightningd.revoke(states[0])]
        wait(lambda: armed(relay) == 1, "the first arming")
        need(relay.command("packages", "backup", relay.dir / "packages.jsonl").returncode == 0, "no backup was made")
        justices += [lightningd.revoke(state) for state in states[1:]]
        wait(lambda: armed(relay) == 5 == lightningd.status()["armed"], "the armings")
        relay.replace_disk() if is_trigger else relay.kill()
        relay.again().reaches(1)
        if is_trigger:
            restore = relay.command("packages", "restore", relay.dir / "packages.jsonl")
            need(restore.returncode == 0, f"the restore failed: {restore.stderr}")
        lightningd.kill()
        builder.mine()
        relay.reaches(2)
        lightningd.start().block_added(2)
        time.sleep(3)
        status, count = lightningd.status(), armed(relay)
        builder.block(states[-1])
        is_punished = happens(lambda: builder.holds(justices[-1]), 5)
        if (status["armed"] == count or status["error"]) and (is_punished or is_trigger):
            return None
        return f"`ferro-status` has armed {status['armed']} and error {status['error']}, while the node has {count}. Punished: {is_punished}"


@reporting_case
def penalties_are_armed_whatever_the_length_of_the_directory(is_trigger: bool) -> str | None:
    net = Net(1, 1)
    with net as (builder, relay):
        linked(builder, relay)
        lightningd = Lightningd(net, relay, [FUNDING], "l" * (100 if is_trigger else 1)).start()
        state = commitment(FUNDING, 1, 300)
        justice = lightningd.revoke(state)
        happens(lambda: armed(relay) == 1, 5)
        status = lightningd.status()
        lightningd.kill()
        builder.block(state)
        if happens(lambda: builder.holds(justice), 5):
            return None
        return f"the cheat is not punished: {status['queued']} queued, {status['error']}"


@reporting_case
def close_gets_its_child_at_a_groups_sole_survivor(is_trigger: bool) -> str | None:
    """The same package by `submitpackage`, at the same gateway, is the second control."""
    net = Net(1, 3, block_vbytes=110_000)
    with net as (builder, *members):
        builder.start().reaches(0)
        builder.mine()
        gateway = start_group(builder, members)
        lightningd = Lightningd(net, gateway, [FUNDING]).start()
        fill([builder], 10_000, 3_000)
        for member in members[:2 if is_trigger else 1]:
            member.kill()
        time.sleep(3)
        parent = Tx([coin(5)], 900, outputs=2)
        outcome(gateway.submitpackage, [parent.hex, Tx([parent.out(1), coin(6)], 40_000).hex])
        said = outcome(lightningd.force_close, commitment(FUNDING, 2, 900), coin(2), 40_000, 15)
        time.sleep(2)
        builder.mine(2)
        need(is_spent(builder, coin(5)), "the gateway did not carry a plain package")
        wait(lambda: lightningd.call("getrawblockbyheight", {"height": 3})["block"], "the plugin to give the new blocks")
        return None if is_spent(builder, FUNDING) else f"the close missed the blocks that took a plain package: {said}. {lightningd.log[-1:]}"


@reporting_case
def penalties_of_a_splice_do_not_hold_up_a_close(is_trigger: bool) -> str | None:
    """4,000 payments during a splice revoke 16,000 commitments. Here they queue while the node is down."""
    net = Net(1, 1)
    with net as (builder, relay):
        linked(builder, relay)
        lightningd = Lightningd(net, relay, [FUNDING, coin(3)]).start()
        lightningd.splices = [{"funding_txid": "11" * 32, "funding_outnum": 0}] * is_trigger
        relay.kill()
        for number in range(16_000):
            lightningd.revoke(commitment(FUNDING, number, 300))
        relay.again().reaches(1)
        began = time.monotonic()
        wait(lambda: lightningd.status()["queued"] <= 4_000, "most armings", 300)
        closing = time.monotonic()
        need(len(lightningd.force_close(commitment(coin(3), 1, 900), coin(2), 5_000, 300)) == 2, "the close was refused")
        close_s = time.monotonic() - closing
        wait(lambda: lightningd.status()["queued"] == 0, "the armings", 300)
        return None if close_s < 2 else f"another channel's close took {close_s:.0f} s, and the queue {time.monotonic() - began:.0f} s"


@reporting_case
def status_shows_the_builders_refusal_of_a_close_that_is_sent_again(is_trigger: bool) -> str | None:
    """The partner pins the commitment at the builder, and the relay has no room for the pin. At each block `lightningd` sends
    both again at once, and the commitment gets there last, because the plugin first writes it to its file."""
    net = Net(1, 1, block_vbytes=110_000)
    with net as (builder, relay):
        builder.start().reaches(0)
        builder.mine()
        relay.start(addnode=[builder], settings="[pool]\nmax_vbytes = 330_000\n").reaches(1)
        fill([builder, relay], 10_000, 1_500)
        fill([builder, relay], 20_000, 1_500, 3)
        lightningd, ours = Lightningd(net, relay, [FUNDING]).start(), commitment(FUNDING, 2, 900)
        need(lightningd.send(ours)["success"], "the commitment was refused")
        wait(lambda: builder.holds(ours), "the commitment")
        first = Pay([ours.out(0)], 200_000, [P2WPKH], extra=[(0, b"\x6a" + bytes(99_000))])
        rest = 101_000 - ours.vsize - first.vsize
        builder.accept(first, Tx([first.out(0)], 2 * rest, pad=rest - 130))
        child = Pay([coin(2), ours.out(1)], 3_000, [P2WPKH])
        need(lightningd.send(child)["success"], "the relay refused the child")
        wait(lambda: lightningd.status()["closes"][0]["package"]["builders"]["refusing"], "the builder's refusal")
        for tx in [child, ours] if is_trigger else [child]:
            lightningd.send(tx)
        time.sleep(3)
        [close] = lightningd.status()["closes"]
        need(not builder.holds(child), "the builder has the child")
        if close["refusal"] or close["package"]["builders"]["refusing"]:
            return None
        return f"the builder refuses the child, but `ferro-status` names it with no refusal, and has {close['package']['builders']}"


@reporting_case
def plugin_starts_while_the_last_one_is_ending(is_trigger: bool) -> str | None:
    """`lightningd` ends this plugin by closing its input, and does not wait for it. In the control the restart does."""
    net = Net(1, 1)
    with net as (builder, relay):
        linked(builder, relay)
        lightningd, complaints = Lightningd(net, relay, [FUNDING]), []
        for number in range(10):
            lightningd.start().revoke(commitment(FUNDING, number, 300))
            last = lightningd.process
            last.stdin.close()
            if not is_trigger:
                last.wait(30)
            complaints += filter(None, [lightningd.start(must=False).complaint])
            lightningd.kill()
            last.wait(30)
        return f"{len(complaints)} restarts of 10 failed: {complaints[0].split(': ', 2)[-1]}" if complaints else None


@reporting_case
def clean_stop_leaves_no_penalty_unarmed(is_trigger: bool) -> str | None:
    """A busy `lightningd` is stopped as a state is revoked, while the node is up. In the control it has been idle."""
    net = Net(1, 1)
    with net as (builder, relay):
        linked(builder, relay)
        lightningd, state = Lightningd(net, relay, [FUNDING]).start(), commitment(FUNDING, 2, 300)
        lightningd.revoke(commitment(FUNDING, 1, 300))
        wait(lambda: armed(relay) == 1, "the first arming")
        lightningd.is_stopping = is_trigger
        justice = lightningd.revoke(state)
        time.sleep(0 if is_trigger else 1)
        lightningd.stop()
        builder.block(state)
        return None if happens(lambda: builder.holds(justice), 5) else "a cheat with the last revoked state is not punished after a clean stop"


@reporting_case
def plugin_keeps_the_order_of_broadcasts(is_trigger: bool) -> str | None:
    """The stock backend finishes one call before it reads the next. In the control the child waits for its parent's answer."""
    net = Net(1, 1)
    with net as (builder, relay):
        linked(builder, relay)
        lightningd, refusals = Lightningd(net, relay, [FUNDING]).start(), []
        for number in range(40):
            parent = Tx([coin(100 + number)], 500)
            (lightningd.ask if is_trigger else lightningd.call)("sendrawtransaction", {"tx": parent.hex, "allowhighfees": False})
            refusals += filter(None, [lightningd.send(Tx([parent.out(0)], 500))["errmsg"]])
        return f"{len(refusals)} children of 40 overtook their parents: {refusals[0][:30]}" if refusals else None
