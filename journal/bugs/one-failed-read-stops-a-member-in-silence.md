# one-failed-read-stops-a-member-in-silence

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data, wrong answer, crash or hang
- **Found by:** the independent test of storage and monitors
- **Cases:** `member_goes_on_after_one_failed_read`
- **Tests:** `a_member_says_that_it_cannot_apply_an_entry_and_goes_on_once_it_can`

## How it showed

- **Steps:** Arm a justice. Make a follower's next read of it give EIO. Call `abandonarmed`. Submit a package. Wait 20 s. Confirm the justice's parent.
- **Expected:** The member reads again and goes on, as a lone node does.
- **Got:** It applies nothing more until it is restarted. It logs one error. Its `/health` is 200 with no warning. The gateway is `ok`, its `ferro status` exits with 0, and `ferro_gateway_missing_copies` is 0, so no alert fires. Every abandonment in the group gets -20. The member lacks each later package. It fires the disarmed justice, and the builder gets it. Its statuses do say `may_be_stale`.

## Cause

`give_to_watcher` (`crates/saved/src/membership.rs:112`) takes a failed read for an entry that cannot be decoded, and calls `stop_applying`. Nothing clears that. `trouble` (`crates/group/src/member/reporting.rs:96`) does not look at `can_apply`. `is_caught_up` stays true, so rows fire (`crates/saved/src/watch/waking.rs:96`). The gateway counts no lag for a member that is "in step" (`crates/gateway/src/report.rs:170`). Lines are those of 5c6418f6.

## Fix

Applying an entry either succeeds or changes nothing. The log takes back one that has failed, and gives it again every 40 ms. Nothing overtakes it, and no read is confirmed meanwhile. Pieces of a snapshot and the entries that a resumed group has lost go the same way, and the flag that stopped a member for good is gone.

Until it succeeds, the member has the trouble `group-cannot-apply`. So its `/health` is 503, and its gateway names it and counts its missing copies. It [shows and fires nothing](replaced-member-pays-an-abandoned-ladder.md) while another member is fit to. An entry of a later release is reported in the same way.

## Cost

None while reads succeed.
