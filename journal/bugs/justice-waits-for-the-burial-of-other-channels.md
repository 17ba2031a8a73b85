# justice-waits-for-the-burial-of-other-channels

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on armed records
- **Cases:** `a_justice_does_not_wait_for_the_burial_of_closed_channels`
- **Tests:** `a_justice_waits_for_no_burial`

## How it showed

A tower has 200 states for each of 15,000 channels, which all close honestly in one block. A cheat on another channel confirms 144 blocks later. Its justice reaches the builder after 15 s, and in the blocks before and after within 0.1 s. The wait grows with the states: 3.2 s with 40 of each. A counterparty can know that block in advance. It breaks the promise on firing within ten seconds.

## Cause

The alarms for burial put all 3 million rows among the woken ones, where a row whose parent had come waited behind them in the order of slots.

## Fix

Burials have a queue of their own, behind every other check (`watch/alarms.rs`). A due row that was put off, as for its mark, now goes with the woken rows too.

## Cost

Buried rows end only once no other check waits.
