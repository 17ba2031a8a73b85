# dashboard-denies-a-saved-package

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a model's test of d8508d99, on warnings and reports
- **Cases:** `dashboard_denies_no_armed_record`
- **Tests:** none

## Known issue

The dashboard's search denies armed records, and newer packages once you have paged back.

## How it showed

After "Older", a search for a newer txid, or a click on a risk, says "No saved package holds that transaction". An armed record in the list of risks always gets that answer.

## Cause

rpc/dashboard/packages.js sends the page's `before` with the txid, and looks up no armed record. That is by reading.

## Left to try

No cure has been built. The idea under Cause is untried.
