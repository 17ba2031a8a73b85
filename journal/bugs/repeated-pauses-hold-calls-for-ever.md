# repeated-pauses-hold-calls-for-ever

- **State:** fixed
- **Rank:** 2
- **Kind:** crash or hang
- **Found by:** a tester of the core
- **Cases:** none
- **Tests:** `a_call_is_answered_although_the_node_is_paused_again_and_again`

## How it showed

A node whose slices of work each took over a second answered no call for 190 s, not even with -28. Pauses that follow each other do the same.

## Cause

A call waits up to 3 s for a node that has woken to be ready again. Each pause began that wait anew, and a long slice looks like one.

## Fix

Calls that are waiting get their time anew only once.

## Cost

A call that lives through two pauses may get -28, where it might have had an answer a moment later.
