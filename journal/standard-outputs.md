# Standard outputs

## The problem

Only P2WPKH, P2WSH and P2A could be spent, and a payment to anything else was taken without a word. A wallet whose change is Taproot, as those of
LND and Core Lightning are, burnt it with its first anchor child. `maxburnamount` knew only `OP_RETURN`, and `submitladder` did not have it.
Two cases in `tests/outside` showed both.

## Options

| Option | Result |
|---|---|
| Refuse to pay such outputs | The child with Taproot change confirms its commitment. A refusal loses the channel to save the change. |
| Run scripts | It needs Core's interpreter, and no rule of the pool depends on it. |
| Only nested SegWit among P2SH | A payer cannot tell it from other P2SH, so the guard could not see the burn. |
| **Check signatures and commitments for every kind of address, and guard the rest** | Chosen. Bare keys, bare multisig and later witness versions are the rest. |

The `bitcoin` crate computes the digests and checks control blocks. BIP 341's signed transaction has all seven hash types, a P2PKH and a P2WPKH, and it
verified at the first run. The crate takes a 65-byte signature whose hash type is zero, which the BIP forbids, so that is checked here.

## The cost is guessed without the coin

A costly check runs away from the main loop, and the bytes of the input alone say whether it is one. Three things followed.

- A simulated Taproot signature cannot be marked by one zero byte, as for P2WPKH: one real signature in 256 begins so. It has 32, since no point has an x of zero.
- A compressed key is a well-formed control block of leaf version 2. A simulated P2WPKH witness on a Taproot coin would have been guessed cheap, and cost a
  multiplication on the main loop. So leaf versions begin at `0xc0`.
- P2PKH hashes the whole transaction for each input. Such an input counts as one more signature for each 16 KiB, and a transaction of over 100,000 bytes cannot have one.
  It has no simulated form, since the signature would be part of the txid that it signs.

One dry run of a transaction with 300 inputs, at a relay in the dev profile on a busy machine, took this much of its CPU. Each is a single run.

| Inputs | ms | Counted as signatures |
|---|--:|--:|
| P2WPKH | 17 | 300 |
| Taproot by key | 17 | 300 |
| Taproot by script | 15 | 300 |
| P2PKH, 44 kB | 26 | 900 |
| P2PKH with 4,100 outputs, 98 kB | 70 | 1,800 |

## Rules of the pool

- **Uncompressed keys** are refused by the witness alone, if its last item is a point of the curve. A relay must know whether it would be blamed for a transaction whose
  coins it no longer has. Going by the length would have refused a P2WSH script of 65 bytes. Blocks still take them, so stored chains stay valid. So it is with 64 bytes too.
- **Ephemeral dust** is Core's rule, beside our own for P2A. Without the part that makes each child spend it, anyone could leave dust of any script in the chain.
  We missed that such a transaction can have no quote, since any fee makes it `dust`. The promise check found the false quotes, and the pool's model had not.
- **Fractional rates** are thousandths. Our first guess rounded the floor's increment up to a whole sat for the evicted chunk. The model refused that in four
  histories: the floor then depends on a chunk's size, so the best evicted chunk no longer gives the highest floor, and a drain differs from its forecast. The floor is now exact.
  A replacement's price is still rounded up, so promise 2 holds. Estimates stay at 1 sat/vB or above, since the stored prices of blocks have no band below that.

## Refusals of large requests

`ferro rpc` often said that a node could not be reached when it had answered 413. A socket that is closed with bytes unread is reset, and the reset can overtake the answer.
Checking the size in the client would have served only that client. The server now reads and drops the rest of any refused request, for up to 30 s, unless its place is wanted.
That covers a wrong password and a long head too.
