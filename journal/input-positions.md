# Input positions after a restore

## The problem
A program that reads forcing data sequentially depends on a position that is in no protected region.
The first design moved the readers that the initialization had opened, and documented the rest as the
program's task. Those cases gave wrong data with exit status 0: late opens, MPI-IO, gzip, unknown
buffers, pipes, a second skip, changed inputs, end-of-file state, and more than 96 KiB of records.

The tests in `crates/rank/ffi/tests/c_api/input.rs` restore chosen steps: a shim repeats one checkpoint
call until the kill. On the commit before the change, all 17 tests of that time failed, as did
`crates/rank/respare/tests/input.rs`. They also showed two cases that no page listed, in which the first
design broke a correct program:

- It moved a reader whose initialization had sought the current period's record, to read it again.
- It moved the C stream under libc++ and a static libstdc++, although the program had sought or skipped.

## The rule
A restored rank never continues to read from a position other than the saved one. Each input has the
position `B` at the first checkpoint call after its opening, the saved position `P`, and the position
`Q` at the first call after the restored program has opened it.

| Situation | Decision |
|---|---|
| Known stream, opened by the initialization, `Q <= B` or only white space up to `P` | Move it. |
| `Q = P` and the position is exact, or `Q > B` after a seek in a reader that cannot be moved | The program has positioned it. |
| Opened late and already read, `Q != B`, after a seek or with `Q >= P` | The program has positioned it. |
| Opened late otherwise | An error if earlier steps continued each other's reads; else an error once a step does. |
| All others | The next use must begin with an absolute seek, or read up to `P` within its step. |

The check runs in the next checkpoint call, not in the read. Nothing is saved or published before that
call, so the wrappers need no decisions, and C's formatted reads, which cannot be replaced, need no
wrapper. The error is sticky, because programs ignore error codes.

## Options

| Option | Result |
|---|---|
| Move a late file when it is opened | Rejected by argument. It breaks programs that reopen in every step or skip by reading, and at the `open` they look the same. |
| Move gzip and MPI-IO readers with `gzseek` and `MPI_File_seek` | Rejected by argument. Programs that skip after the first call are correct with them and would skip twice; the shared pointer needs a collective call. |
| Fail at the first checkpoint | Not decidable there: `if (restored) seek(...)` leaves no trace in a fresh run. The rank warns at the first evidence and fails at the wrong read. |
| Fail on every sequential raw `read` | Rejected. `read(fd, field, size)` is exact when moved. The caller's module, the language and the size of the read decide. |
| Wrap only `read` and `lseek` | Insufficient. A file smaller than the buffer is read once, so a header read followed by sequential reads makes the same system calls as a file left open. |
| **Also find the buffer's cursor in memory** | Separates those two for `BufReader`, libc++, a static libstdc++ and a static libgfortran. It is used only to refuse, never to move, because a match can be false. |
| Positions in the output record | The first design. A message limits their number, and a restored rank must wait until the record is published to learn whether it has any. |
| **Positions in the snapshot header** | No limit and no wait; the header is already verified. Tested with 1,500 files. |
| Compare modification times only | Fails identical copies on other nodes. A checksum of up to 16 MiB per rank decides instead. |

## What cannot be decided
- **A second skip.** A program with an unprotected counter that skips `P - B` bytes makes the same calls as
  one with a protected counter that needs as much in this step. The check is statistical: after four
  observed advances, one step must not read as much as all of them, or several records up to the end.
  The first version ended a correct program that rewinds a cyclic forcing, when the restore fell one
  record after the rewind. The saved offset must now also span four of the shortest advances.
- **A late open with one earlier read.** Reading record 0 again is what a program that reopens in every
  step does, too. They differ only at the next read, and the steps between may be published.
- **Catching up to the second record.** A skipping program and one that starts anew both end at `P`. The
  error is chosen, so a correct program can fail if the checkpoint lies in the first two records.
- **An unknown buffer that is never refilled.** Its reads are memory accesses, which nothing observes.
- **A buffer in a C executable.** It cannot be told from a record of that size. It is a variable of the
  program, which must protect it.

## Cost
One AMD EPYC virtual machine with 32 cores, three runs each.

| Measurement | Result |
|---|---|
| `respare-bench checkpoint-call --ranks 2` | 33 to 37 ns, and 37 to 41 ns in an earlier series |
| A call from C with one stream open | 59 to 64 ns, and 66 to 74 ns in a later series |
| The same with a guard that polls `ftello` | 413 to 468 ns, which misses T11 |
| The same with a guard that compares the `FILE`'s pointers | 78 to 94 ns |
| `write` and `read` on a Unix socket, glibc's `read` and the wrapper alternating in one process | 2219/2249, 2530/2557, 3667/3700 ns |
| `fread` of 8 bytes, without and with the monitor | 22.3/25.2, 23.9/28.5, 22.1/29.2 ns |

Separate processes gave 2050 to 2731 ns without the monitor and 2415 to 2601 ns with it, so that
comparison showed only noise. The cost of an observation and of a search of memory is not measured.

## What went wrong
- After `FLUSH`, libgfortran seeks to where the unit already is. With a static libgfortran that passed
  for the program's seek and ended the guard. A seek to the current position no longer counts there.
- A refill of `BufReader` leaves a `BorrowedBuf` on the stack, whose four words look like a drained
  buffer. I first blamed the search's own copies, which are now erased too. Drained matches count
  as inexact.
- Three words (destination, size, descriptor) matched libgfortran's stream in a Rust program. The
  pattern now checks the offsets, and that libgfortran is present.
- A step that read first and then sought the next record ended beyond `P`, and passed as catching up.
- `getc` at the end of a file changes neither the position nor makes an observed call, so the flag was
  not recorded.
- The staging library shows inputs under the output directory, so every staged input counted as an
  output and was not compared. That test is now a direct system call.
- Comparing what the initialization reads failed the fault tests, whose workload reads a script that
  the test rewrites. A steering file is the same case, so unprotected directories are exempt.
