"""Armed records that have ended stay so."""
from groups_cases import fee_at, hexes, is_success, point, rungs_of
from harness import CASES, Net, case, happens, need, promise, run_cases
from releases import last_release
from storage_cases import flip
from ferro import Tx, coin

CASES.clear()  # those of the imported files


@case
def damage_revives_no_ladder_that_the_last_release_disarmed():
    """operating.md: "A package that had ended can come back, if the record that ended it was lost." Here nothing of it is damaged."""
    def paid_sat(is_damaged):
        with Net(relays=1) as (builder, relay):
            unrelated, cheat = Tx([coin(1)], 2_000), Tx([coin(2)], 2_000)
            rungs = rungs_of(cheat.out(0))
            with last_release():
                builder.start().reaches(0).mine()
                relay.start(addnode=[builder]).reaches(1)
            relay.accept(unrelated)
            need(is_success(relay.armladder([], hexes(rungs), 2, point(coin(2)))), "the ladder was refused")
            relay.abandonarmed(point(coin(2)))
            relay.accept(Tx([coin(3)], 2_000))
            relay.stop(), builder.stop(), builder.again().reaches(1)
            relay.again().reaches(1).stop()  # the upgrade
            if is_damaged:
                flip(relay, unrelated)
            relay.again().reaches(1)
            builder.block(cheat), relay.reaches(2)
            happens(lambda: fee_at(builder, rungs), 5)
            return fee_at(builder, rungs)
    need(paid_sat(False) is None, "the control came back with no damage")
    paid = paid_sat(True)
    promise(paid is None, f"one bit of another record was flipped, and the disarmed ladder pays {paid} sat")


if __name__ == "__main__":
    run_cases()
