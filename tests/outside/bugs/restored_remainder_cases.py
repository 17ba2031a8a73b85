"""The manual's recovery from losing most disks: empty all members, restore the last backup, merge a survivor's."""
import time

from harness import CASES, Net, Tx, case, coin, need, promise, run_cases, wait
from storage_cases import again, done, gateway_for, is_healthy, packages, start_group, state

CASES.clear()


def states_after_recovery(restores_the_older):
    with Net(relays=3) as (builder, *members):
        builder.start().reaches(0).mine()
        start_group(builder, members)
        gateway, parents = gateway_for(members), [Tx([coin(k)], 1_000) for k in (1, 2)]
        children = [Tx([it.out(0), coin(10 + k)], 2_000) for k, it in enumerate(parents)]
        for package in zip(parents, children, strict=True):
            gateway.accept(*package)
        done(packages(gateway, "backup", older := builder.dir / "older"))
        builder.block(Tx([coin(10), coin(11)], 9_000))
        wait(lambda: all(state(gateway, it) == "conflicted" for it in children), "the conflicts")
        time.sleep(1)
        again(lambda: gateway.abandonpackage(parents[0].txid))
        gateway.accept(bump := Tx([coin(2)], 5_000))
        need([state(gateway, it) for it in parents] == [-5, -5], "the parents have not ended")
        done(packages(gateway, "backup", newer := builder.dir / "newer"))
        [it.replace_disk() for it in members]
        [it.again() for it in members]
        wait(lambda: all(map(is_healthy, [*members, gateway])), "a new group")
        if restores_the_older:
            done(packages(gateway, "restore", older))
            time.sleep(3)
        done(packages(gateway, "restore", newer, "--merge"))
        time.sleep(1)
        return [state(gateway, it) for it in (*parents, bump)]


@case
def survivors_backup_ends_the_remainders_of_the_older_one():
    for restores_the_older, check in (False, need), (True, promise):
        states = states_after_recovery(restores_the_older)
        check(states == [-5, -5, "pooled"], f"the abandoned parent, the bumped one and its bump are {states}")


if __name__ == "__main__":
    run_cases()
