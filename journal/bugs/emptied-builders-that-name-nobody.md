# emptied-builders-that-name-nobody

- **State:** open
- **Rank:** 3
- **Kind:** wrong answer
- **Cases:** `limit_emptied_lone_builder_that_names_nobody`
- **Tests:** none

## Known issue

If every builder loses its disk at once, and one of them names no relay in `bootstrap` or `addnode`, they start a new chain and answer from height 0 until a relay dials them. Name a few relays in the network file.

## Cause

Such a builder has exactly what the first builder of a new network has: a key, an empty disk and nobody to ask. Only an explicit step that founds a network could tell them apart, and the specification says that a node which is told of no peer answers at once.
