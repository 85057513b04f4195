# Images of a rank's process tree

## Problem

A restore ran the rank's command again, and replaced only the process that called `MPI_Init`. Every command of a wrapper
script before the program therefore ran twice. The second run needed a view of the files of the past, its new `$$` and
`mktemp` names were paired with the old ones by similarity, and its background writers were counted so that repeated
appends could be dropped. None of that can be exact. `value=$RANDOM; echo $value; ./model; echo $value` printed two
values, and `./model | tee log` was refused. Of 297 recorded bugs, 57 came from running something twice or from regions
(model-labelled).

## Decision

Every process that the rank's command has started is a *member* of its tree, and part of its image.

**A cut.** The rank sends glibc's `SIGSETXID` to each member, parents first, so that no running process can fork another
and no child of `vfork` is stopped before its `exec`. Orphans are found by the launch's `RLIMIT_LOCKS` tag. The handler
connects to the rank and loads a lower half, which sends the member's memory, attributes and descriptors, and is then
unmapped. Members continue when the rank does. A rank without members pays one comparison of its credentials.

**Descriptors.** The rank receives a duplicate of each, and saves them as if they were its own. The existing table then
has both ends of every pipe, and knows which descriptions are shared. A restore hands them back. That needed no new code
for files, offsets, scratch files, stdin, pipes or `flock`.

**A restore.** The agent executes the command as before. The preloaded constructor forks the chain of ancestors from the
launch record, so MPI starts while the shard is rebuilt. Once the image has arrived, each process forks its other
children, including those that had exited unawaited. A helper child of the rank creates the orphans, and with
`CLONE_PARENT` the children that the rank has had since before its `exec`. The wrapper's changes to the environment and
to four resource limits are in the launch record, since `MPI_Init` needs them.

**Process ids.** All members share one table from saved to current ids, which `exec` passes on. A new process whose
kernel id equals a saved one appears with 2^22 added. A shell that polls its program for hours would otherwise meet that
collision.

## Options

| Question | Rejected | Why |
|---|---|---|
| How to read a member | From outside, with `process_vm_readv` | Yama denies it to a descendant, and the code for kernel state reads `/proc/self`. |
| | From a fork of the member | A fork lacks its threads, timers, pending signals and POSIX locks. |
| | A lower half that stays | Each subshell would inherit it, with its 128 reserved descriptors. |
| Where a member is cut | Only inside `wait4` | It covers no pipeline and no monitor. |
| Who reopens a shared description | Its outermost holder | It needs a second implementation of sharing, and a protocol for pipes. |
| The executable of a restored process | Always the saved one | It, or a library, can be a file that only the restore brings back. |
| | Never the saved one | Backtraces and debuggers read `/proc/PID/exe`. So a child first tests whether the saved one loads. |
| Translating the result of `wait` | Wait with `WNOWAIT`, then reap with signals blocked | A `SIGCHLD` handler would run in between, and take the child. The previous table is kept instead. |
| The signal during `exec` | Block it | A program without the runtime dies when it unblocks it. It is ignored, and the rank repeats its request. |

These were rejected by reasoning. None was built.

## What failed first

- ksh makes its pipelines from socket pairs that are shut down in one direction. Those, and a closed peer, are now saved.
- Python closes the launcher's socket before it starts the rank, so the rank could not recognize it in the parent. The
  supervisor now names its descriptors.
- `system` and `pclose` wait through libc's internal call, with the old id. `os.system` then returned at once after a
  restore. The entries of `wait4` and `waitpid` are patched too.
- `env -i sleep` had no handler. `exec` now also passes on the path of the lower half.
- Suspending an `strace` that traces the rank stopped the rank, and the cut hung. It is refused.
- Monitors hold state that a rank may not: `tail -f` an inotify instance, `vmstat` a partly read file of `/proc`, asyncio
  an epoll set, and `flock` an exclusive lock on a file that nobody writes. Members may hold these. The offset in a file
  of `/proc` then refers to the new host's text, and a restore fails if the lock stays taken for 5 s.

## Where the code is

| Path under `crates/rank` | Job |
|---|---|
| `rank-ipc/src/process_tree.rs` | The launch record, the roles of new processes, and their messages |
| `image/src/member.rs`, `tree_launch.rs` | A member's signal handler; the creation of the tree before `main` |
| `image/src/interpose/children.rs`, `exec.rs`, `image-abi/src/process_ids.rs` | Process ids in `fork`, `wait` and `exec` |
| `lower-half/src/tree` | Suspension, capture and restore |
| `kernel-state/src/member_state.rs`, `descriptors/members.rs`, `process_list.rs` | A member's kernel state |

Images no longer use `staging/src/initialization`. The pairing of temporary names, the repetition of a wrapper's renames,
the count of its appends, the draining of its pipes and the digest that recognized the rank are deleted.

## State: unfinished

