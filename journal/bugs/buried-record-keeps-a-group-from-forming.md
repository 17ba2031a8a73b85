# buried-record-keeps-a-group-from-forming

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer, crash or hang
- **Found by:** the independent test of groups
- **Cases:** `group_forms_although_a_member_keeps_records_for_longer`
- **Tests:** `a_group_adopts_a_record_that_is_buried_by_its_leader_s_settings_alone`

## How it showed

- **Steps:** A node with `keep_blocks = 1000` has one package that confirmed 150 blocks ago. Form the group. An empty node leads.
- **Expected:** `parked: 0` within seconds, and reads, as with equal settings.
- **Got:** `parked` stays 1. `listspends` is -28 at all three, and blames a missing leader. Every member's `/health` is 200, with no warning. It was watched for 20 s. By reading it lasts 850 more blocks, or until the old node leads.

## Cause

The leader finds the record buried, logs nothing and tells nobody (`crates/saved/src/calls/import.rs:95`). The member's own ruling has no such test (`calls/member/parking.rs:340`). So the log never counts as complete (`crates/node/src/group/mod.rs:132`). Lines are those of 5c6418f6.

## Fix

The leader logs whatever a member hands in, buried or not, so that the two rule alike whatever their settings. The next entry then ends the record.

While any member is handing in records, every member has the trouble `group-handing-in`.

## Cost

`/health` is 503 while a group is being formed, which is when its reads are -28. Such a record ends by the leader's `keep_blocks`.
