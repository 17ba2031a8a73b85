# start-beside-silent-peers

- **State:** open
- **Rank:** 3
- **Kind:** wrong answer
- **Cases:** `limit_stranger_that_is_dialled_back_while_nobody_else_answers`
- **Tests:** `a_start_does_not_end_on_the_word_of_a_peer_that_is_cut_off`

## Known issue

If every node that has the newest blocks is silent for the first 8 s of a start, the node can take the word of a peer that is cut off or lying, and answer from an old tip until one is heard. With two such peers it takes 2 s. Name several nodes that you trust in `peers.addnode`.

## Cause

A silent peer cannot be told from a dead one. A rule that waited for it would let one dead builder keep every restarted node down, and no bounded wait outlasts every pause.

## Tried

A single word, or that of peers which were only dialled, now waits 8 s for the others and not 2 s. That ends the cases with a pause of 6 s, but not the bug.
