# Choice of code

## Problem
A dead node's state must come back from other nodes' memory, and the job's output must be
bit-identical to a run without failures. The literature on diskless checkpointing offers
floating-point checksums and checkpoint-free schemes, which promise less overhead than a finite-field
code. Can they give the same bits?

The tables are the output of `cargo run --release -p respare-ocean --example choice_of_code`.

## Real-number checksums
The ocean model runs 10,000 steps on a 128 x 128 grid with 16 ranks. Its state is encoded with as
many parity rows as ranks are lost; the last ranks are decoded, and the run continues. The set-up
favors real numbers: each field is coded by itself, so a velocity of 0.01 is never added to a
thickness of 1,000, and the solver pivots. Vandermonde weights are (column + 1)^row, so one lost
rank means a plain sum. Random weights are one draw from [-1, 1]. The largest error is over all
fields, in their own units; the largest values are thicknesses of about 1,200 m.

| Code | Ranks lost | Rebuilt values wrong | Largest error | All values wrong after 1000 steps | Digest |
|---|---|---|---|---|---|
| real, Vandermonde | 1 | 85.6% | 1.8e-12 | 97.2% | differs |
| real, random weights | 1 | 89.7% | 2.3e-12 | 97.2% | differs |
| GF(2^8) | 1 | 0.0% | 0.0e0 | 0.0% | equal |
| real, Vandermonde | 2 | 99.1% | 7.3e-11 | 97.5% | differs |
| real, random weights | 2 | 64.9% | 6.8e-13 | 97.2% | differs |
| GF(2^8) | 2 | 0.0% | 0.0e0 | 0.0% | equal |
| real, Vandermonde | 4 | 99.8% | 1.9e-8 | 99.1% | differs |
| real, random weights | 4 | 86.6% | 3.6e-12 | 97.2% | differs |
| GF(2^8) | 4 | 0.0% | 0.0e0 | 0.0% | equal |
| real, Vandermonde | 8 | 100.0% | 4.1e-4 | 99.6% | differs |
| real, random weights | 8 | 97.2% | 2.1e-11 | 97.4% | differs |
| GF(2^8) | 8 | 0.0% | 0.0e0 | 0.0% | equal |

- A plain sum already fails. A sum of 16 similar values is 16 times larger, so it has no room for
  their low 4 bits. Other weights change the size of the error, but every rounded sum discards
  information that a decoder would need.
- Random weights keep the error near rounding level, where Vandermonde weights lose 8 more digits at
  8 losses. That is the problem that better real-number codes solve [1]; it is not ours. The digest
  differs in every case.
- The damage does not stay in the lost rank. Halo exchanges and the global time step spread it.
- Not measured: how large the error grows. Any difference breaks the promise, and also rules out
  verifying a rebuilt shard by its checksum.
- Real state also holds integers, text and NaN fill values. One NaN would destroy the sum at its
  position.

## Checkpoint-free schemes
These keep a checksum node that runs the same computation, so that the checksum is valid at every
step and nothing is ever saved or rolled back. That needs step(a + b) = step(a) + step(b). Even in
matrix multiplication most algorithms do not keep the checksum valid during the computation; the
outer-product form does [2].

The experiment gives the scheme its best case: two whole oceans with the same coast, forcing and
time step, so no halo or land mask interferes, and their mean as the checksum, so constant forcing
terms cancel. All three advance, and the first is rebuilt as 2 x checksum - second.

| The two oceans differ in | Steps | Largest error of rebuilt velocity (m/s) | Of temperature (K) |
|---|---|---|---|
| tracers only (linear) | 1 | 0.0e0 | 1.8e-14 |
| tracers only (linear) | 100 | 0.0e0 | 1.8e-13 |
| tracers only (linear) | 10000 | 0.0e0 | 8.7e-13 |
| flow and tracers | 1 | 3.2e-4 | 6.4e-3 |
| flow and tracers | 100 | 1.1e-2 | 4.7e-1 |
| flow and tracers | 10000 | 4.7e-2 | 1.3e1 |

