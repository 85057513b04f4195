# Packed snapshots and the measured budget

## Problem

Blocking mode held 2 S on workers and on parity nodes, so a state S could fill at most 46% of a node. The budget omitted MPI's
memory, and a state that outgrew it fenced one equal node after another.

## Options

c is the packed size, and f the changed fraction, about 0.8 in real models. The last row was built first, and the first row [later](#shared-pages); the others are projections.

| Option | Worker | Parity node | Verdict |
|---|---|---|---|
| Keep unwritten pages in an idle fork | (1 + f) S | 2 S | Gains 0.2 S, or 0.2 c S beside packing. A launcher's teardown could kill every fork at once. |
| Pack only the worker's store | (1 + c) S | 2 S | The parity node is then the limit. |
| Pack each segment by itself | (1 + c) S | Up to 2 S | Parity is as long as the worst of k segments. |
| Encode one packed stream per image | (1 + c) S | 2 c S | Chosen. The data plane is unchanged, but an epoch sends c S whatever has changed. |

No buffer exists before the commit, so each page is packed three times: by the rank for the checksums, by the agent for the
encoding, and by the rank for the copy. The agent holds the store, as before.

## The code

Each cell has c and the packing rate of one thread in GB/s, from one run on a heavily loaded Xeon. The libraries ran through
python-blosc2 4.18.0, in blocks of 64 KiB. The inputs are the anonymous memory of one process.

| Code | LAMMPS, Lennard-Jones, 160 MiB | `respare-ocean`, 129 MiB |
|---|---|---|
| LZ4 | 0.557, 0.45 | 0.998, 2.08 |
| Zstandard 1 | 0.372, 0.23 | 0.949, 0.44 |
| Byte shuffle, LZ4 | 0.361, 1.00 | 0.840, 1.31 |
| Bit shuffle, LZ4 | 0.372, 0.86 | 0.814, 1.14 |
| Byte shuffle, byte delta, Zstandard 1 | 0.256, 0.33 | 0.808, 0.37 |
| Six predictors, AVX-512 | 0.356, 3.7 | 0.838, 3.6 |
| Six predictors, AVX2 | 0.356, 2.5 | 0.838, 3.9 |
| Six predictors, portable | 0.356, 0.1 | 0.838, 0.1 |

Unpacking ran at 1.1 to 1.9 GB/s. A seventh predictor, for consecutive indexes, lowered LAMMPS from 0.355 to 0.316 in a model of the code.
Choosing the predictor from 4 of 64 lines loses 0.001. In jobs of four ranks c was higher, 0.41 to 0.48 with six predictors; the cause is unknown.
With c = 0.84, a state can fill at most 54% of a node.

## LAMMPS under faults

Two workers ran two ranks each, with two parity nodes. No run's output was compared with `mpiexec`'s.

| Run | Result |
|---|---|
| S = 336 MiB, `--node-memory 512MiB`, no cgroup, 8 faults | Succeeded. A parity node peaked at 1.02 S, and a worker at 1.84 S. In a second run, a worker stayed within 1.59 S until the final `write_restart`. |
| S = 239 MiB in cgroups of 400 MiB, with `write_restart` | Failed with 10 OOM kills, probably in `write_restart`, whose buffer takes the program itself to about 75%. Two epochs were refused, for 2 and 4 MiB. |
| The same size without `write_restart`, seven predictors | Succeeded through 4 recoveries without an OOM kill. Peaks: worker 387 MiB, parity node 218 MiB. But replacement workers lacked 0.4 to 1.9 MiB: one was fenced, and three epochs were refused. |

## The budget

Summing resident sizes cannot separate MPI's shared memory from the mapped stores. So the second limit is the kernel's available
memory plus the agent's own buffers. A blocking epoch checks it before the commit, since a failed allocation afterwards loses the shard.

### Bug: a spare reserved a third buffer for two restart files

`max_node_state_bytes` became the stored length, which includes each rank's region table. Two files and a few hundred bytes were rounded
up to three buffers. `spare_reserves_one_buffer_per_restart_file` failed only when it sampled after the third allocation, so it looked
like a race. A remainder below a sixteenth of a buffer now gets none, and the test waits for the end of the reservation.

### Bug: the allocation after a commit could fail on all workers

The commit frees the previous epoch, and workers are alike, so such a failure loses the job. Reading the code gave five ways.

| Cause | Fix |
|---|---|
| The check preceded the encoding, which can take minutes, and which allocates the new parity piece | The data plane checks again before the acknowledgement |
| The superseded piece counted as free, but stayed idle in its own pool | The commit frees it |
| One rank's buffer grew before another's had shrunk | Everything shrinks or is freed first |
| A rank continued after its own copy, and could take the memory of another's | All ranks of a node continue together |
| A snapshot outgrew `ulimit -Hf` | It is checked before the commit |

`memory-lost-during-blocking-encoding` holds an encoding and removes the workers' memory; before the fix, the epoch was saved and the job
never ended. A pool test covers the second and third rows. The last two have no test of their own.

Allocating before the commit would need no check. But it takes the sum of each rank's larger size, which state that moves between ranks
exceeds. Another process can still take the memory between the acknowledgement and the copy. The allocation is then repeated for one failure
timeout, after which that node counts as failed.

### Bug: `ulimit -v` lost a blocking epoch

A rank maps its buffer after the commit, and so does its agent. The budget knew no limit on addresses. Once the state had grown, all ranks
failed to map, and the job ended as unrecoverable. `address-limit-loses-blocking-epoch` shows it.

| Option | Verdict |
|---|---|
| The rank writes with `pwrite`, or the agent copies from the live memory | The epoch is saved, but its restore maps the snapshot and fails. The agent, with all ranks' buffers, reaches the limit first anyway. |
| Check every process before the commit | Chosen. A state that packs is then packed; any other is refused like a lack of memory. |

Four further users of addresses had to go, since each could fail a check or follow it. A rank above a third of its limit keeps no cached
mapping, starts no copy threads and allocates no page reserve. An agent with a limit has one `malloc` arena, and unmaps a buffer before it resizes it.

## Regions

The whole pages of each region are packed, and the header and the remainders follow them. Regions are packed only if an unpacked copy
does not fit, so no job that ran before loses its incremental epochs. For `respare-ocean` that raises the limit from 50% of
`--node-memory` to a projected 54%; 51% ran through three faults. Restart files gain nothing in the peak unless the saved copy is packed
while the program writes the next, which was not built.

## Peaks

docs/data-plane.md has the table. Its jobs had two workers of two ranks and two parity nodes.

- A promoted parity node peaked at 1.57 to 1.61 S with LAMMPS, and an original worker at 1.62 S. The excess of 28 MiB in the earlier run did not recur, and its cause is unknown. The ranks of
  either hold up to 4 MiB more for some time after a restore, and parity pieces add to every worker alike: 29 MiB in a job of 8 workers
  with S = 201 MiB.
- A node was fenced because its shortage omitted the memory of MPI and of the agent, and so looked like another process's doing. It now includes it.
- The first epoch after a growth copied one rank's image before the others had reported their sizes: 115 MiB beside S = 232 MiB. It now waits for them.
- ROMS peaks at its start, with the forecast buffers of background mode. Afterwards it needs 1.11 S without pieces.
- LAMMPS filled 59.8% of cgroups of 1,000 MiB in an emulated guest, with c = 0.36 in its first steps. It lost two workers, one during an
  epoch, without an OOM kill, a refusal for memory or another fenced node. Workers peaked at 842 MiB, and promoted parity nodes at 855.
  The run was ended after 25 minutes and 5 of 8 steps, whose output equalled `mpiexec`'s.
- A cgroup of 400 MiB leaves 351 MiB to the state and its copy, so 60% of it needs c below 0.46. Most of the rest is a fixed cost.

## Shared pages

With packing alone, 60% of a node needs c of at most 0.58. Keeping the unwritten pages only once needs a process that has them.

| Question | Rejected, none built | Chosen |
|---|---|---|
| Who keeps them? | `MAP_PRIVATE` over the store loses a device's writes to pinned pages. The rank itself dies in every rollback. | A fork that unmaps all else. It has no tag, session or signal of the rank, and exits when its socket to the agent closes. |
| What does the stripe encode? | A stream without those pages would need a second format, on all nodes. | The same packed stream. A segment that depends only on shared pages is a hole in the store, and is packed from the holder when it is read. |
| When does it fork? | After the commit, a failed `fork` would lose the shard on all workers. | Before the encoding. The agent verifies every shared segment, so a program's fork advice cannot corrupt one. |
| Which pages? | Soft-dirty bits: the test kernel lacks `CONFIG_MEM_SOFT_DIRTY`, and `brk` marks the whole heap. Single pages: a write splits a huge page. | Aligned blocks of 2 MiB whose checksum has stayed for half an interval. The page map then shows those that were written with the same bytes. |
| How does a restore fit? | Unpacking all before the fork needs (1 + c) S again. | The shared segments return to the store, and the old holder exits. The rank unpacks those pages and forks, the agent punches the holes, and the rank unpacks the rest. Survivors and spares do the same. |

With a shared fraction h, the restore's first half needs (c + h) S, which is below the steady state for h up to a half. So h is capped there, and no finer chunks are needed.

One host, two workers of two ranks, two parity nodes and a spare. The workers were killed between epochs, in the cut, in the encoding,
just after the commit and during a restore. All ranks were killed at once, and a parity node became a worker. Peaks are sampled from outside.

| Program | S; `--node-memory` | c; f | Worker: first epochs, steady, faults | Former spare; former parity node | Parity node | 1.05 + c f |
|---|---|---|---|---|---|---|
| 41 random bits per word | 599; 950 MiB | 0.71; 0.78 | 1.61, 1.61, 1.61 | 1.61; 1.61 | 1.44 | 1.60 |
| LAMMPS, 2,048,000 atoms | 337; 540 MiB | 0.49; 0.8 | 1.54, 1.53, 1.56 | 1.58; 1.58 | 0.99 | 1.44 |

The first row is 60% of a node of 1,000 MiB. Without the holders the same epoch was refused, since it needs 1,023 MiB; the earlier peak of that program was 1.76 S.
So they gain 0.15 S there. For LAMMPS they gain nothing measurable: in one sample, each rank shared 4 MiB. My guess had been 0.1 S. I did not find out whether its other unchanged pages
are scattered or pack to less than a quarter. The two halves of the restore gain nothing by themselves; without them a restore needs (1 + c) S.

That LAMMPS run reached the script's timeout after all its faults and 170 of 200 steps, with `mpiexec`'s energies so far. Two runs of 100 steps, with and without the option, each lost
seven nodes and ended with `mpiexec`'s energies. Both peaked at 1.58 S. On a loaded host an epoch cost 0.70 s with the option and 0.55 s without, in one run each.

In an emulated guest with Linux 6.1, each node had a cgroup of 400 MiB. The first program filled 59.6% of it, with c = 0.71 and 42% unwritten. A spare and then a parity node replaced a worker,
and it ended with every word right and no OOM kill. Workers peaked at 1.62 S, socket buffers included. The fixed costs of so small a node need that larger unwritten share.

The option is off by default. A wrong prediction costs a whole block where the store costs c of it, and no check at a cut foresees it. A job that outgrows
its node is today asked to write its restart and stop; with holders it could instead be killed for memory after every restore, and lose its work.

## Open

- The checkpoint cost was not compared with 64bc346's, nor that of a packed epoch with an unpacked one.
- Incompressible state still ends at 47.5% of a node instead of 52%. A parity node holds 2 c S, and one that becomes a worker decodes beside its parity. Sharing
  its unchanged segments, and decoding in place, are not built. A packed stream also shifts, so few of its segments stay unchanged.
- Background mode needs (2 + f) S and packs nothing, against a target of (1.05 + 2 c f) S. Regions share no pages, and restart files are not packed.
- Holders have not run with an RDMA adapter or with ROMS, and `respare plan` does not model them.
- The checksum pass does not overlap the transfer. `respare plan` projects the cost of packing from the rate of one thread.
