"""What a backup leaves when it fails, and what a restore makes of that."""
import time

from ferro import Tx, coin
from harness import Net, need, wait
from storage import arm, channel, done, flip, packages, pair, state
from verdicts import reporting_case


@reporting_case
def restore_of_a_failed_backup_does_not_hide_the_whole_one(is_trigger: bool) -> str | None:
    """A bit flips under a justice, so the next backup fails. Both files are restored. The trigger is to begin with the newer."""
    with Net(relays=1) as (builder, relay):
        pair(builder, relay)
        cheat, justice = channel(1)
        whole, draft = relay.dir / "packages.jsonl", relay.dir / "packages.jsonl.new"
        arm(relay, justice, 1)
        done(packages(relay, "backup", whole))
        relay.accept(Tx([coin(2)], 1_000))
        flip(relay, justice)
        need(packages(relay, "backup", whole).returncode and draft.exists(), "the second backup did not fail")
        wait(lambda: "salvaged" in relay.log(), "the node to restart itself")
        need(state(relay.reaches(1), justice) == -28, "the node does not know of its loss")

        said = [packages(relay, "restore", file) for file in ([draft, whole] if is_trigger else [whole, draft])]
        time.sleep(1)
        if (found := state(relay, justice)) == "armed":
            return None
        health, again = relay.health()[0], packages(relay, "backup", whole)
        builder.block(cheat)
        relay.reaches(2)
        time.sleep(2)
        return (f"the restores say {[(it.returncode, it.stdout.strip()) for it in said]}. The justice is {found}, and the builder "
                f"{'has' if builder.holds(justice) else 'lacks'} it after the cheat. /health is {health}. The next backup exits "
                f"{again.returncode}, and {'keeps' if justice.txid in whole.read_text() else 'overwrites'} the only copy")