All runs had 4 CPUs of a host with a load of 100 to 200. Each test passed once; none has been repeated 20 times.

- All 24 tests of `mpi-tests/tests/process_tree.rs` have passed, though not all on the last commit: bash, dash, ksh, zsh,
  tcsh and Python, each through a killed rank and a killed node. The 12 in the shells' modules last ran before `wait4` was patched.
- 116 of 117 selected tests of images, launch, signals, scheduling, limits, patterns and the changed libraries passed, and all
  101 of the supervisor's `ranks` and staging's `service`. `each_obstacle_refuses_every_cut_by_name` expected the old text for
  a socket. That is changed, and has not run again.
- Of 101 cases with wrappers, run six at a time without the test runner, 91 passed.
  - Three timed out in both of two runs: `process-substitution-child-refuses-cuts` (once in its `mpiexec` reference),
    `removed-scratch-files-reappear` and `wrapper-kill-hides-node-sigterm`. The first two were still saving epochs. Load is the
    likely cause, but no run of the old code has shown that, and the third may be a hang.
  - In four the `mpiexec` reference failed: `wrapper-references-to-random-names-resolve`, `wrapper-directory-link-chain-eloop`,
    `wrapper-handles-follow-earlier-steps` and `wrapper-manifest-lists-unpublished-name`. The first two have never passed with this design.
  - Three expected failures still fail: `regions-rollback-keeps-temporary-entries` and
    `replaced-system-script-resumes-saved-state`, which use regions, and `worker-without-wrapped-program-ends-job`.
  - The variant `image-temporary-replace` of `replaced-code-files-keep-first-version` timed out in one of two runs, after a
    connection error of Open MPI.
- Not run: the other 500 cases, the C API, conformance, harness, Slurm and site tests, the campaigns, real programs, and
  clippy outside the rank's crates.
- **No cost is measured.** Every process now patches libc at its start, and each cut loads a lower half per member and
  lists `/proc`. Wrapped ranks stalled for 0.05 to 0.2 s per cut on that host, with no comparison.

Four tests were changed, and need a review that they are as strict. `clocks_continue_on_another_host` enters its time namespace
in a preloaded library, since a wrapper no longer runs again. `changed-large-input-ends-job` expects its stop under regions, and
the right result under images. `wrapper-references-to-random-names-resolve` expects no second name. The fourth is the socket's text.

Ten rows of `expected-failures.tsv` passed and must go, with their README entries: `edited-uncopied-input-ends-job`,
`large-temporary-removal-not-undone`, `pipe-to-wrapper-process-prevents-epochs`, `repeated-random-name-published-twice`,
`repeated-wrapper-lists-new-outside-file`, `repeated-wrapper-reads-later-private-file`, `repeated-wrapper-rotation-overwrites-log`,
`restore-repeats-wrappers-own-removal`, `wrapper-command-with-inherited-log-ends-job` (a race) and `wrapper-monitor-with-open-log-ends-job`.
They use images, so those bugs can remain under regions. The other cases of the repeated view now also miss that code.

## Next steps

1. Run the whole suite, and the seven unsettled cases with the test runner. Measure the costs against the old code.
2. Remove what has become worse for wrappers that a second run could handle:
   - Refused: `tail -F`; `strace`, `setpriv` or `unshare` as a wrapper; a monitor with a socket or a device; shared memory in a
     member; a rank that outlives its parent; a POSIX lock of the rank on a file that a member holds. The last is refused because
     closing the duplicate would release the lock. A description that the rank shares needs no duplicate.
   - **Silently different:** `pgrep -P` and `pkill -P` compare a saved id with the contents of `/proc/PID/stat`. They miss the
     children, and can match those of an unrelated process. Translate `stat` and `status` in processes that have the table.
   - **Not detected at the cut:** `MPI_Init` runs before the wrapper's temporary files and working directory are restored. An MPI
     library, a parameter file or a `$TMPDIR` there is missing. A missing tuning file could change the order of reductions.
     A variable that the wrapper has derived from its host keeps the first host's value. None of these is tested.
3. Regions still repeat the wrapper, and still pair names (`aliases.rs`, `final_names.rs`, `link_targets.rs`, `name_template.rs`).
   The stop belongs where `pair_created_name`, `pair_changed_arguments` and `pair_link_targets` now create an alias. It would end
   jobs that recover today: `linked-scratch-directory-with-regions` uses `mktemp`. To keep those, save the tree under regions too,
   and execute only the rank again, with its saved arguments, variables and descriptors. The record of the first initialization
   must then hold the files that the wrapper has written.
4. Every member is saved at every cut, in the trailer of the rank's image. One that has not run could reuse its last image. The
   launch record has each rank's changed variables, so ranks that differ make the workers' exchange grow with the job.
5. Check whether images still need `has_undone_appends` and the undoing of changes before `MPI_Init`.
