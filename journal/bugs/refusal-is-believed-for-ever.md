# refusal-is-believed-for-ever

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise, wrong answer
- **Found by:** the model review of 33d1d67
- **Cases:** `refusal_by_a_builder_that_was_behind_is_never_withdrawn`, `package_refused_as_non_final_is_not_offered_again`, `package_whose_parent_comes_in_a_block_is_not_offered_again`, `package_is_not_offered_again_when_its_cluster_has_room`, `a_builder_that_was_a_block_behind_is_shown_as_refusing_what_it_holds`, `refusal_is_withdrawn_when_a_reorganization_undoes_its_cause`, `refusal_is_withdrawn_when_a_child_pays_for_the_package`
- **Tests:** `a_package_that_a_builder_refused_while_it_was_behind_is_offered_again`, `a_package_is_offered_again_when_its_cluster_has_room`, `a_silent_loss_is_mended`, `confirmed_parcels_that_are_kept_for_a_dead_builder_take_no_turns_at_the_others`

## How it showed

A builder that was a block behind, or whose cluster was full, refused a package. It was not offered again before the next block, the status said `refusing` even once the builder held it, and ladders stalled.

## Cause

The sender waited for a notice, and the builder watched only the conflicts and missing parents that its refusal named.

## Fix

The courier goes round. Every three seconds it asks each builder about its best 1,024 parcels, and about 1,024 others in turn, whatever they last said, and offers again what is lacking.
A question takes about ten bytes for each transaction, and is answered from the pool by one bit. The scan after each block, and the pings of a courier with parcels, are gone.

At first the confirmed parcels that are kept for a dead builder took turns at every builder. They pay best, so behind 10,000 of them an open package was checked twice a minute. A round now passes over them.

We did not widen the watches. A verdict depends on too much, and mending it case by case had not held before.

## Cost

Measured on shared cores, with an unoptimized profile, so only the sizes mean much:

| Who asks | What it costs one builder |
|---|---|
| 12,000 couriers with one package each (`lab/tools/many-couriers --carrying`) | 4,000 small messages a second, and about a tenth of a core |
| One node with 867,000 open packages | 16 kB and 4 ms a second; 100 kB and 43 ms while it catches up |

After that builder's restart it had the best package again within 5 s, and 385,000 within 31 s, with gossip's help. [Later runs](../runs/checking.md) have 12,000 simulated nodes, and the receipts of 900,000 packages.
Checks count as waste, so a builder slows all of them down before they take a fifth of its time. They use up a millisecond of a courier's credit in five minutes.
