# builder-calls-delivered-what-it-lacks

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a black-box check of the core
- **Cases:** none
- **Tests:** `a_builder_does_not_call_a_package_delivered_until_it_holds_it_too`

## How it showed

A package was saved at one of two builders, and displaced only there. When the other's receipt came, the stream said `delivered`, although half of the builders lacked it: 2 runs of 2. The status was right.

## Cause

The event went by the courier's receipts, which leave out the node itself.

## Fix

A builder holds the event back while its own record waits, unless the others are 95% of all builders without it. It tells it when the package is restored, if the receipts still suffice.

## Cost

A builder's stream can repeat `delivered` after each `restored`.
