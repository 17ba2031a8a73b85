# conflicted-record-reads-as-waiting

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Cases:** `a_record_is_conflicted_although_its_chain_was_lost`
- **Tests:** none

## Known issue

With many or deep ancestors, after the chain was lost.
