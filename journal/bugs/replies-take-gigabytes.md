# replies-take-gigabytes

- **State:** open
- **Rank:** 2
- **Kind:** crash or hang
- **Cases:** `a_batch_of_reads_stops_at_512_mib`, `a_batch_at_a_gateway_stops_at_512_mib`, `one_call_does_not_take_gigabytes`
- **Tests:** none

## Known issue

The 512 MiB limit does not hold, and stalled clients keep their memory.
