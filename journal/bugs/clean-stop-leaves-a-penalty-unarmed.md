# clean-stop-leaves-a-penalty-unarmed

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on Core Lightning's plugin
- **Cases:** `clean_stop_leaves_no_penalty_unarmed`
- **Tests:** none

## Known issue

Stopping Core Lightning can leave its last penalties unarmed.

## How it showed

`lightning-cli stop` under about 35 revocations a second, with ferro up and well, left the last penalty unarmed until the next start in 4 stops of 20, at a lone node and at a group. A cheat with that state is not punished while lightningd is off, and `ferro-status` can no longer be asked. With the stand-in, 2 of 20 hooks that were sent just before the stop were lost for good. It breaks the promise on penalties, and "even while it is off".

## Cause

cln/src/lib.rs does not subscribe to `shutdown`, which would give it 30 s, and drops the work once its input ends. Arming also needs a new connection to lightningd, which stops listening first. The effect is proven with the real one, and the cause read. Subscribe, finish the hooks, and work off the queue under the funding that the file already has, or under none.

## Left to try

No cure has been built. The idea under Cause is untried.
