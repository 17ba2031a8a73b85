# renewal-that-leaves-its-authority-is-taken

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the independent attempt to break the fixes of monitors
- **Cases:** `renewal_that_lacks_an_intermediate_leaves_the_old_certificate_in_use`
- **Tests:** `renewal_that_lacks_an_intermediate_leaves_the_old_certificate_in_use`

## How it showed

A renewal came with no chain under another intermediate, or with one intermediate of two. It was taken, and shut out every client.

## Cause

A missing chain was noticed only if the signer was the old one.

## Fix

A renewal with a shorter path must end at the old authority, at a self-signed certificate in the file, or at one that the system trusts.

## Cost

An operator who moves to a private authority with a shorter path must append its certificate, or restart.
