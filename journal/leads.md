# Leads

These were seen or read after 5c6418f6, and have no case yet. Forms that a fix leaves are also on that bug's own page.

## Seen, and not traced

- Without a courier, the hostile benchmark's worst p99 was 0.89, 1.25 and 0.38 s, against 0.56, 0.50 and 0.58 s at 5c6418f6. Both slow runs were in the class with one honest peer. [The runs](runs/cost-of-fixes.md) have the rest.
- A rival is told once for each record and each bump. Twelve bumps of one rival of 90 kB put 204 MB on `/events` for 90 waiting records, against 17 MB at 5c6418f6.
- After 3,000 firings, outbid justices took 7 s to climb, against 2 to 3 s. That compared a debug build with a release build.
- A waiting payment that was replaced only at the builders stays in view at its relay.
- In [twelve checked histories](runs/receipts-and-events.md), two ladders were a rung above the checker's bound, and one package was late after a partition.
- Five times a builder lacked an abandoned transaction after a reorganization. Once a lighter witness did not reach a builder by gossip alone.
- One ladder of 2,367 was a rung above a checker's bound. In 3 sequences of 97, a lone node and a gateway showed different rungs after a second arming.
- Seed 10704 of `a_tower_keeps_its_promises` fails, and so do seeds 11363 and 14574 of `twins_offer_the_same`, and 300048 and 200220 of `ferro sim tower`.
- A fired ladder that cannot climb lists a stale deadline while its parent is unconfirmed.
- The storm `droppers` lost three payments at 1,000 nodes with no courier. Its graph left 22 relays with no honest path. It was not compared with 5c6418f6.
- By courier, the hostile benchmark's worst p99 is now that of the reorganization, and 0.55 to 0.94 s against 0.34 to 0.43.

## Checks and promises to make strict

- The property of ladders excuses [an open bug](bugs/unseen-bystander-raises-a-ladder.md) after any restart with a stranger's transaction under a version 3 root. It also lets any rival excuse a climb of any ladder, with or without a reorganization.

## Read only

- A first submission while a heavy twin is confirmed saves the heavy witness.
- Strangers' submissions share one line with wallets' `sendrawtransaction`, and one that hangs up gives back its place while its call stays queued.
- During a rolling upgrade an old leader cannot read a new member's requests, so that member's parked records wait for a new leader.
- The Electrum server reports a broadcast that timed out as -28.
- A builder that is cut off gives final refusals that a newer block could lift.
- A carried parcel has no joints, so without a courier two children of a confirmed parent cannot pay for each other.
