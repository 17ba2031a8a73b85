# revoked-state-leaves-a-close-without-a-child

- **State:** open
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on Core Lightning's plugin
- **Cases:** `close_gets_its_child_although_a_revoked_state_is_pooled`
- **Tests:** none

## Known issue

While a partner's revoked commitment is pooled, Core Lightning's own close gets no child, and can stay unconfirmed.

## How it showed

A partner puts a revoked commitment into the pool, at 5 sat/vB while blocks cost 50. When an HTLC expires, lightningd's close is refused with `insufficient fee`, 1,275 sat short, and never gets a child. With the real one and an HTLC of 500,000 sat, neither commitment had confirmed 45 blocks after the close. Without the revoked state the close was in the next block. The partner risks nothing with a state in which it owns nothing, and can hold an expired HTLC for as long as fees stay high. It breaks the promise on the plugin's closes: a commitment that lacks only fee counts as sent, and goes with its child. The guide names no exception.

## Cause

cln/src/broadcast.rs calls every refusal with a rival a failure, so that lightningd pays for the partner's commitment. It has anchors only for the partner's unrevoked ones, and hears the outcome only once. Proven with the real one. Call it a failure only if the rival is a commitment that is not revoked. A commitment's number is in its lock time and sequence, and the hook's `commitment_txid` names those that had a penalty. Or always call it a success: the child then outbids the rival.

## Left to try

No cure has been built. The idea under Cause is untried.
