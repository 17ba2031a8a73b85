# spare-certificate-fails-a-sound-node

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the independent attempt to break the fixes of monitors
- **Cases:** `spare_certificate_raises_no_alarm`, `spare_certificate_stops_no_renewal`
- **Tests:** `spare_certificate_raises_no_alarm`, `spare_certificate_stops_no_renewal`

## How it showed

A file had an expired cross-signed root, or a former authority, that no client needed. The node was 503, and refused such a file as a renewal until its old certificate had expired.

## Cause

The first fix of [broken renewals](broken-renewal-is-taken.md) judged every certificate in the file.

## Fix

Only the path from the server's certificate to an authority counts. Its dates are those of the server's certificate and of the best copy of its signer's.

## Cost

A lapse higher in the path raises no alarm, since the server cannot tell whether its clients need that certificate.
