# A builder that is short says so

**The problem.** In [the run of 12,000](run-of-12000.md#slow-builders), eleven builders had up to half of their cores stolen. They got rescues and blocks minutes late, lost their couriers, and made 57,818 of 82,259 packages late.

**The rule.** A builder that is short of time says so, and its fellows then give it every rescue in batches. It pulls or drops all else.

## Random loss

A line that loses packets at random [passed for full](bugs/lossy-line-starves-a-builder.md).
