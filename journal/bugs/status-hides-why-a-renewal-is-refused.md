# status-hides-why-a-renewal-is-refused

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a model's test of certificates as operators make and renew them
- **Cases:** `status_says_why_a_renewal_that_the_node_cannot_read_is_refused`
- **Tests:** none

## Known issue

If a server cannot read its renewed key, `sudo ferro status` says only that the certificate is not the one that the settings name. The log has the reason.

## How it showed

The node ran as a user of its own, and root renewed with a key of mode 600. The node kept its old certificate, and logged why. `ferro status --config`, run as root as the manual asks, failed with "the server's certificate is not the one that these settings name". The manual says that it tells why a renewal was refused. By reading, every command with `--config` fails in the same way, a backup too.

## Cause

`Own::mismatch` in `crates/rpc/src/tls/trust.rs` guesses the server's reason by reading the files itself, with its own rights.
