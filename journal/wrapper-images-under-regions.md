# Images of a wrapper whose program has regions

## Problem

A restore of regions ran the whole command again. [Comparing the repetition](repeated-initialization.md) left wrong results with
status 0: a finite loop beside the program repeated its lines, so did the script's stdout, and the script saw replaced tools and the
user's changes outside the launch directory. Other ordinary scripts ended the job, such as `vmstat 1 > log &` or `mkdir run.$$`.

## Decision

The members of the rank's tree are images, with the code that [images of ranks](process-tree-images.md) use. Only the program is
executed again.

| Part | Where | Job |
|---|---|---|
| The record of the start | `image/src/program_start.rs` | The rank library's constructor records what the program has inherited. A restore forks the ancestors, and executes it with that. |
| The tree manager | `lower-half/src/tree/manager.rs` | An orphan beside the rank. It takes the rank's part towards the members. |
| The vote and the barrier | `supervisor/src/trees.rs` | Each image is a part of the shard. The workers use the images only if all ranks have one. |
| The wrappers' files | `staging/src/initialization/wrapper_files.rs`, `wrapper_paths.rs` | The program's repeated initialization needs what no script makes again. |

The members get their memory while the program initializes, and their descriptors after the reset. No rank leaves its first checkpoint
call before all have them, since any step can rename a file that another rank's script holds.

The program and its descendants are told from the wrapper's processes by the hard `RLIMIT_LOCKS`, whose soft value already tags the
launch. That survives `exec`, a cleared environment and the death of a parent, and costs no message.

## Options

All rejections are by reasoning.

| Question | Rejected | Why |
|---|---|---|
| Who saves the members | The rank | It has no lower half, and under regions it can hold a GPU or be a Rust program. |
| | A child of the rank at each cut | The program would get `SIGCHLD`, and the table of process ids must last between cuts. |
| | A stand-in between the wrapper and the program | `kill $!` would reach the stand-in. |
| Where the image is stored | As a hidden region | A rank reports its size before it knows that the call is a cut. |
| When the members are saved | Once, at the program's start | A loop beside the program would still run twice. |
| The script's part before the program | Repeat it, and replace the processes afterwards | It still sees changed tools and files. |
| A wrapper without an image | Refuse the cut, as images do | It ends jobs that work: static programs, containers, a monitor that maps a GPU. |
| | Repeat only that rank's wrapper | It can wait for a file that another rank's wrapper made, or repeat its change. |
| The state of a wrapper's file | That at the program's `exec` | Ranks start at different times, and a program can wait for another rank's script. |
| | That of the first epoch | The initialization can change it first, as with a counter. |
| A wrapper's temporary files | Save them at each cut | The initialization needs their first state and the members their last, and the ranks have no MPI to agree through. |
| The program's CPUs | Read them in the constructor | libgomp's constructor can run earlier and bind the thread. The resolver of an indirect function runs before both. |

An error during a restore from images rolls back once more and repeats the wrappers. A script such as `[ -f /tmp/mesh ] || cp mesh /tmp`
makes no change on the first host, and is needed on a spare.

## The program's own lookups

A repeated initialization still saw whether an outside name exists, the target of a link, and the user's edit of a private file. With
`umask 077` every input is private. `outside_statuses.rs` now records the first two. A private file gets a copy with its own mode,
unless it is hidden or temporary, as credentials are. Ranks that can become images report no `stat`, which would slow every start.

## What failed first

- The manager saved a script in a temporary directory as a scratch file. Its restore replaced the user's edit, and the check of steps'
  temporary files then ended the job. The manager opens such files by name.
- Six tests expected a stop or a second run of their script, and got the right result instead. They now give the program an inherited
  pipe, so that they still test the repetition.

## Costs and what remains

- Nothing could be deleted. The repetition and its guesses stay for the wrappers that docs/integration.md lists, because refusing them
  would end jobs that work.
- `is_rewritten_once` concerns the program's own initialization, and stays for the reason in repeated-initialization.md.
- A spare starts a wrapped program only after its shard is rebuilt, since the vote needs it. That delay is not measured.
- A process id in the program's arguments or variables is the first one. Only members have the translation of ids.

## Tests

The case `wrapper-under-regions-runs-once` kills two nodes under each of six scripts.

An independent tester's 50 scripts, and one each for dash, ksh, zsh and tcsh, ran on 4 ranks with two node kills. 51 gave the files and
the stdout of `mpiexec`, and none started again. Three were refused, as before: two pipe the program's stdout, and `time -o` leaves it a file.
