# plugin-status-hides-a-pinned-child

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a model's test of d8508d99, on Core Lightning's plugin
- **Cases:** `status_shows_the_builders_refusal_of_a_close_that_is_sent_again`
- **Tests:** none

## Known issue

`ferro-status` hides the builders' refusal of a close's child once Core Lightning has sent both again.

## How it showed

A partner pins the commitment at the builder, which then refuses the anchor's child. `ferro-status` shows that until lightningd sends both again, within a minute. From then on it names the child with `refusal: null, holding: 1, refusing: []`, although no builder has it. It breaks the promise on the plugin's closes: each close's real refusal or receipts.

## Cause

cln/src/status.rs asks for the status of the commitment's txid, which is that of the newest record. Each time that lightningd repeats the commitment, cln/src/broadcast.rs saves it alone as a newer one. Proven with the stand-in. The real one's status also showed the lone record, in three runs of three. Ask by the child's txid if there is one.

## Left to try

No cure has been built. The idea under Cause is untried.
