# The promise check, on the fixes

[The check](../../tests/outside/promises/README.md) was repeated, unchanged and with new seeds, by a reviewer who wrote none of the fixes. Every run is here, and none was
repeated for a pass. Each had a release build and 60 s of faults. The light profiles had two cores each and the heavy ones six, on a busy machine.
[Other tests](../../tests/outside/promises/ELSEWHERE.md) cover the promises that it does not judge.

    python3 tests/outside/promises/promise_check.py --profile PROFILE --seed SEED

These 14 runs had 213 faults.

| Commit | Profile | Seed | Faults | Acknowledged | Verdict | Why |
|---|---|--:|--:|--:|---|---|
| eeda6a9 | `mixed` | 7101 | 25 | 24,974 | **B2 broken** | [A confirmed ladder](#a-confirmed-ladder-is-called-invalid) |
| eeda6a9 | `gateway` | 7102 | 23 | 24,173 | **S35 broken** | [A held ladder](#a-held-ladder-misses-its-deadline) |
| eeda6a9 | `cold` | 7103 | 10 | 19,552 | held |  |
| eeda6a9 | `lost-chain` | 7104 | 1 | 9,795 | **B3, R6 broken** | [lost-blocks-stop-the-builders](../bugs/lost-blocks-stop-the-builders.md): both builders answered -28 to the end, nearly five minutes |
| eeda6a9 | `pruned` | 7105 | 9 | 24,884 | **B3 broken** | [unservable-branch-stops-builders](../bugs/unservable-branch-stops-builders.md), not yet fixed at that commit: a builder answered -28 for 15 s |
| eeda6a9 | `disks` | 7106 | 34 | 24,173 | held |  |
| eeda6a9 | `island` | 7107 | 7 | 11,261 | held |  |
| eeda6a9 | `gossip+floors` | 7108 | 8 | 15,311 | **B3, B4 broken** | [fallen-floor-is-not-refilled](../bugs/fallen-floor-is-not-refilled.md): over 4,700 deliveries took up to 23 s, and 330 submissions had not confirmed at the end |
| eeda6a9 | `scarce` | 7109 | 25 | 20,210 | held |  |
| eeda6a9 | `floors` | 7110 | 5 | 14,437 | held |  |
| eeda6a9 | `gossip` | 7111 | 18 | 22,197 | held |  |
| eeda6a9 | `timer` | 7112 | 21 | 18,921 | **B2 broken** | The same as 7101 |
| eeda6a9 | `quota` | 7113 | 27 | 15,609 | held |  |
| eeda6a9 | `calm` | 7114 | 0 | 24,897 | held |  |

## A confirmed ladder is called invalid

A wallet gave its ladder to a second node, which was paused. By the time that node woke, the first rung had confirmed, and it answered -8, "child 1 is invalid".
It tries each rung against the chain, where the confirmed one has spent their coin. A node that has the record answers `success`, and so does `submitpackage`.
33d1d67 does the same, with no fault at all.

## A held ladder misses its deadline

A node behind a gateway woke, caught up to height 108, and reported ladders for 109 and 110 on their first rungs. It climbed a second later, when the gateway had
refilled it. This came with the fix that keeps a returning node from climbing a ladder which has ended: the node held its ladders, but answered for them meanwhile.
