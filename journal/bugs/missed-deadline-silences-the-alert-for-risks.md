# missed-deadline-silences-the-alert-for-risks

- **State:** open
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a model's test of d8508d99, on warnings and reports
- **Cases:** `missed_deadline_hides_no_other_risk_from_its_alert`
- **Tests:** none

## Known issue

While any open record has missed its deadline, `FerroAtRisk` cannot fire.

## How it showed

One account has missed a deadline. Another's package is then outbid with 19 blocks left, and `FerroAtRisk` cannot fire, since its gauge is 0. So the warning that comes in time is off for everybody while any late record is open.

## Cause

saved/src/risk/listing.rs gives the nearest deadline of all at risk, missed ones too, and deploy/alerts.yml needs it above 0. Give the nearest that is not yet missed. The cause is read.

## Left to try

No cure has been built. The idea under Cause is untried.
