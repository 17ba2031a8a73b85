# swapped-witness-gets-honest-nodes-banned

- **State:** open
- **Rank:** 1
- **Kind:** security
- **Found by:** the independent test of validity and policy
- **Cases:** `a_swapped_witness_does_not_get_a_relay_banned_with_no_fault`, `a_swapped_witness_does_not_get_a_relay_banned_by_a_builder_that_restarts`
- **Tests:** none

## Known issue

Two broadcasts cut a relay off from every builder for ten minutes.

## How it showed

- **Steps:** Pay to P2WSH of a script that is a 65-byte point of the curve. Spend it with three witness items, which is accepted. Then send the same txid with two items, together with a child that pays for the swap. Either restart the builder, or send the two calls so close together that the second overtakes the first. Then submit an ordinary rescue at the relay.
- **Expected:** The rescue reaches the builder, as it does if one byte of the script is changed.
- **Got:** The relay swaps in a witness that it would refuse as new, and sends it on. Each node that lacks the heavier twin refuses it with `mempool-script-verify-flag-failed`, and bans the sender for ten minutes. The rescue is acknowledged and does not arrive. In one long run it took 600 s, and the relay missed 30 blocks. The relay's log blames its network file, and the builder's log says nothing. In `ferro net up` with 8 nodes, 3 builders and `--latency world`, three tries in the role of stranger took the relay from 13 links to 0, and no builder got its rescue. In a second run they took it to 9, and the rescue arrived. Both times other honest nodes lost links too, since every node that swaps passes the witness on.

## Cause

`may_swap` checks a twin's weight and signatures, but no policy (`crates/pool/src/admission/inputs.rs:129`). `check_keys` is a policy that depends on the witness (`crates/pool/src/policy.rs:92`). Its reason blames the sender (`crates/pool/src/refusal.rs:207`), even a courier (`crates/relay/src/intake/candidate.rs:101`). Lines are those of 5c6418f6.
