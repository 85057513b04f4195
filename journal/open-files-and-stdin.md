# Open files without images, stdin, and old Fortran compilers

## What a snapshot of regions does about open files

Release 0.1 searched memory for stream objects, edited libgfortran's state, and watched reads to guess
positions. It still lost flang's `NEWUNIT=` records and Python's buffers with exit status 0. Images save
all of that exactly, so the question was how little regions can keep.

| Option | Why not |
|---|---|
| Keep saved offsets for bare descriptors | The kernel cannot tell a bare descriptor from one under an unknown buffer. |
| Allow `O_APPEND` descriptors | They have no position, but Python's `"a"` and Rust's `BufWriter` keep bytes above them. |
| Allow read-only descriptors at offset 0 | MPI-IO keeps its file pointer in memory and reads with `pread`. Kept for the Rust API only, whose `File` and `BufReader` hold nothing at offset 0. |
| Allow an input whose offset has not moved since the first call | A small file is wholly in the stream's buffer after the first read. |
| **Refuse every open file at a cut** | Chosen. `AppendFile` lets a Rust program state that a file has no buffer; the fault workload needs a held file. |

The check of a background writer moved from the restore to the cut. What regions still cannot see is
memory that is not registered (a generator, a static libstdc++'s unsynchronized `cout`), messages in
flight, and a closed input that is edited before a repeated initialization. 0.1 found the last one with
its monitor.

Wrong guess: the list of unprotected directories in the environment looked like the monitor's. The
staging library reads it too, and without it a rank whose agent is stopped blocks in `fopen`.

## Stdin

| Option | Why not |
|---|---|
| Read stdin to its end before the start | A terminal, or the idle pipe of `ssh` and of CI, blocks a job that never reads it. |
| Always a pipe | A model that rewinds unit 5 needs a file, and so does a position without a request to the agent. |
| Relaunch rank 0 at its first read of an unfinished stdin | A pipe shows a read only by losing a byte, which the program may act on. |
| **A copy per host; a pipe only while stdin has not ended** | Chosen. The position is the bytes written less `FIONREAD`. |

Agents cannot know which of them will run rank 0, so the digest of stdin is a host property that they
compare when they join. An unfinished pipe has no digest: reading it refuses every later cut. A restore
to an earlier epoch then reads the new node's pipe, which under `srun` has the same bytes.

## Fortran descriptors

flang 19 cannot implement an assumed-rank dummy, and gfortran 8 has no `IS_CONTIGUOUS`, so
`respare_protect` binds directly to the library, which reads the descriptor. What compilers pass to a
`BIND(C)` procedure with `type(*), dimension(..)`:

| Compiler | Descriptor | Length of a string | `cells%depth` |
|---|---|---|---|
| gfortran 8.5 | its own | 1 for a literal or an expression | a temporary copy |
| gfortran 9.5 | `CFI_cdesc_t` | 1 for an expression | correct |
| gfortran 12, flang 19 | `CFI_cdesc_t` | correct | correct |

Decoding the first two would merge names and register a dead copy. `respare_init` passes known
arguments instead, and a compiler that fails this probe can use images and restart files only.

## glibc 2.28 and Linux 4.18

The workspace builds with gcc 8.5 against a glibc 2.28 sysroot. In a chroot of that sysroot, a gfortran
8.5 program that reads stdin, draws random numbers and holds a `NEWUNIT=` file gave the plain run's
bytes after two image restores. That was one manual run, without MPI.

No 4.18 kernel was run; the system calls and flags in the source were compared with their first
versions. Later than 4.18 are `pidfd_open` and `pidfd_send_signal`, without which old ranks were
silently not killed; `pidfd_getfd` (5.6), for the MPI socket filter; and `MADV_POPULATE_*` and
`MADV_COLLAPSE`, whose failure costs only time. `IOCB_CMD_POLL` and `rseq` arrived in 4.18, and
`MAP_FIXED_NOREPLACE` in 4.17.

## A write to an input that is mapped read-only

The write goes to a working copy, so the mapping kept the old content, with exit status 0 and no failure. A process that
opens a file for writing while it maps the original now ends the job with status 2. Replacing the mapping would be exact,
and was not tried. The check sees only the writer's own mappings.

## An open pipe that ends empty

If the pipe of rank 0's agent ended without a byte after the comparison, rank 0 read EOF, although another agent's
pipe could have data. A read of EOF leaves no trace in a pipe, so the feeder now writes one 0 byte in its place, and the
read of that byte is refused as any other. A timer alone noticed the read, so a rank that failed on the byte at once
could end the job with its own status; the supervisor now also checks when the rank exits.
