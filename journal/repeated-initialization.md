# The repeated initialization of regions

## Problem

Regions run the rank's command again at a restore. The reset discards what that command changes before the rank's first
checkpoint call, and keeps the rest. That is exact for a script that waits for its program. It was silently wrong for a script
that acts beside its program, for a name that reaches the program through the environment, and for a handle whose name a step has
changed. Of the first ten variants of `repeated-wrapper-is-exact-or-ends-job`, four gave wrong files with status 0, and three ended
with the script's own error.

## Options

| Option | Result |
|---|---|
| A wrapped program gets images | It already does by default. Regions remain for GPU programs, static executables, the Rust API and other architectures, which images refuse, and as the way around an obstacle. |
| Images of the wrapper only, and a new process for the program | It refuses static wrappers, other architectures, `setpriv`, and a monitor that holds a device, such as `nvidia-smi -l`. Those jobs work today, so the repetition would stay as a fallback. The program's repeated initialization would also still need the first versions of its files. |
| Launch only the program again, from a record | Nothing would run the rest of the script on a spare. |
| Give `$$`, `mktemp` and the clock their first values | `kill $$` and `/proc/$$` need the translation of process ids that only images have. |
| Send a repeated append to `/dev/null` | Built earlier, and it lost data: bugs/elected-background-process-loses-appends.md. |
| Stop at any change beside the program | It ends every job with a monitor. |
| **Save how far the command had come, and compare** | Chosen. |

The first four were rejected by reasoning. The second was [built later](wrapper-images-under-regions.md), and this design is now its fallback.

## Decision

Each worker's output record has a `SavedProgress`. It therefore belongs to one epoch, reaches the worker's successor, and needs no shared
file system. The earlier list of arguments and libraries was a file in the staging directory, from the first cut only.

| Saved | Compared |
|---|---|
| Arguments | Before the reset |
| The words of the wrapper's variables that occur in created names | Before the reset. Comparing all variables would stop every script that exports a time or a host. |
| Versions of mapped system libraries, and without a shared file system of all code | Against the files, before the reset, since a later step can load one |
| The names of the wrapper's handles that the job has renamed or removed | Before the reset |
| How often the wrapper has changed each name | A kept change whose number is not above the saved count is a repetition. An append stops the job at once. Any other change stops it at the next seal, unless the content is the same. |

A monitor is exempt. It is recognized by its processes: the last two changes descend from one background process that still runs, or
both come from the script while its rank runs, or a running background process has appended.

## Smaller bugs

| Symptom | Cause | Fix |
|---|---|---|
| A monitor's short command, such as `date >> log`, ended the job if a cut met it. | The seal waited only for processes older than the rank, and it slept on the thread to which they report their close. | The seal is deferred for up to 2 s, and the thread keeps serving. |
| A wrapper's read-only directory was writable after a restore. | All workers need to write there during the reset, and none took the permission away again. | Each does after the reset's round. |
| The Rust API kept the temporary entries of lost steps. | Only a new process made the agent apply the undo log. | Such a rank gets a new process. Removing the entries under a live process would break a lazily created directory. |
| It also kept a file that a lost step had created by appending. | Such a file had no undo entry, since other processes can share it. | It has one, and the append log keeps their lines. |
| A repeated script followed a changed outside link such as `latest`, and listed new outside files. | Only the files that it had read were recorded. | Each path's target and each listing are recorded too. |
| The first build stopped a job whose steps run `system("command &")`. | An orphan counted as the wrapper's. | One that starts after the rank has joined is the rank's. |

## What remains a guess

- A finite loop that appends to one file, and runs at the checkpoint, cannot be told from a monitor. Comparing its bytes would stop
  a monitor whose samples are equal, and miss a writer whose lines have a time. It starts again.
- A loop that replaces a file counts as a monitor only from its second change, since `cp out out.$i` looks the same until then.
  A failure between the two stops the job.
- `is_rewritten_once` stays. Both of its outcomes meet the rule: the first version, or a stop. Always giving the first version would
  silently break a program that reads its own history after a restore, which 64bc346 permits. Always stopping would end one that rewrites
  its parameter file for its successor.
- Existence tests, `readlink`, removed entries, and private or system files outside the launch directory are not compared. Credentials,
  `/etc/passwd` and a module system's directories change during any long job, so a stop would end ordinary jobs, and a first version would be stale.

## An independent tester's findings

A model that had not written the code ran 49 wrappers with two node kills each. Three findings are open:

| Symptom | Cause |
|---|---|
| `(sleep 2; echo note) & ./model; wait` prints its line again after each restore, with status 0. | The agent cannot tell who has written to the stdout pipe. |
| An archiver waits forever for a file that it has moved before the epoch. | It starts again, and makes no change that could be compared. |
| `cksum out > sum` beside the program can end the job without a failure. | Probably its open of `out` waits for the seal, which waits for it to close `sum`. |

## Tests

Cases `repeated-wrapper-is-exact-or-ends-job`, `diverging-initialization-ends-job` and
`replaced-program-without-shared-file-system-ends-job`, and `respare/tests/temporary_entries.rs`.
