# builder-floods-a-builder

- **State:** fixed
- **Rank:** 2
- **Kind:** security
- **Found by:** the model review of 33d1d67
- **Cases:** `listed_builder_starves_another_builders_links`
- **Tests:** `only_a_builders_newest_links_are_preferred`

## How it showed

600 links under one builder's key, sending empty segments, made a block take 19 s or more to reach another builder, against 0.7 s.

## Cause

Every link with a builder's identity was preferred, and that class's time is shared out by link.

## Fix

Only the newest four links of each builder are preferred. An older one is scheduled with the strangers'. The newest win, since an honest
builder that has lost power leaves dead links behind.

## Cost

None for an honest builder, which opens two.
