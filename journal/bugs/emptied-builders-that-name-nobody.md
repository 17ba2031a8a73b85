# emptied-builders-that-name-nobody

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** `emptied_lone_builder_that_names_nobody`
- **Tests:** `an_emptied_builder_that_names_nobody_begins_no_chain`, `builders_that_have_all_been_emptied_begin_no_chain`, `a_builder_with_an_old_disk_that_names_nobody_says_that_it_hears_no_other`, `a_sole_builder_that_names_nobody_lets_its_relays_show_that_its_disk_is_old`

## How it showed

A node that names no peer, remembers none, and has no builder's address to go by answers at once from whatever its disk holds, even if that is old or empty. A builder in that position can start a new chain before anybody dials it. Name a few relays in the network file.

## Cause

Nothing tells it that there is anybody to wait for.

## Why no fix seemed possible

The first builder of a new network has a key, a network file, an empty disk and nobody to ask, and the specification (§5) says that it answers at once. A builder that has lost its disk, and whose peers have yet to dial it, has
the same files byte for byte and receives nothing either. The same goes for an old disk, and one that is simply the newest. A mark kept outside the data directory would only move the problem to the loss of the machine.

Listing other builders changes nothing: without addresses they never link to this one, and whoever else dials it is a stranger. If it waited, it would wait after every restart, for a word that cannot come.
A relay that names nobody cannot tell whether any builder names it, so the same holds there.

## Fix

The operator knows whether the network is new, and says so once with `--new-network`. The mark is kept in `chain/`, so that it is lost with the blocks. A relay waits for a builder's
[heartbeat](../heartbeats.md), and a builder with an old disk says that it hears no other. A sole builder [waits for its relays to dial it](../salvage-without-an-operator.md#a-sole-builders-old-disk).
