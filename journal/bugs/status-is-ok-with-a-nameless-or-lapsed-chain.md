# status-is-ok-with-a-nameless-or-lapsed-chain

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a model's test of certificates as operators make and renew them
- **Cases:** `status_fails_for_a_certificate_without_a_name`, `status_fails_once_the_appended_authority_has_expired`
- **Tests:** none

## Known issue

`ferro status` is `ok` although clients refuse a certificate that has no `subjectAltName`, or whose authority has expired. Probe the port with a real client, and watch the authority's date yourself.

## How it showed

The manual says that `/health` is 503 if clients refuse the certificate, and that `ferro status` exits 0 only if all is well.

- A node starts with a certificate of version 3 that has no `subjectAltName`. No gateway or `ferro rpc --url` can call it, by any name. `ferro status` exits 0.
- The authority was made with OpenSSL's default of 30 days, and has expired. It is appended to the node's file, as the manual asks. curl and Python refuse the node, while ferro's own clients still get in. `ferro status` exits 0 with "expires in 13 weeks".

A renewal whose `keyUsage` is only `keyCertSign` was also taken, and refused by curl. That has no case.

## Cause

`Chain::flaw` in `crates/rpc/src/tls/vetting.rs` does not ask for a name, and its path stops short of a signer that has lapsed. `Claims::of_chain` in `pem.rs` leaves out a self-signed signer's dates, even if it has signed the first certificate itself. The expiry's metric has the same source.
