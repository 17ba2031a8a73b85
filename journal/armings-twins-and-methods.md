# Three checks of what one node saves

## The problem

The [one-node model](saved-model.md) armed nothing, and took the node's word for its remainders. No test tried every changing method against every kind of disk fault. Most bugs of records and restores at 5c6418f6 lay in those gaps.

## The checks

**`a_tower_keeps_its_promises`** is the one-node model with armings, repeats, watches, removals and restores of those. It works out when a record is due, and a fired one joins the ordinary records. It has its own seeds, since new actions would have changed the meaning of every kept one.

In every history a remainder may now hold only what the model has found to be left by a bump or a conflict. An ancestor may be withheld only if a saved call has double-spent it. How remainders are grouped is still the node's choice. Neither of these two checks has been seen to fail.

**`twins_offer_the_same`** gives two relays the same calls and blocks. One restarts, misses blocks, loses power during calls, gets calls again and is restored. Neither is asked for a status. A history ends early if their pools differ so that only one can take a call or fire a record.

**`tests/outside/cases/disks/test_methods.py`** runs 26 uses of 17 methods on a real lone node. It reads the method table from `help`, and fails for a changing method that it does not know. It cuts the power at each reply, fails each write, sync and read, flips a bit in each record, and restores three backups in every order, twice. `resumegroup` needs a group, and is left out.

## Runs

All used debug builds.

| Check | At 5c6418f6 | Since |
|---|---|---|
| Armings | 51 of seeds 0 to 199 fail, in six ways | Seeds 0 to 666 and 1,000 to 5,999: six failed. After fixes, 10,000 to 14,999: one fails. |
| Twins | 37 of seeds 0 to 299 fail, in eight ways | Seeds 0 to 3,499: nine failed. After fixes, 10,000 to 14,999: two fail. |
| Methods | The restores and the flipped bits fail, and the kills pass. The rest was not run. | It found [one bug](bugs/restore-revives-an-abandoned-remainder.md). |
| Power cuts among those methods | Not run | 5,000 cuts, seeds 62,000 to 62,049: none failed. This was before the later changes to restores. |

For the first two rows, the model's files were copied into a checkout of that release, without its newer check that ladders do not fight.

## The failures

| Seeds | What they were |
|---|---|
| Armings 566, 3082, 5663, 5773; twins 819, 3322 | Two bugs of ladders, both fixed: a missed wake-up, and a block that did not count. |
| Armings 5472; twins 3413 | The model forbade a ladder its top rung near its deadline. |
| Armings 510 | The model weighed a child by a heavier witness than was saved. |
| Twins 662, 3372 | The model lacked an unwritten firing's need of its parent, and an armed record's end by its funding. |
| Twins 761, 2455, 2576, 3315 | [An open bug](bugs/backup-at-a-bump-offers-the-beaten-parent.md). |
| Twins 11363 | **Not traced.** Only one twin has noted that a rung's parent is beaten, as in that bug. |
| Twins 14574 | **Not traced.** A twin that lost power during an arming does not offer the ladder. Its new pool may lack the parent. |
| Armings 10704 | **Not traced.** A ladder fired for a parent that was evicted at once, which the model did not see pooled. |

While its parent is unconfirmed, a fired ladder that cannot climb keeps the deadline of its last review in listings. The model does not check that deadline.
