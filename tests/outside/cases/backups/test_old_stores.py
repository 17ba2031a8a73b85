"""A store that is old or damaged does not pass for current."""
import shutil
import time
from pathlib import Path

from closes import arm_channel, builder_and_relay, channel_state, is_confirmed, packages, state_that_confirms
from common import hexes
from ferro import Tx, coin
from groups import Group, fee_at, point, state
from harness import Net, Node, happens, need, wait
from operators import ALICE, WALLET, arm_state, configure, gateway_for, is_healthy, start_members, succeed, timed_close
from providers import Client, said, succeeds
from storage import mark_complete, state as state_or_code
from verdicts import reporting_case


@reporting_case
def a_restore_publishes_no_revoked_state(is_trigger: bool) -> str | None:
    """The trigger is one more state between the backup and the loss. The files beside the key survive. The control releases its latest state."""
    with builder_and_relay() as (builder, node):
        file = node.dir / "backup.jsonl"
        succeeds(arm_channel(node, 1))
        if is_trigger:
            packages(node, "backup", file)
        succeeds(arm_channel(node, 2))
        if not is_trigger:
            packages(node, "backup", file)
        node.wipe()
        node.again().reaches(1)
        need(node.health()[0] == 503, "the node does not know of its loss")
        printed = packages(node, "restore", file)
        health = node.health()[0]
        if not is_trigger:
            node.markcomplete(True)
        if (confirmed := state_that_confirms(builder)) == 1:
            return f"state 1 confirmed, although state 2 was acknowledged. The restore said '{printed}', and /health was {health}"
        need(is_trigger or confirmed == 2, "the latest state did not fire")
    return None


@reporting_case
def the_manuals_recovery_of_a_group_publishes_no_revoked_state(is_trigger: bool) -> str | None:
    """docs/replication.md: "Back up any survivor. Empty and start all the members, restore your last backup, and add the survivor's
    with `--merge`." Nothing is lost. The control takes the two files in the other order."""
    with Group() as group:
        gateway, survivor, last, survivors = group.gateway, group.members[0], group.net.dir / "last.jsonl", group.net.dir / "survivor.jsonl"
        succeeds(arm_channel(gateway, 1))
        packages(gateway, "backup", last)
        succeeds(arm_channel(gateway, 2, lock_height=100))
        group.builder.mine(20), [it.reaches(21) for it in group.members]
        [it.wipe() for it in group.members[1:]]
        packages(survivor, "backup", survivors)
        survivor.wipe()
        mark_complete(*(it.again() for it in group.members))
        group.is_well()
        first, second = (last, survivors) if is_trigger else (survivors, last)
        packages(gateway, "restore", first)
        time.sleep(1)
        packages(gateway, "restore", "--merge", second)
        time.sleep(1), group.builder.mine()
        if is_confirmed(group.builder, channel_state(1)[0]):
            return "the revoked state was sent between the two restores, and confirmed, although the survivor had the later one"
    return None


@reporting_case
def a_restore_of_an_older_backup_denies_no_acknowledged_payment(is_trigger: bool) -> str | None:
    """The node knows that it wrote more after the backup: only `saved/` is lost, and `store` has the position."""
    with builder_and_relay() as (builder, node):
        file, earlier, later = node.dir / "backup.jsonl", Tx([coin(1)], 2_000), Tx([coin(2)], 2_000)
        node.accept(earlier)
        if is_trigger:
            packages(node, "backup", file)
        node.accept(later)
        if not is_trigger:
            packages(node, "backup", file)
        node.kill(), builder.stop(), shutil.rmtree(node.data / "saved")
        builder.again(), node.again().reaches(1)
        need(state(node, later) == -28, "the node does not know of its loss")
        printed = packages(node, "restore", file)
        if not happens(lambda: builder.holds(later), 5) and state(node, later) == -5:
            return f"after '{printed}' an acknowledged payment is -5, nobody offers it, and /health is {node.health()[0]}"
    return None


