# armed-record-gets-no-at-risk-event

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on warnings and reports
- **Cases:** `an_armed_record_under_the_price_gets_its_event`
- **Tests:** none

## Known issue

An armed record that could not pay today's price gets no `at-risk` event. Poll `listatrisk`.

## How it showed

A labelled justice can pay 9 sat/vB, and the price rises to 50. It is in `listatrisk` for 10 s and two blocks, and no event comes, at a lone node or at a gateway. rpc.md promises `at-risk` after 2 s in that list, and lightning.md that "the events … name the channel if its justice … could not pay today's price". A wallet that follows events learns it only after the cheat.

## Cause

`saved/src/risk/review.rs` goes through the open records alone, and nothing tells of the rows that `saved/src/watch/census.rs` counts. That is by reading. Tell of labelled rows as the price passes them, or change both pages. f7429a71 has no such event.

## Left to try

No cure has been built. The idea under Cause is untried.
