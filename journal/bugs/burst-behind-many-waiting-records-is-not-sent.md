# burst-behind-many-waiting-records-is-not-sent

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** an independent test of delivery under load
- **Cases:** `rescues_behind_16_mib_of_waiting_records_reach_the_builder`
- **Tests:** `a_new_record_is_not_taken_from_delivery_for_its_rank`

## How it showed

A full relay had 18 MB of better-paying records waiting. A wallet submitted 6,000 rescues, and all were acknowledged. After 10 s an idle builder lacked over 3,000 of them.

## Cause

Only the best 16 MiB of waiting records stay in delivery's hands. A new record below those was handed over and taken back in one step. What had not left at once waited for the slow round, at 256 a second.

## Fix

For 12 s after a record is submitted or climbs, it does not lose its place for its rank. That holds too if later records outrank it, or if it was pooled at first. If it is outranked in that time, it stays for 12 s more, as one does that takes its turn.

## Cost

Such records may take 128 MiB, and strangers' as much again, so that they cannot use up the wallets' room. That is about a full block of payments each, by reasoning. If calls outrun the links by more than that, the oldest go back to the slow round.
