# repeated-pauses-hold-calls-for-ever

- **State:** fixed
- **Rank:** 2
- **Kind:** crash or hang
- **Found by:** a black-box check of the core
- **Cases:** none
- **Tests:** `calls_outlast_one_pause_and_are_let_go_during_a_row_of_them`

## How it showed

A node whose slices of work each took over a second answered no call for 190 s, not even with -28.

## Cause

A call waits up to 3 s for a node that has woken to be ready again. A long slice looks like a pause, and each began that wait anew.

## Fix

Calls that are waiting get their time anew only once.

A test that stopped the process again and again passed without the fix, and was dropped: after a real pause the timer comes first, and the wait was never renewed.

## Cost

A call that lives through two long slices may get -28, where it might have had an answer a moment later.
