# returning-follower-deposes-a-distant-leader

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the trace of slow acknowledgements in a group
- **Cases:** none
- **Tests:** `a_distant_follower_s_return_does_not_depose_the_leader`

## How it showed

In two runs of `ferro faults --gateway --latency world` on 5c6418f6, a member started again 16 times beside a working majority. Three times the leader then lost its place, and nothing was acknowledged for 1.3 to 1.75 s. Ten other returns stopped acknowledgements for 0.5 to 1 s.

## Cause

After any member's start, each member draws new session numbers, and drops Raft's messages until the others use those. That takes several round trips. Between distant members it is longer than the 300 ms after which a leader that hears no majority steps down.

## Fix

A message with old numbers, or a greeting with new ones, now shows that its sender is alive. It still counts as no vote or acknowledgement.

## Cost

Commits still wait for those round trips, which keep a forgotten acknowledgement from being counted. The fix was shown in simulation, with 230 ms between members, and was not timed on real processes.

## What else was slow

An earlier run at 500 calls a second had an acknowledgement of 7.5 s. At that rate, on 5c6418f6, pausing, killing and emptying a leader and a follower for 4 s each gave at most 2.1 s. The leader's pause was the slowest, and its election took 0.9 s. The same script gave 8 s and 17 s while an overloaded network shared its four cores, with two of these needless elections. So scarce processors are the likeliest cause of the 7.5 s, but that run itself was not kept.