The control isolates the cause. With the same flow in both oceans, tracer transport is linear and
the checksum holds to rounding, which is still not bit-exact. When the flows differ, the products of
velocity with vorticity, thickness and tracer break it in the first step. After 10,000 steps the
rebuilt temperature is wrong by 13 K, in an ocean whose surface spans about 20 K.

## Replication
Exact by construction, so it was compared by arithmetic and not built. To survive any 2 failures,
each checkpoint needs 2 remote copies. For 128 nodes with 64 GB of state each, that is 16 TB of
redundant memory against 1 TB of parity at k = 16, and 2 S sent per node against 1.06 S. Its
advantages: no arithmetic, no dedicated nodes, a rebuild from one source, and survival of most
patterns of more than m failures. Running every process 3 times avoids rollback, but triples the
nodes.

## Finite field
Decoding in GF(2^8) is exact for any bytes; the table's rows use the product's `CodingMatrix`.
A Cauchy matrix was chosen because every submatrix is invertible, which ISA-L's Vandermonde
construction guarantees only for some sizes, for example up to 3 parity rows [3]. GF(2^16) would
allow more than 256 members per stripe, which no layout needs.

## Decision
Reed-Solomon over GF(2^8). Both objections to the alternatives were confirmed. With real numbers,
values with wrong bits are the majority, not rare cases of cancellation.

## Sources
1. Z. Chen, "Real Number Codes with Optimal Numerical Stability", report ut-cs-09-641, 2009.
   Abstract only: <https://library.eecs.utk.edu/pub/73>. Rounding errors can be amplified until all
   digits are lost in recovery, and no minimum-redundancy real code corrects every erasure pattern
   among many processors.
2. "Extending algorithm-based fault tolerance to tolerate fail-stop failures in high performance
   distributed environments", IPDPS 2008, doi:10.1109/IPDPS.2008.4536158. Abstract only.
3. ISA-L's documentation of `gf_gen_rs_matrix` and `gf_gen_cauchy1_matrix`, as given in
   <https://docs.rs/isa-l/latest/isa_l/fn.gf_gen_rs_matrix.html>.

## Summary

A stripe has k workers with S bytes each and tolerates m failures. Figures are for k = 16, m = 2.

| Scheme | Exact bits | Any program | Redundancy per stripe | Sent per worker and epoch | Work lost |
|---|---|---|---|---|---|
| **Reed-Solomon over GF(2^8)** | yes | yes | m S = 2 S | (k + m - 1) S / k = 1.06 S | since the last epoch |
| Real-number checksums | no | floating-point state only | 2 S | 1.06 S | since the last epoch |
| Checkpoint-free, algorithm-based | no | only if it preserves the checksum | 2 S, and nodes that compute on it | nothing | none |
| Replicated checkpoints | yes | yes | m k S = 32 S | m S = 2 S | since the last epoch |
| Replicated processes | yes | deterministic ones | m k = 32 more nodes | no checkpoints | none |

- **Real-number checksums round.** After one lost rank of the ocean model, 86% of the
  rebuilt values had wrong bits. The largest error was only 2e-12, but 1,000 steps later 97% of all
  values on all ranks differed from the run without a failure.
- **Checkpoint-free schemes need linearity.** They run the program on the checksum too, which works
  for matrix multiplication. Advection is nonlinear: a rank rebuilt that way had a temperature error
  of 0.006 K after one step and 13 K after 10,000.
- **Replication is exact and simple,** and it rebuilds from one source instead of k. It needs k times
  the redundant memory and twice the traffic.
- **Why a Cauchy matrix.** Each of its square submatrices is invertible, so any m losses can be
  decoded for every k + m <= 256. The first parity row is all ones, so `--parity 1` is plain XOR.

The code repairs losses whose position is known. Checksums per segment turn corruption into such a
loss.

To repeat the experiment:

    cargo run --release -p respare-ocean --example choice_of_code
