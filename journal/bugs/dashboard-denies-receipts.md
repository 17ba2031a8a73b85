# dashboard-denies-receipts

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a model's trial of a Lightning service provider's work
- **Cases:** none
- **Tests:** `the_page_works_in_a_browser`

## How it showed

For a payment from `sendrawtransaction` the dashboard said "gossip gives no receipts", while its status had `holding: 1`.

## Cause

That text was older than [carriers](../carriers.md), which bring receipts for payments too. The browser's test asserted the wrong text.

## Fix

The page treats packages and payments alike, and no longer asks which a record is. The test now waits for both builders' receipts.

## Cost

None.
