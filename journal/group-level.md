# A group has one level

## The problem

A leader must log nothing that another member cannot read. It used to guess that from each link's last greeting, and both guesses about a member that was away were wrong.

- Counted as upgraded, an old member [stopped when it returned](bugs/member-that-missed-the-upgrade-stops.md).
- Counted as old, three seconds of a wrong image [stopped every timed close](bugs/one-old-greeting-stops-slots-and-accounts.md) until that member came back.

The guess was also kept twice, for two releases, and three functions silently dropped labels and goals meanwhile.

## Options

| Option | Why not |
|---|---|
| Forget an old greeting when its link goes | It turns the second bug into the first. |
| Log each member's release | An entry needs a leader, and a form that old members apply. A refill skips entries, so it needs a place in the header anyway. |
| A new field in the greeting | d8508d99 closes the link on a longer greeting. |
| **A level that only rises, kept in every header** | Chosen. |

## The rule

A member raises the level when it hears all the others at once, and all read the higher one. That each has once said so is not enough: one may have gone back to its copy of the data since.
The level goes ahead of each greeting, in a note that d8508d99 reads and ignores, and every member takes the highest that it hears. It is in every write of the log, so no disk has an entry without its level.

A member that cannot read the level is not heard, and the others name it. It cannot finish recovering, so it can neither vote nor lead. It still hears them, so it does not take itself for a sole survivor.
The note names its sender's run. Tying it to the link, as the old marks were, would make one lost message shut a good member out.

## What it costs

- A group upgrades in turn only from the release before. The code for members of 5c6418f6 and f7429a71 is gone, and their disks and backups still open.
- While a member is down for good, the level stays, and so what needs it waits until that member is replaced.
- Ten more messages of 20 bytes a second on each link, and a byte in the log's header.

`tests/outside/cases/upgrades/test_levels.py` upgrades a real group of d8508d99, with the leader first and last, while a wallet pays and arms states and ladders climb.
