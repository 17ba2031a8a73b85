# authority-of-the-same-name-fails-a-sound-node

- **State:** open
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a model's test of certificates as operators make and renew them
- **Cases:** `second_authority_of_the_same_name_fails_no_sound_node`
- **Tests:** none

## Known issue

If a server's file has two authorities of one name, and the one that has not signed lasts longer, the server says that clients refuse its certificate. Append only the signer.

## How it showed

The guide names every authority `ferro-ca`, and during a change `ca.pem` has two. That file was appended to a certificate of the older one. Every client got in, but `ferro status` failed with "clients refuse the certificate (BadSignature)". By reading, `/health` is then 503, and such a renewal is refused.

## Cause

`Claims::signer_among` in `crates/rpc/src/tls/pem.rs` picks the signer by its name and dates, and tries no other.
