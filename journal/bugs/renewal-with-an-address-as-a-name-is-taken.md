# renewal-with-an-address-as-a-name-is-taken

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of certificates as operators make and renew them
- **Cases:** `renewal_that_gives_an_address_as_a_name_leaves_the_old_certificate_in_use`
- **Tests:** none

## Known issue

A renewal that has `DNS:ADDRESS` where the old certificate had `IP:ADDRESS` is taken, and shuts out every client while `ferro status` is `ok`. After a renewal, make a call with `--url` and `--ca`.

## How it showed

The guide's command was run again with `DNS:127.0.0.1` in place of `IP:127.0.0.1`. The node put that certificate in use. OpenSSL and `ferro rpc` both refused it, and `ferro status` exited 0. The manual says that the old certificate stays if the new one lacks one of its names.

## Cause

`Claims::of` in `crates/rpc/src/tls/pem.rs` puts both kinds of name into one set of strings, so `Chain::objection` finds none missing.
