# Signatures in batches

**Problem.** In the storm of `lab/tools/dense-relays`, real signatures are 11 of a relay's 32 µs for each transaction. [The feed](feed.md) brings them in batches, about 270 in each.

**Idea.** Whoever has verified an ECDSA signature knows its point R. Given that as a *hint*, many equations can be summed with secret weights, and checked by one multi-multiplication. A batch that fails is checked singly, so hints never decide validity. A short hint is the parity of R's y. A long one is the y of both R and the key, which is 64 bytes and saves two square roots.

**Decision: not built.** We write no curve arithmetic of our own, and asked for 1.5 times libsecp256k1's single check from a public interface. At our size of batch the best one gave 1.3.

## What was tried

All keys differed, and a forgery failed its batch. The figures are µs of CPU for each signature on a busy machine. The first two rows are from an earlier day, and the others are the medians of five rounds in one process.

| | Alone | 16 | 64 | 256 | 1,024 |
|---|--:|--:|--:|--:|--:|
| libsecp256k1's private functions, short hints | 65 | 54 | 52 | 44 | 37 |
| The same, long hints | 65 | 41 | 39 | 30 | 24 |
| `ark-ec` 0.5's `msm` on `ark-secp256k1`, short hints | 48 | 113 | 74 | 49 | 43 |
| The same, long hints | 48 | 90 | 59 | **38** | 33 |
| `k256` 0.13's `lincomb_ext`, with no parsing or checks | 48 | | | 70 | |

The trial is in the commit "Try signatures in batches", which the next one reverts.

- `ark-ec` has only Pippenger's method, on a field that knows nothing of this prime's shape. So it loses below a hundred signatures, which is every batch outside a mass exit. We had guessed that it would reach 1.5 at 256.
- `k256` takes constant time, and shares only the doublings.
- Long hints would also add a quarter to each rescue's bytes, and the builder would have to find R's y, which libsecp256k1's check does not return.

Nor do the C compiler's options help libsecp256k1. With `-O2`, its assembly, BMI2 or no vectorizing, six programs on one core all took 61 to 62 µs.

Try again if libsecp256k1 makes its multi-multiplication public.
