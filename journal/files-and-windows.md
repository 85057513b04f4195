# MPI-IO and windows under process images

## Windows
**Problem.** A cut can fall inside any access epoch, and programs such as Global Arrays keep one open
for the whole run. The state of an epoch lives in the lower half, which is not saved.

| Option | Verdict |
|---|---|
| Postpone the cut until no epoch is open | Not built. A fence opens the next epoch as it closes the last, and `lock_all` never ends. |
| Close the real epochs at a cut, and replay them after a restore | Not built. A real lock may be acquired lazily, so nobody knows who held it, and a rank that blocks in `MPI_Win_lock` or `MPI_Win_start` cannot join the cut that the holder waits for. |
| **Keep each real window in one `lock_all` epoch, and build the synchronization above it** | Chosen, as in Casper. No state of an epoch refuses or postpones a cut. |

A fence is a flush and a barrier. Post and complete are empty messages. Both use the wrappers on a private
communicator, so cuts treat them like the program's own. A lock is a reader-writer ticket lock in a second
window of 16 bytes per rank. A lock that adds and then undoes its mark was the first idea; with several
contenders one mark is nearly always present. A ticket is never undone, is fair, and is all that a waiting
rank holds. `lock_all` takes a target's lock before the first operation on it, as MPICH does.

Costs, none of them measured:
- A lock without `MPI_MODE_NOCHECK` adds one round trip at each end.
- `MPI_Win_allocate` takes memory of the upper half and calls `MPI_Win_create`, which loses the libraries'
  direct access between ranks of one node.
- `MPI_Rget` and its kin complete before they return.
- Each window adds two barriers to a cut. The second keeps a fast rank out of the memory of one that still copies.

A shared window is one allocation of its first rank, with a page to spare, and is mapped again at a fixed
address. The prototype mapped the library's own layout, which fails at a restore if the offset in a page
differs. Each member saves an equal share, whoever owns the segment, at the price of a second copy.

Surprises:
- Debian's Open MPI 4 disables `osc/pt2pt`. It then has no `MPI_Win_create` for one rank, nor between two
  workers without RDMA, so programs that ran under `mpiexec` on one host failed. Agents
  now enable the component. An allocated window of one rank uses the path of shared windows.
- Open MPI 4's `osc/rdma` names a window's backing file by the job and the context identifier, which disjoint
  communicators share. Two groups on one node that create windows together then open one file: they share the
  memory, or abort when the other has removed it. It first showed as a rare failure of a plain `mpiexec` run. But
  respare also met it in programs that `mpiexec` runs correctly, because every window has a second one for its lock
  counters and a restore creates all windows at once: `disjoint_windows` aborted in 3 of 3 jobs. Each rank now has
  its own backing directory; the creator broadcasts the path.
- For one rank, the libraries' "shared" memory is private, and `mremap` cannot duplicate it. Its pages are
  replaced with shared ones first.

## Files
Every access completes inside its call, so a cut finds none pending. A split collective runs in its
`begin`, which the standard allows. A nonblocking collective must not wait for other ranks, so it becomes an
independent access: the same bytes, without collective buffering. The alternative, a real request that each
cut must drive to completion, would keep the overlap, and was not built.

At a cut the ranks of a file agree on two flags with one reduction. `MPI_File_sync` runs only if one has
written. The shared pointer is read only if one has used it, because ROMIO creates a hidden file for it.

A restore opens the file by name, so a cut checks that the name, or its absolute form from the time of the
open, still has the same inode. A removed or renamed file refuses the cut. `MPI_MODE_SEQUENTIAL` forbids
reading and setting the pointers, and fails by name at the open.

Two differences from `mpiexec` in the tests were the libraries' own. With a user-defined error handler,
MPICH 5.0.2 returns `MPI_SUCCESS` from a failed `MPI_File_open`, where the wrappers return the error. And
collective writes leave arbitrary bytes in the holes of a new file.
