# gateway-is-ok-on-its-old-connections

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a model's test of certificates as operators make and renew them
- **Cases:** `gateway_is_not_ok_while_it_can_open_no_connection_to_a_member`
- **Tests:** none

## Known issue

A quiet gateway stays `ok` after its members were given certificates that it does not trust, and then fails at the first burst of calls. After a renewal, run `ferro gateway --check`.

## How it showed

All three members were renewed by an authority that the gateway's `ca` lacks. Its `/health` stayed 200 and `ok` for the 20 s that were watched. Sixteen wallets then submitted 200 packages: 3 or 4 succeeded, and the others got -28 or -20, since all members now counted as down. The manual says that `/health` is 200 when wallets can rely on it, and the guide's step 5 checks a renewal by the gateway's status alone.

## Cause

`run` in `crates/gateway/src/monitor.rs` probes every 50 ms on a kept connection, which therefore never expires. Nothing tries a new handshake until a call needs a second connection.
