"""A record that was armed again with other terms stays ended in a restore."""
import time

from common import hexes
from ferro import Tx, coin
from harness import Net, happens, need, wait
from operators import OPERATOR, WALLET, arm_state, configure, succeed, timed_close, tried
from providers import Client
from releases import last_release
from storage import flip, pair
from storage import point as genesis_point
from storage import state as state_or_code
from verdicts import reporting_case


@reporting_case
def restore_brings_no_lower_state_beside_a_higher_one(has_fired: bool) -> str | None:
    """spec.md: lower sequences "are refused from then on, in a restore too". In the control the backup has state 41 still armed."""
    with Net(relays=1) as (builder, relay):
        builder.start().reaches(0).mine()
        configure(relay, builder).reaches(1)
        wallet, backup = Client(relay, WALLET), builder.dir / "backup"
        revoked, latest = timed_close(1, 41, 3), timed_close(1, 42, 500)
        # For now the builder asks too much for the close, so that stays unconfirmed.
        builder.stop()
        builder.start(settings="[pool]\nmin_relay_sat_per_vbyte = 100\n").reaches(1)
        need(arm_state(wallet, 1, 41, revoked) == "success", "state 41 was not armed")
        if not has_fired:
            succeed(relay, "packages", "backup", backup)
        builder.mine(3), relay.reaches(4)
        wait(lambda: state_or_code(relay, revoked[1]) != "armed", "state 41 to fire")
        if has_fired:
            succeed(relay, "packages", "backup", backup)
        relay.replace_disk(), builder.stop(), builder.start().reaches(4), relay.again().reaches(4)
        need(arm_state(wallet, 1, 42, latest) == "success", "state 42 was not armed before the restore")
        need(not builder.holds(revoked[0]), "the builder has state 41 before the restore")
        succeed(relay, "packages", "restore", backup, "--merge")
        if happens(lambda: builder.holds(revoked[0]), 4):
            return f"the builder holds state 41, which is {state_or_code(relay, revoked[1])} while state 42 is {state_or_code(relay, latest[1])}"
        return None


@reporting_case
def latest_state_can_be_armed_again_after_damage(has_lock_ended: bool) -> str | None:
    """operating.md: "have the wallets submit everything again and then call `markcomplete`"."""
    with Net(relays=1) as (builder, relay):
        pair(builder, relay)
        wallet, revoked, latest = Client(relay, OPERATOR), timed_close(1, 41, 8), timed_close(1, 42, 500)
        need(arm_state(wallet, 1, 41, revoked) == "success", "state 41 was not armed")
        relay.accept(Tx([coin(8)], 20_000, pad=8_000))
        need(arm_state(wallet, 1, 42, latest) == "success", "state 42 was not armed")
        relay.accept(Tx([coin(9)], 20_000, pad=8_000))
        builder.mine(10 if has_lock_ended else 1), relay.reaches(builder.height())
        relay.stop()
        with open(next((relay.data / "saved").glob("*.segment")), "r+b") as file:
            file.seek(file.read().index(bytes.fromhex(latest[0].hex)) // 4_096 * 4_096), file.write(bytes(4_096))
        relay.again().reaches(builder.height())
        need(relay.health()[0] == 503 and state_or_code(relay, revoked[1]) == "armed", "the lost page has not brought state 41 back")
        reply = tried(lambda: arm_state(wallet, 1, 42, latest))
        relay.markcomplete()
        [builder.block() for _ in range(10)]
        if happens(lambda: builder.holds(revoked[0]), 4):
            return f"state 42 got {str(reply)[:70]}…, and after `markcomplete` the builder holds revoked state 41"
        return None


@reporting_case
def state_that_was_given_its_slot_later_stays_ended_in_a_restore(is_from_before_slots: bool) -> str | None:
    """The changelog has wallets give their timed closes a slot. In the control state 41 has had it from the start."""
    with Net(relays=1) as (builder, relay):
        wallet, backup = Client(relay, OPERATOR), builder.dir / "backup"
        revoked, latest, unrelated = timed_close(1, 41, 5), timed_close(1, 42, 500), Tx([coin(9)], 2_000)
        if is_from_before_slots:
            with last_release():
                pair(builder, relay)
                wallet.armpackage(hexes(revoked), genesis_point(1))
                succeed(relay, "packages", "backup", backup)
            builder.stop(), relay.stop(), builder.again(), relay.again().reaches(1)
        else:
            pair(builder, relay)
            arm_state(wallet, 1, 41, revoked)
            succeed(relay, "packages", "backup", backup)
        need(arm_state(wallet, 1, 41, revoked) == arm_state(wallet, 1, 42, latest) == "success", "the states were not armed")
        need(state_or_code(relay, revoked[1]) == -5, "state 42 has not ended state 41")
        relay.accept(unrelated)
        relay.stop(), flip(relay, unrelated), relay.again().reaches(1)
        need(arm_state(wallet, 1, 42, latest) == "success", "the latest state was not armed before the restore")
        succeed(relay, "packages", "restore", backup)
        states = state_or_code(relay, revoked[1]), state_or_code(relay, latest[1])
        builder.mine(5), time.sleep(2), builder.mine()
        if builder.gettxout(revoked[0].txid, 1, False):
            return f"revoked state 41 has confirmed; after the restore states 41 and 42 were {states}"
        return None


@reporting_case
def disarmed_record_stays_ended_although_its_backup_names_no_channel(is_named_later: bool) -> str | None:
    """spec.md: "Each removal leaves a tombstone, so no backup, salvage or old disk undoes it"."""
    with Net(relays=1) as (builder, relay):
        pair(builder, relay)
        close, unrelated, backup = timed_close(1, 41, 5), Tx([coin(9)], 2_000), builder.dir / "backup"
        relay.armpackage(hexes(close), None if is_named_later else genesis_point(1))
        succeed(relay, "packages", "backup", backup)
        relay.armpackage(hexes(close), genesis_point(1)), relay.abandonarmed(genesis_point(1))
        need(state_or_code(relay, close[1]) == -5, "it was not disarmed")
        relay.accept(unrelated)
        relay.stop(), flip(relay, unrelated), relay.again().reaches(1)
        succeed(relay, "packages", "restore", backup)
        got = state_or_code(relay, close[1])
        [builder.block() for _ in range(5)]
        return f"the disarmed close is {got} after the restore, and the builder holds it" if happens(lambda: builder.holds(close[0]), 4) else None


@reporting_case
def arming_again_keeps_the_records_channel(omits_funding: bool) -> str | None:
    """rpc.md: `abandonarmed` "Ends a channel's records that are still armed". The repeat gives the close a slot, as the changelog asks."""
    with Net(relays=1) as (builder, relay):
        pair(builder, relay)
        wallet, close = Client(relay, OPERATOR), timed_close(1, 41, 5)
        wallet.armpackage(hexes(close), genesis_point(1))
        wallet.armpackage(hexes(close), None if omits_funding else genesis_point(1), slot="channel-1", sequence=41)
        listed = len(wallet.listarmed(genesis_point(1))["armed"])
        wallet.abandonarmed(genesis_point(1))
        [builder.block() for _ in range(5)]
        if happens(lambda: builder.holds(close[0]), 4):
            return f"the channel lists {listed} records, `abandonarmed` succeeds, and the builder gets the close"
        return None
