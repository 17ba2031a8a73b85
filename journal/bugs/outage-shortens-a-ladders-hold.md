# outage-shortens-a-ladders-hold

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a model review of an earlier fix
- **Cases:** none
- **Tests:** `a_member_that_has_missed_an_ending_climbs_nothing_while_it_cannot_hear_of_it`

## How it showed

A node that may lack an ending [holds its ladders for two minutes](new-disk-climbs-a-stale-ladder.md). If it was down for most of those, it was released just after it came back, though a ladder may have ended meanwhile.
The tests show that in virtual time, with waits of one second and of none. It was not seen with real nodes.

## Cause

The wait ran while the node was down, and then answered every doubt that the node had, however new. After [a restart](restart-shortens-a-ladders-hold.md) it began while the node was still catching up.

## Fix

A wait begins only when the node is up. If the node goes down during it, it answers only the doubts from before it began. The later ones have the next wait.

Beginning anew after each outage would be simpler, but a bad link would then hold a live ladder until its deadline was near.

## Cost

While a node cannot become sound, a doubt that arises during a wait with an outage holds a ladder for up to four minutes, and not two. The deadline still comes first.
