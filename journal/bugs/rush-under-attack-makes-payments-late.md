# rush-under-attack-makes-payments-late

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the hostile benchmark, alternated with 33d1d67
- **Cases:** none
- **Tests:** `thirty_dear_payments_a_second_that_a_slow_builder_lacks_go_in_time`

## Known issue

While builders are flooded and short of CPU, a rush of full blocks or a reorganization can make a well-paying `sendrawtransaction` from a busy node take over ten seconds: up to 1% of those timed in `ferro bench --hostile`, which then fails its gates. That happens more often than at 33d1d67. Use `submitpackage` for anything with a deadline.

## How it showed

In [runs alternated with 33d1d67](../runs/cost-of-the-fixes.md), that had 0, 0 and 1 late, and the latest build had 8, 6 and 0, of about 800. No rescue was late in any.

## Cause

This is not fully traced. In earlier runs the late payments all came from the busiest relays, and many took 14 to 16 s. That fits a payment which some builder lacks after 8 s, and which is then put off for 6 s more,
since only four a second may go by courier to a builder that gossip has a direct way to. The test shows that limit. Nobody has yet seen which builder lacked them, or why gossip had not brought them in 8 s.

## Tried

Three causes were removed, and the count fell from between 13 and 35: [slow neighbours taken for forks](slow-neighbour-is-taken-for-a-fork.md), [turns that cheap payments took](cheap-payments-take-the-courier-s-turns.md),
and [bursts in the rescues' way](rescue-waits-behind-a-burst-of-payments.md). The build's profile was renewed at the same time, so their shares are not known.

## Left to try

- Send a payment that is put off to the builders that lack it and to no others, which would allow a higher rate.
- Keep the best offers flowing at a builder that sheds gossip, or that is still connecting blocks.
