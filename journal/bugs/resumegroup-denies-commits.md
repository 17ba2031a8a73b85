# resumegroup-denies-commits

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the independent review of what the documents admit
- **Cases:** `resumed_group_denies_no_acknowledged_package`
- **Tests:** `a_resumed_group_denies_no_record_until_the_silent_member_is_back_or_written_off`

## How it showed

After `resumegroup`, a package that only the silent member had was -5.

## Cause

The resumed group took its log for whole, which it could not know.

## Fix

A resumed group knows which members have yet to follow it. Each member raises its count in the roster to the first term of its log's era, once it has kept what that era lacks. Until all have, an unknown txid, `listspends`, `listarmed` and `listpackages` are -28, and a backup says that it may lack records. That is how an incomplete lone node behaves.

It ends when the member returns, or an empty node with its key does. If the key is lost too, `markcomplete` on any member ends it.

`/health` stays 200 with a warning, and a record that the group has keeps its sure status, although a lost entry may have ended it. Reads of the pool go on too.

## Cost

After every `resumegroup`, a watchtower has no `listspends` until the operator takes one of those steps. The format is unchanged. A group that was ever resumed gives the same -28 during its upgrade, until the last member runs this release.
