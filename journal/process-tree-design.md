# The processes of a launch: their tag and their end

Invariant: a launch's processes are exactly those with the agent's tag, none can change it, and the final seal follows the exit
of the last one.

## The tag

It stays the soft `RLIMIT_LOCKS`; [process-tree-images.md](process-tree-images.md) has the rejected alternatives. The first seccomp
filter answers `setrlimit` and `prlimit64` of that limit with success and no effect. A replaced `setrlimit` would miss `syscall` and
static tools. A lowered hard limit would make `ulimit -x unlimited` fail, and marks the programs with regions already. respare's own two
changes carry the filter's mark in the upper half of the resource argument, because the holder's list of calls has no sixth argument.

Left: a `prlimit64` that sets and reads that limit at once gets no old value. Without the filter a process can still drop its tag.
A rank that has done so now refuses its cuts with that cause, instead of signaling the user's unrelated processes.

## The end

`supervisor/src/remaining_processes.rs` samples the tagged processes once all local ranks have exited. It waits while one holds a
rank's stdout or stderr, kills the rest, waits until they are gone, and only then reports the exit.

| Option | Why not |
|---|---|
| Wait without a limit, as `mpiexec` does | A job with a forgotten monitor ends today, and would hang. |
| A fixed timeout | It would cut `xz` of a large restart short. |
| Wait while the processes move 1 MiB/s | `xz -9` and a plotting script move less. So a process that runs or waits for a CPU or a disk is busy too; unlike CPU time, that does not depend on the host's load. |
| Wait for every tagged process | A daemon would delay a job that `mpiexec` and `srun` end at once. They are named if they have a file open for writing. |
| The end of the pipes in the agent | stdout is read on another thread, and a second read end would cost a descriptor per rank. The scan is needed anyway, for the activity and the warning. |

After SIGTERM the wait lasts two failure timeouts, since the program's restart must be saved before Slurm's SIGKILL.

Left: a busy process that never ends and holds a stream keeps the job running, as under `mpiexec`.

## Traps

With a trap for `EXIT`, bash catches every fatal signal, so `SigCgt` does not show the other traps. If a wrapper catches
SIGVTALRM, the agent therefore asks the wrapper's preloaded runtime, which raises the signal unless its action has the mask of bash's
handler for fatal signals. Comparing the handlers was tried first, and [failed for ksh93](bugs/ksh-wrapper-misses-trapped-signal.md).
