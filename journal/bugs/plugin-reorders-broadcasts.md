# plugin-reorders-broadcasts

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on Core Lightning's plugin
- **Cases:** `plugin_keeps_the_order_of_broadcasts`
- **Tests:** none

## Known issue

The plugin can send a child before its parent, so that it is refused.

## How it showed

Of 40 children that were sent straight after their parents, 6 to 19 overtook them, and failed with `bad-txns-inputs-missingorspent`. The stock backend finishes each call before it reads the next. lightningd sends several at once at a start, at each block, and at a close during a splice, and a commitment whose first broadcast fails gets no child. No loss was seen with the real one.

## Cause

cln/src/lib.rs lets the library run each call as a task of its own. That is only by reading. Take a place in one line as each `sendrawtransaction` arrives, or wait for any call in progress whose outputs it spends.

## Left to try

No cure has been built. The idea under Cause is untried.
