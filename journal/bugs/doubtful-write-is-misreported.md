# doubtful-write-is-misreported

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer, crash or hang
- **Cases:** `call_is_answered_while_its_record_cannot_be_deleted`
- **Tests:** none

## Known issue

An undo that is not synced is called a refusal, and a failing deletion gets no reply.
