# broken-renewal-is-taken

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the independent test of storage and monitors
- **Cases:** `broken_renewal_leaves_the_old_certificate_in_use`
- **Tests:** `broken_renewal_leaves_the_old_certificate_in_use`

## How it showed

- **Steps:** Renew with each of these: one wrong letter in the signature, an expired intermediate, `CA:TRUE`, and a certificate for clients only.
- **Expected:** The old one stays, as it does for an expired certificate.
- **Got:** All four are put in use. `ferro rpc --ca` then fails. `ferro status --config` says `ok`, and exits with 0.

## Cause

`Identity::from_files` (`crates/rpc/src/tls/certificate.rs:79`) checks only the first certificate's dates and names. It checks no signature, purpose or other date. Lines are those of 5c6418f6.

## Fix

`crates/rpc/src/tls/vetting.rs` has rustls verify the chain, with the file's highest certificate as the root. A certificate is valid only while its signer's is. A renewal that drops the old intermediate is refused too. A start takes any of these, and reports it.

A server does not know its clients' authorities. So if the file holds the server's certificate alone, its purpose and dates are checked and its signature cannot be.

## Cost

One verification at a start and at each renewal.
