# The ocean model

## Problem
Every fault test and benchmark runs this model, so it decides what they can prove. It must be real,
tightly coupled work; every protected byte must be live; one wrong bit must show; and it must not
distort the memory figures. It must also run from 1 KiB to gigabytes per rank on any rank count.

## Decisions
The rejected options were ruled out by the arithmetic given here, and were not built.

| Question | Rejected | Chosen |
|---|---|---|
| Land | A masked dense array: 12% of the state would be constant, and whole ranks of a 1,000-rank job would be idle. | Only runs of ocean cells are stored. The step expands them into row buffers. |
| Time levels | A second copy of the fields, as leapfrog or Runge-Kutta need: it adds 1 S to a node's 3 S. | Forward-backward steps in place, with four old and two new rows. |
| Exchanges | One after each of thickness, `u` and `v`, with a halo of 1. | One per step with a halo of 2; the rim is computed twice. |
| Decomposition | A P x Q grid: 997 ranks would get strips 14 cells wide at 16 MiB. | Bands with different numbers of tiles, cut by ocean cell count. Uneven ranks are just weights. |
| Global reduction | A floating-point sum: its bits depend on the decomposition. | Maxima, taken on the values' bits as integers. That vectorizes, and a NaN wins. |
| Digest | A hash of each rank's bytes in rank order. | A sum of hashes of value and global position, so tests compare rank counts with one another and with a serial run. |
| Sine for wind and coast | The C library's, whose bits may vary between systems. | A polynomial. Rust never fuses a multiplication and an addition, so vector width does not change bits. |
| Transport | Centered differences: thickness can become negative. | Upwind: the time step keeps thickness positive, and tracers gain no extrema. The price is diffusion. |

Tracers relax to a climatology and the wind has seasons. Otherwise a small grid would approach a
steady, uniform state in a long run, and a restore of the wrong epoch could go unnoticed.

## Stability
Long serial runs, sampled five times each. No layer thinned by more than 20%.

| Grid | Steps | Model years | Largest sampled speed (m/s) |
|---|---|---|---|
| 4 x 4 | 50,000,000 | 9,186 | 0.008 |
| 10 x 10 | 20,000,000 | 3,410 | 0.067 |
| 32 x 32 | 4,000,000 | 383 | 0.36 |
| 64 x 64 | 200,000 | 11 | 0.51 |
| 384 x 384 | 200,000 | 2 | 0.81 |

Finer grids have been run only for hours or days of model time.

## Speed
One unprotected rank on a 32-core AMD EPYC host, `respare-ocean --state-size S --steps N
--output-interval 0`. Wall time in ms, median and range of 3 alternating runs.

| State, steps | Chosen (0544223) | Rows aligned to cache lines (5a95132) |
|---|---|---|
| 64 KiB, 20,000 | 591 (569-606) | 747 (715-1,153) |
| 1 MiB, 2,000 | 585 (554-622) | 641 (572-786) |
| 16 MiB, 0 (start, initialization, digest) | 16 (16-17) | 16 (15-16) |
| 16 MiB, 300 | 1,418 (1,325-1,425) | 1,437 (1,403-1,478) |
| 2 GiB, 0 | 1,244 (1,214-6,561) | 1,218 (1,213-1,423) |
| 2 GiB, 4 | 3,689 (3,580-3,723) | 3,648 (3,486-4,183) |
| 32 processes of 64 MiB, 0 | 139 (128-154) | 134 (133-139) |
| 32 processes of 64 MiB, 50 | 2,404 (2,360-2,443) | 2,379 (2,317-2,386) |

A step takes 33 ns per cell, or 0.29 ms per MiB, from 1 MiB to 2 GiB. With all cores busy the host
rewrites 47 GB of state per second, where `memcpy` reaches 54-72 GB/s. The model therefore competes
with checkpoints for memory bandwidth, as real ocean models do, and more tuning has little room.

- Wrong guess: that unaligned 64-byte accesses limited the kernels. Alignment gained nothing and was
  reverted. The profile has 35-47% of the time in the copies between state and row buffers, which is
  where the cache misses occur.
- Peak resident memory is 19.5 MiB for 16 MiB of state, and 6.6 MiB above a state of 2 GB.
- A replacement rank maps its state and takes the page faults while its shard is being rebuilt, and
  skips the initialization.

## Incompressibility
Noise in the initial fields fills all mantissa bits. zlib at its best level leaves 93.9% of the
initial state and 93.7% after 2,000 steps. Signs and exponents of physical fields are predictable,
so 100% would need values that are not physical.

# The resulting model

## Output
| Name | Writer | Content |
|---|---|---|
| stdout | rank 0 | A progress line per interval. The last line is `digest HEX`. |
| `diagnostics.csv` | rank 0, appended | Maximum speed; mean kinetic energy, temperature and salinity. |
| `mooring-R.csv` | rank R, appended | The top layer in the middle of the rank's tile. |
| `profile-R.csv` | rank R, replaced | All layers at that position, at the latest output step. |

The digest covers every bit of every rank's final state. It depends on the total state size and the
step count, and on neither the rank count nor the CPU: 4 ranks of 4 MiB give the digest of 16 ranks
of 1 MiB. It detects errors and is not a cryptographic hash.

## Physics
| Part | Model |
|---|---|
| Equations | Nonlinear shallow water in vector-invariant form: three layers (600, 700 and 1,200 m) over an abyss at rest. |
| Basin | 2,000 km square on a beta plane, with curved no-slip coasts and two islands. |
| Forcing | Zonal wind of 0.1 Pa with a seasonal cycle. Passive temperature and salinity relax to a climatology within a year. |
| Discretization | Arakawa C grid, forward-backward steps, first-order upwind transport, Laplacian viscosity. |
| Communication per step | One halo exchange, two cells wide. One global maximum of current and wave speed, which sets the next time step and the viscosity. |

## State
Each ocean cell holds 15 `f64` values, and land is not stored. Every value changes in every step,
except the velocities on coastal faces, which are 0. zlib shrinks the state by 6%, from step 0 on.
The step works in place, with buffers for the halos and six rows.

Tiles are rectangles with equal numbers of ocean cells, for any rank count. Up to 4,096 ranks, a
rank's state is within 0.5% of `--state-size 16MiB`, within 2% of 1 MiB, and within 27% of 4 KiB.

## Validation
`cargo test --release -p respare-ocean` checks:

| Property | Result |
|---|---|
| Volume of each layer; heat and salt without relaxation | Conserved to 1e-12 over 5,000 steps, with no new tracer extrema. |
| Interior transport of the two gyres | 0.99 and 0.85 times the Sverdrup balance. |
| Western boundary currents | Within 4 cells of the coast, opposite to the Sverdrup transport, and 16 and 12 times as strong. |
| Decomposition | The same bits for 1 to 4,096 ranks, primes and uneven weights included. |
| Instruction set | The same recorded digest with baseline instructions and with the CPU's widest vectors. |