@reporting_case
def an_old_copy_of_the_data_directory_is_noticed(is_trigger: bool) -> str | None:
    """The control puts back only the old `saved/`. The trigger puts back all of `data`. The files beside the key stay."""
    with builder_and_relay() as (builder, node):
        lost = Tx([coin(7)], 2_000)
        succeeds(arm_channel(node, 1))
        node.back_up(), node.again().reaches(1)
        succeeds(arm_channel(node, 2))
        node.accept(lost)
        node.stop(), builder.stop()
        if is_trigger:
            node.roll_back()
        else:
            shutil.rmtree(node.data / "saved"), shutil.copytree(node.dir / "backup" / "saved", node.data / "saved")
        builder.again(), node.again().reaches(1)
        health, status = node.health()[0], state(node, lost)
        confirmed = state_that_confirms(builder)
        if health == 200 or status == -5 or confirmed == 1:
            return f"/health is {health}, an acknowledged payment is {status}, and state {confirmed} confirmed where 2 was the latest"
    return None


@reporting_case
def old_copies_of_every_members_directory_are_noticed(is_trigger: bool) -> str | None:
    """The control puts back one member's old directory, and the trigger all three. The files beside the keys stay."""
    with Group() as group:
        succeeds(arm_channel(group.gateway, 1))
        time.sleep(1)
        [it.back_up() for it in group.members], [it.again() for it in group.members]
        group.is_well()
        succeeds(arm_channel(group.gateway, 2))
        group.gateway.accept(payment := Tx([coin(9)], 2_000))
        time.sleep(1)
        [it.kill() for it in group.members], [it.roll_back() for it in group.members[:3 if is_trigger else 1]]
        [it.again() for it in group.members]
        happens(lambda: state(group.gateway, payment) != -28, 15), time.sleep(2)
        health, status = group.gateway.health()[0], state(group.gateway, payment)
        confirmed = state_that_confirms(group.builder)
        if status == -5 or confirmed == 1:
            return f"/health is {health}, an acknowledged payment is {status}, and state {confirmed} confirmed where 2 was the latest"
    return None


@reporting_case
def a_group_whose_directories_are_all_emptied_knows_of_its_loss(is_trigger: bool) -> str | None:
    """The control is a lone node. In both, the files beside the keys stay."""
    payment = Tx([coin(1)], 2_000)
    if not is_trigger:
        with builder_and_relay() as (_, node):
            node.accept(payment), node.wipe(), node.again().reaches(1)
            return None if (node.health()[0], state(node, payment)) == (503, -28) else "a lone node does not notice"
    with Group() as group:
        group.gateway.accept(payment)
        [member.wipe() for member in group.members]
        [member.again() for member in group.members]
        if happens(lambda: state(group.gateway, payment) == -5, 20):
            time.sleep(2)
            return f"an acknowledged payment is {state(group.gateway, payment)}, and the gateway's /health is {group.gateway.health()[0]}"
    return None


@reporting_case
def key_files_that_were_copied_at_the_install_show_a_later_loss(is_trigger: bool) -> str | None:
    """docs/operating.md: "Copy these small files with the key". The control copies them after the first payment, and the trigger before."""
    with builder_and_relay() as (_, node):
        def copy() -> dict[Path, bytes]:
            return {it: it.read_bytes() for it in node.dir.glob("node.key*")}
        before = copy()
        node.accept(payment := Tx([coin(1)], 2_000))
        kept = before if is_trigger else copy()
        node.replace_disk()
        [path.write_bytes(data) for path, data in kept.items()]
        health, status = node.again().reaches(1).health()[0], state(node, payment)
        return None if (health, status) == (503, -28) else f"/health is {health}, and an acknowledged payment is {status}"


def segment(node: Node) -> Path:
    return max((node.data / "saved").glob("*.segment"))


def written(node: Node) -> int:
    time.sleep(0.5)
    return len(segment(node).read_bytes().rstrip(b"\0"))


