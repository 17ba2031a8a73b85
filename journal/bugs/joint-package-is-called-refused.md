# joint-package-is-called-refused

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a black-box check of the core
- **Cases:** none
- **Tests:** `a_confirmed_member_does_not_make_a_parcel_too_large_for_the_builders`

## How it showed

A package had a confirmed parent and two children, each with 35 pooled ancestors. Both builders held it, but its status listed them as refusing it with `package-too-many-transactions`.

## Cause

The courier sent the confirmed parent along, so that one part could pay for the other. That joined the two parts into one package of 73.

## Fix

Confirmed members are left out of a parcel that would have too many transactions with them. The builders then judge each part alone.

## Cost

None: no builder took such a parcel whole.
