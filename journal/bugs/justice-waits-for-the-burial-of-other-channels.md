# justice-waits-for-the-burial-of-other-channels

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on armed records
- **Cases:** `a_justice_does_not_wait_for_the_burial_of_closed_channels`
- **Tests:** none

## Known issue

A justice can be 15 s late in the block that buries millions of other armed states.

## How it showed

A tower has 200 states for each of 15,000 channels, which all close honestly in one block. A cheat on another channel confirms 144 blocks later. Its justice reaches the builder after 15 s, and in the blocks before and after within 0.1 s. The wait grows with the states: 3.2 s with 40 of each. A counterparty can know that block in advance. It breaks the promise on firing within ten seconds.

## Cause

By reading, and the growth fits. The alarms for burial put all 3 million rows into `woken` (saved/src/watch/waking.rs), where a row whose parent has come waits behind them in the order of slots (saved/src/watch/scan.rs, waking.rs). Put burials in a queue of their own, behind `woken`.

## Left to try

No cure has been built. The idea under Cause is untried.