@reporting_case
def one_bad_sector_makes_no_wallet_pay_twice(is_trigger: bool) -> str | None:
    """The wallet abandons a payment that no other pool has, and pays with another coin. The control damages another block of 4 KiB."""
    with builder_and_relay() as (builder, node):
        cancelled, instead = Tx([coin(1)], 2_000), Tx([coin(2)], 2_000)
        fillers = (Tx([coin(n)], 2_000) for n in range(100, 1_000))

        def fill_past(position: int) -> None:
            while written(node) < position:
                node.accept(next(fillers)), node.accept(next(fillers))
        builder.stop()
        node.accept(cancelled), fill_past(4_096)
        node.abandonpackage(cancelled.txid), fill_past(3 * 4_096)
        node.accept(instead), node.stop()
        with segment(node).open("r+b") as file:
            file.seek(4_096 if is_trigger else 2 * 4_096), file.write(bytes(4_096))
        builder.again(), node.again().reaches(1)
        wait(lambda: builder.holds(instead), "the second payment")
        need(node.health()[0] == 503, "the damage was not noticed")
        happens(lambda: builder.holds(cancelled), 3)
        builder.mine()
        if is_confirmed(builder, cancelled) and is_confirmed(builder, instead):
            return "the abandoned payment and the one that was made in its place both confirmed, while the node knew of its damage"
    return None


@reporting_case
def one_flipped_bit_fires_no_disarmed_record(is_trigger: bool) -> str | None:
    """The bit is in the tombstone. The deletion of the row, in the same commit, is intact. The control flips a bit in a later payment."""
    with builder_and_relay() as (builder, node):
        other = Tx([coin(7)], 2_000)
        succeeds(said(lambda: node.armpackage(hexes(channel_state(1)), point(coin(0)))))
        node.abandonarmed(point(coin(0)))
        after = written(node)
        node.accept(other), node.accept(Tx([coin(8)], 2_000)), node.stop()
        data = bytearray(segment(node).read_bytes())
        data[data.rindex(bytes.fromhex(coin(0).txid)[::-1], 0, after) if is_trigger else data.index(bytes.fromhex(other.hex))] ^= 1
        segment(node).write_bytes(data)
        need(node.again().reaches(1).health()[0] == 503, "the damage was not noticed")
        return state_that_confirms(builder) and "the close that was disarmed has confirmed, while the node knew of its damage"


@reporting_case
def a_justice_that_was_armed_after_a_loss_outlasts_a_resent_payment(is_trigger: bool) -> str | None:
    """A ladder is armed, and then an earlier, acknowledged package is sent again. The trigger is a loss before both, with a restore after."""
    with builder_and_relay() as (builder, node):
        cheat = Tx([coin(0)], 1_000)
        first, rungs = Tx([cheat.out(0)], 3_000), [Tx([cheat.out(0)], fee, outputs=2, locktime=3) for fee in (2_000, 50_000, 500_000)]
        node.accept(cheat), node.accept(first)
        packages(node, "backup", file := node.dir / "backup.jsonl")
        if is_trigger:
            node.wipe(), node.again().reaches(1)
            wait(lambda: node.holds(cheat), "the pool to refill")
        succeeds(said(lambda: node.armladder([], hexes(rungs), 20, point(coin(0)))))
        node.accept(first)
        packages(node, "restore", file)
        time.sleep(1)
        if (status := state(node, rungs[0])) != "armed":
            return f"the ladder that was armed last is {status}, and /health is {node.health()[0]}"
    return None


def flip_first_copy(node: Node, tx: Tx) -> None:
    data = bytearray(segment(node).read_bytes())
    data[data.index(bytes.fromhex(tx.hex))] ^= 1
    segment(node).write_bytes(data)


@reporting_case
def an_intact_ladder_outbids_its_rival_after_unrelated_damage(is_trigger: bool) -> str | None:
    """The rival comes while the node is down. The trigger is one flipped bit in a payment that was saved before the ladder."""
    with builder_and_relay() as (builder, node):
        unrelated, rungs = Tx([coin(7)], 2_000), [Tx([coin(1)], 1_000 << n) for n in range(11)]
        node.accept(unrelated)
        succeeds(said(lambda: node.submitladder([], hexes(rungs), 50)))
        wait(lambda: builder.holds(rungs[0]), "the first rung")
        node.stop()
        builder.accept(rival := Tx([coin(1)], 2_500, outputs=2))
        if is_trigger:
            flip_first_copy(node, unrelated)
        node.again().reaches(1)
        if happens(lambda: fee_at(builder, rungs), 20):
            return None
        builder.mine(), node.reaches(2)
        need(is_confirmed(builder, rival), "the rival did not confirm")
        return f"after 20 s a rival of 2,500 sat confirmed against an intact ladder that reaches 1,024,000, which is {state(node, rungs[0])}"


