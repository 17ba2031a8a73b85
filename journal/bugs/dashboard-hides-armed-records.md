# dashboard-hides-armed-records

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a model's trial of a Lightning service provider's work
- **Cases:** none
- **Tests:** `the_page_works_in_a_browser`

## How it showed

With 100,000 ladders armed, the dashboard said "Nothing is saved".

## Cause

Its list and its counts come from the catalog, and armed records are in a table of their own.

## Fix

The panel's heading counts them, from `ferro_armed_records`, and an empty list says that only armed records are saved.

## Cost

None. The page already read that metric.
