# slow-disk-or-stacked-faults-are-late

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the model review of 33d1d67
- **Cases:** none
- **Tests:** `what_faults_have_piled_up_is_delivered_in_time`

## Known issue

After a partition of a minute at peak traffic, or several faults in a row, a package can take 13 to 26 s to reach the other side's builders. Leave a margin before a deadline.

## Conditions

When a partition of a minute or more heals in a tie at peak, or faults follow each other, what was sent meanwhile can take over ten seconds to reach the other side's builders: 13.2 s was seen, and 26 s was simulated. What the other side has confirmed crosses in the order of its blocks unless a courier brings it, so a high fee may not help a payment. Nothing is lost, so leave a margin before a deadline.

[Among 12,000 real nodes](../second-run-of-12000.md), four payments among 2,544 timed packages took up to 14.9 s after a cut of a minute.

## Cause

All that piled up must cross the same links at once. Past some length of partition no order can help: a minute of peak traffic is about 50 MB, so the other side's half of ten minutes takes a builder's 100 Mbit/s twenty seconds.
The test's two minutes are near that bound, since each builder must also serve its own branch to the others.

The slow disk was a bug of its own, and is now [slow-disk-stalls-the-main-loop](slow-disk-stalls-the-main-loop.md) and [slow-disk-is-late](slow-disk-is-late.md).

## Tried

A block starts with its best. So we fetched all the blocks of a rival branch side by side, judged each from its start as it came, and judged the later ones again once the earlier were whole.
In the test, 1,950 of 18,409 packages were then late instead of 1,986 of 18,413, and the last rescue took 18.2 s instead of 18.9. That was not worth judging much of a branch twice, and was not kept.

A rescue need not wait for that, since its courier keeps it for the builders that it could not reach. A restart lost those, which is [a bug of its own](restart-forgets-rescues-for-a-rival-branch.md).

Then we had a node ask for the start of each rival block before the rest of any, and judge it at once. These are single runs of the test. The dear payments are the 829 that were owed at the healing, had no courier, and paid 25 sat/vB or more.

| Asked for first | Late, of 18,400 | Dear payments that were late | The last of those, s | The last rescue, s |
|---|--:|--:|--:|--:|
| Nothing | 2,115 | 82 | 17.2 | 19.8 |
| An eighth of each block | 2,030 | 82 | 11.6 | 22.0 |
| A third | 2,031 | 82 | 11.6 | 18.2 |

Dear payments came sooner, but just as many were late. With slightly different traffic the last rescue came later in both cases: 19.4 and 20.5 s against 18.7. It was not kept.

## Traced again

The test now has 3,845 of 18,397 late, and the last takes 22.3 s. At 5c6418f6 that was 3,821 and 33.9 s. The figures above are older. Every rescue that waited for the healing arrived within 6.1 s in the run that we traced.

- **The test is within a second of what no program could do.** At the healing one builder lacks 5.2 MB, which is 8.4 s of its link if each byte comes once and nothing else does. Its dials take most of a second more, and new traffic goes on. A fifth more of partition would pass ten seconds.
- **The relays take the room.** In the first 12 s that builder got 1.7 MB of blocks, and the relay on its side 6.9 MB. Gossip delivered more than all blocks did: 21.7 MB against 18.5.
- **So we made relays yield more.** A relay gets 640 KiB a second while a builder fetches, which is all of a link in this thinned test. With 32 KiB, 4,052 were late and the last took 20.2 s. With 8 KiB it was 3,804 and 18.7 s. That is no cure, and was not kept.

## Each transaction by one way

With [the cures for a squeeze](squeezed-builder-recovers-slowly.md) the test has more late packages than above. We did not find out whether they or other changes did that. Then we tried to spare the links gossip's copies, once each.

| Change | Late, of 18,400 | The last, s |
|---|--:|--:|
| None | 4,765 | 26.1 |
| Fetch nothing from a pool sync while a rival branch is on its way | 2,719 | 22.0 |
| Never ask a second peer for what one is being asked for | 3,089 | 19.2 |
| Both | 2,442 | 19.7 |

Half are then still late, and either change would let a withholder delay a rescue. They were not kept.

## Left to try

Have each node give a builder its bytes before any relay's, in gossip as well as in blocks. That could move the bound toward the two minutes at which the links are full, but not remove it.