@reporting_case
def an_intact_timed_close_fires_after_unrelated_damage(is_trigger: bool) -> str | None:
    """The trigger is one flipped bit in a payment that was saved before the arming, so no later state can have been lost."""
    with builder_and_relay() as (builder, node):
        node.accept(unrelated := Tx([coin(7)], 2_000))
        succeeds(arm_channel(node, 1))
        node.stop()
        if is_trigger:
            flip_first_copy(node, unrelated)
        node.again().reaches(1)
        if state_that_confirms(builder):
            return None
        builder.mine(5), node.reaches(builder.height()), time.sleep(5)
        return f"six blocks after its lock ended the close is {state(node, channel_state(1)[1])}, and `listatrisk` has {node.listatrisk()['records']}"


@reporting_case
def recovery_by_the_manual_publishes_no_revoked_state(is_manuals_order: bool) -> str | None:
    """replication.md: "restore your last backup, and add the survivor's with `--merge`". The control takes the survivor's first."""
    with Net(relays=3) as (builder, *members):
        builder.start().reaches(0).mine()
        start_members(members, builder)
        gateway = gateway_for(members)
        wallet, nightly, survivors = Client(gateway, ALICE), builder.dir / "nightly", builder.dir / "survivor"
        revoked, latest = timed_close(1, 41, 5), timed_close(1, 42, 500)
        need(arm_state(wallet, 1, 41, revoked) == "success", "state 41 was not armed")
        succeed(gateway, "packages", "backup", nightly)
        need(arm_state(wallet, 1, 42, latest) == "success", "state 42 was not armed")
        builder.mine(8)
        [member.reaches(9) for member in members]
        time.sleep(1)
        [member.replace_disk() for member in members[1:]]
        succeed(members[0], "packages", "backup", survivors)
        members[0].replace_disk()
        [member.again() for member in members]
        wait(lambda: is_healthy(gateway), "the empty group", 40)
        first, second = (nightly, survivors) if is_manuals_order else (survivors, nightly)
        succeed(gateway, "packages", "restore", first)
        time.sleep(1)
        succeed(gateway, "packages", "restore", second, "--merge")
        time.sleep(2)
        states = state_or_code(gateway, revoked[1]), state_or_code(gateway, latest[1])
        builder.mine()
        if builder.gettxout(revoked[0].txid, 1, False):
            return f"revoked state 41 has confirmed; after both restores states 41 and 42 were {states}"
        return None


@reporting_case
def group_that_returns_to_its_stand_in_publishes_no_revoked_state(has_lock_ended: bool) -> str | None:
    """replication.md: "Let a lone node stand in for the group". In the control the group is back before the old state's locktime."""
    with Net(relays=4) as (builder, stand_in, *members):
        builder.start().reaches(0).mine()
        start_members(members, builder)
        gateway, backup = gateway_for(members), builder.dir / "backup"
        revoked, latest = timed_close(1, 41, 10), timed_close(1, 42, 500)
        need(arm_state(Client(gateway, WALLET), 1, 41, revoked) == "success", "state 41 was not armed")
        succeed(gateway, "packages", "backup", backup)
        [member.kill() for member in members]
        succeed(configure(stand_in, builder).reaches(1), "packages", "restore", backup)
        if "markcomplete" not in said(Client(stand_in, WALLET).armpackage, hexes(latest), point(coin(1)), slot="channel-1", sequence=42):
            return "the stand-in took state 42, although the group could start by itself and fire 41"
        stand_in.markcomplete()
        need(arm_state(Client(stand_in, WALLET), 1, 42, latest) == "success", "state 42 was not armed")
        builder.mine(12 if has_lock_ended else 2)
        succeed(stand_in, "packages", "backup", builder.dir / "stand-in")
        stand_in.stop()
        [succeed(member, "node", "--doubt") for member in members]
        [member.again() for member in members]
        wait(lambda: is_healthy(gateway), "the group", 40)
        time.sleep(2)
        succeed(gateway, "packages", "restore", builder.dir / "stand-in", "--merge")
        time.sleep(2)
        states = state_or_code(gateway, revoked[1]), state_or_code(gateway, latest[1])
        builder.mine(12), time.sleep(2), builder.mine()
        if builder.gettxout(revoked[0].txid, 1, False):
            return f"revoked state 41 has confirmed; after the merge states 41 and 42 were {states}"
        return None
