# Changed checks: builders that are short of time

A model's review of the checks that changed with [short builders](../short-builders.md), against d8508d99. It read them, and ran none of the Rust tests.

| Check | What changed | Verdict |
|---|---|---|
| `a_builder_trusts_a_carriers_rescue_once_a_second` | It no longer asserts that a builder with time to spare gives no trust. A new test bounds trust at 1,000 links. | As strict about the new rule. The bound was 200. |
| `a_builder_sheds_for_a_lasting_backlog_unless_many_were_strained_before_it` | Three tests replace it. Shedding stops at 26 short fellows of 39, where it stopped at 13 strained ones. | They pin the new rule on both sides. None asserts directly that shedding ends, as the old one did. None has a relay that [depends on a shedding builder](../bugs/short-builder-mutes-its-only-relay.md). |
| `a_rescue_is_read_behind_any_backlog_of_payments` | It must pass, keep a burst of 500 kB, and keep a heartbeat's question. It waits by the clock, and not for 100,000 polls. | Stricter. |
| The other tests in `relay/src/congestion.rs` | They add 12,000 bytes to an errand in place of a message of about that size. | The same assertions. |
| `gossip/tests/shedding.rs`, `heartbeats/tests.rs`, `tests/searches.rs` | A new field or a new name. | The same assertions. |
| The simulator's `census` | Which times are recorded follows from the number of slowed builders. The host counts the sent bytes. | The same for each older trouble. The test of `all-short` judges no payment. |
| `lab/tools/saturated-builder` | It also fails for a late payment or a ban, and allows 5 s for recovery in place of 15. | Stricter. It fails today, on payments. |
| `builder_on_a_lossy_line_keeps_up` | Nothing. | It has one steady load, and misses [losses that begin in light traffic](../bugs/lossy-line-starves-a-builder-when-traffic-rises.md). |
