# broken-renewal-is-taken

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the independent test of storage and monitors
- **Cases:** `broken_renewal_leaves_the_old_certificate_in_use`
- **Tests:** none

## Known issue

A node takes a renewed certificate that no client can verify, and every new connection then fails.

## How it showed

- **Steps:** Renew with each of these: one wrong letter in the signature, an expired intermediate, `CA:TRUE`, and a certificate for clients only.
- **Expected:** The old one stays, as it does for an expired certificate.
- **Got:** All four are put in use. `ferro rpc --ca` then fails. `ferro status --config` says `ok`, and exits with 0.

## Cause

`Identity::from_files` (`crates/rpc/src/tls/certificate.rs:79`) checks only the first certificate's dates and names. It checks no signature, purpose or other date. Lines are those of 5c6418f6.
