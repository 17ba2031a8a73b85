# stranger-rewrites-a-blocks-signer

- **State:** open
- **Rank:** 2
- **Kind:** security
- **Cases:** `stranger_rewrites_who_signed_a_block`
- **Tests:** none

## Known issue

The node saves and serves the forgery.
