# long-uploads-hold-up-a-rescue

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `a_package_waits_for_no_long_upload_and_only_briefly_for_others_of_its_size`

## How it showed

Two clients began requests of 32 MiB and stalled. A package of over 128 KiB then waited a minute to be read, at a node or at a gateway, and for as long as they liked if they sent a little.

## Cause

All requests of over 128 KiB shared 64 MiB, which each took from its first byte until it was answered.

## Fix

Requests of up to 2 MiB have 64 MiB of their own. The largest package takes 0.8 MiB. While a request waits for either room, a slow upload in it [makes way](trickled-uploads-hold-up-a-large-rescue.md).

## Cost

Requests can take 64 MiB more. What a request is cannot be known before it is read, so the lanes go by size: a package of over 128 KiB still waits its turn among 32 or more other requests of about its size, and a ladder of over 2 MiB among the longest. Only clients with the password can send those, and they [can make that last](trickled-uploads-hold-up-a-large-rescue.md).
