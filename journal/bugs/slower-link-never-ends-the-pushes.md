# slower-link-never-ends-the-pushes

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a reading of `gossip/fetching.rs`, after [a change to pool sync](../sparing-sync.md#wrong-guesses) failed a test
- **Cases:** none
- **Tests:** `invitations_end_even_if_the_new_links_are_never_first`

## How it showed

Four nodes in a line push to each other, and then get three more links while no traffic flows. Of every 400 payments after that, about 240 copies came a second time, and that never ended.

## Cause

A push counts against its invitation if another peer has been asked for the same package, unless that peer may be a withholder. It stopped being one only when it was first with something. A link whose answers always come just after the push never is.

## Fix

A peer has delivered once it has brought anything that the pool took, first or not.

## Cost

A withholder can earn that standing with a copy of another's package, where it needed one of its own. It is still asked nothing more once it is late.
