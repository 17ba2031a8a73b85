# The changed checks of repeats and groups

A model's review of the checks that changed after d8508d99 with [wishes](../wishes.md), [a member without a leader](../without-a-leader.md) and [the group's level](../group-level.md). It wrote none of them. The Rust tests were read, and not run.

| Check | What changed | Verdict |
|---|---|---|
| The node's model, `wishes.rs`, `join` | Two certain records of one wish must become one, with all members. | As strict. But its ladders have one parent, so it cannot meet [a side member's bump](../bugs/resent-ladder-keeps-a-beaten-side-member.md). |
| The same, `leave_open` | If one is in doubt, has fired, has ended or is imported, the next listing decides. | **Weaker.** Every form may be absent, and the duties have only what is in every rung. So an acknowledged ladder of several rungs can vanish, and any rung is allowed. It should demand one of the forms. |
| `late_calls.rs`, `judge` | A lone child may end with the parent that another call gave it. | **Weaker.** `may_be_whole` is always true of a payment, so any later abandonment of the parent now excuses a lost payment. It should hold only of a lone child. It also counts a call that gives the parent after the abandonment. |
| `late_calls.rs`, `may_repeat` | A child and its package repeat each other, both ways. | Follows the specification. |
| `restoring/model.rs` | A submission with and without its cheat is one record. | As strict. The old outcome is allowed only while the earlier record is lost. |
| `calls/pairing.rs` | Three tests moved to the rig, and a child no longer renews its parent. | As strict, but that the bound on memory is now tested by what is forgotten, and not in bytes. |
| `wishes/histories.rs`, new | Under a smaller quota, it repeats no ladder that was forgotten. | An admitted gap. |
| `MAX_CONNECTED_TXS` | It is 500 in unit tests. | No assertion changed. |
| `histories/truth.py`, `is_owed` | Abandoning a parent that any same call may have had excuses the call. | Slightly looser than needed, since that call may be later than the abandonment. |
| `an_account_cannot_publish_anothers_refused_transaction` | It fails at either server, and needs -5 otherwise. | Stricter. |
| `judge_group.py`, `no-leader-no-climb` | After 8 s without a leader, a ladder with a rival may climb. | Looser than the promise. The rival may be of any time, or the wallet's own bump, and the rung may be any. Only directed tests hold the rest. |
| The group's `upgrades.rs`, and three tests of an older member | Tests of the level replace them. | Sound, since that code is gone. They mix levels and not programs, so they miss [entries that two releases apply differently](../bugs/upgraded-followers-join-an-old-leaders-records.md). |
| `steps/changes.py` | It lists three new methods. | Sound. No outside check gives `importlog` a failing disk. |
| Two set-ups with an old member | They claim the lead for an upgraded one. | Assertions unchanged. |
| `restore_beside_an_old_member` | The restore must be refused, stop nobody, and succeed after the upgrade. | As strict about the old member. It follows the changelog. |
| `test_incomplete_group.py` | The control calls `markcomplete`. | Trigger and assertion unchanged. |
| `test_levels.py`, new | The gateway gets 5 s to name an old member, and must also give a read. | Sound. |

## Runs with the changed judges

They ran on a debug build of 1033c70c, on three busy cores.

| Run | Faults | Calls | Outcome |
|---|--:|--:|---|
| The promise check, `group`, seed 7101 | 27 | 14,894 acknowledged | Only [the known wait at a deadline](../bugs/leaderless-group-waits-at-its-deadline.md), once. |
| History 7102, one round | 23 | 1,060 | "The last event gives the state" failed three times. |
| History 7103, one round, with the options that strain deadlines | 14 | 735 | All held. |
| History 7104, two rounds | 29 | 2,111 | The same check failed three times, and that of delivery once. |

Those failures are the checker's. It takes the event `at-risk` for a state, and that check holds on the same records without that event and `missed-deadline`. The payment that was not delivered had two unconfirmed ancestors of version 3 after a reorganization, so the builders rightly refused it.

## Mended since

- After `leave_open`, the next listing must have one of the forms if any call of the wish was acknowledged, and nothing has ended one since.
- `no-leader-no-climb` allows a climb only for a rival that a builder may have held at the time. That must not spend a rung's key, unless most members have stopped. While pools have room, the rung is at most the first that beats all rivals and their descendants in fee and in feerate.
