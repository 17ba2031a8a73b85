# huge-undone-family-is-not-exported

- **State:** open
- **Rank:** 3
- **Kind:** lost data
- **Cases:** none
- **Tests:** `ancestors_that_fit_in_no_record_move_with_it`

## Known issue

A package that is restored from a backup, or copied to an emptied node, can wait for a missing input. It takes a reorganization that undoes over 8 MiB of its ancestors, which no peer and no builder still has. Keep the directory of a node that saw the reorganization until the package confirms. Such a node keeps at most 256 MiB of large ancestors, and 512 for one package.

## Cause

A record moves in one call, so it [takes its shared ancestors along](records-grow-in-a-reorganization.md) only if they all fit in one record.

## Tried

Ancestors up to that size now move. Sending the nearest 8 MiB of a larger family was rejected: those cannot confirm without the furthest, and every record would pay for them. A whole cure would move shared ancestors as items of their own.
