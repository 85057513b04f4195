# The independent check

The promises were checked with `respare-soak` by a checker that had written none of the product. Every checker, tester and
reviewer in this journal is a separate run of a language model, not a person. The runs
used virtual machines with 8 cores and up to 11 concurrent jobs, mostly at load averages of 30-60. Each
job ran within one machine. The simulated schedules are in [simulator.md](simulator.md).

## The check after ordered versions, updates in place and counted signals

The checker wrote none of the product, except the fixes below. The runs shared 32 cores, at load averages of 20-235.

The two tables of promises below still hold, and the soak checks each row. The observer now also checks the lines of open logs and the
removal of old restarts. These newer promises are outside the soak, and have only their own tests: other writers, edits during a job, paths on
other file systems, generated code, SIGUSR2, and SIGTERM to a minority of agents. This check ran nothing on NFS; the site tests do.

A separate probe covered updates in place, reused names and inode numbers. Three ranks take turns at 500 random calls on 15 names, under up to
3 kills. Each result must equal that of `mpiexec`. The files must be those of `mpiexec`, or after SIGINT and SIGKILL a state that it passed through.

### Runs

Each series has `--restart-chain` with and without `--partitions`, and `--mpi-workload --partitions`, each with Open MPI 4 and MPICH 4.
It also has the default workload with `--partitions`, and the chain with MPICH 5. The series on 0e933e0 lacks MPICH's chains without partitions.

| Commit | Seeds | Runs | Failed |
|---|---|---|---|
| a9122d9 | 20000-20723 | 168 | 20117 |
| acafe52 | 21000-21713 | 98 | |
| 0e933e0 | 22000-22635 | 180 | 22100, 22104, 22300 |
| The product of 7483a41 | 23000-23729 | 210 | 23303 |

After the last fix, on 2cd970f, none of 126 runs with `--partitions` failed: 108 chains from seeds 25000 and 25100, 8 of the MPI workload
and 10 of the default one. Seeds 22100 and 23303 passed, and so did the simulator's seeds 99,400,000-99,459,999.

The table's 651 clean runs had 691 node kills, 314 pauses, 606 partitions, 301 handled SIGUSR1, and 29 to 66 of each of the eight endings.

| Other check | Commit | Result |
|---|---|---|
| The 24 cases | a9122d9, 0e933e0 | All pass. |
| MOM6 and ROMS, 6 kills each | Likewise | Identical to `mpiexec`. |
| Two chained MOM6 segments under Slurm, with a node loss in each | 0e933e0 | Identical to `srun`. |
| The simulator, seeds 99,000,000-99,399,999 | 0e933e0 | No violation. |
| The probe | a9122d9 | 3 of 88 runs differed: the inode number twice, and the error number once. |
| The probe, comparing all inode numbers in every step and accepting that error number | acafe52, 7483a41 | None of 80 differed. |

### Findings

| Finding | Now |
|---|---|
| **SIGUSR1 arrived twice** (22100, 23303). All agents got it while one was paused. That one dated it when it resumed, over 2 s later, so it counted as another signal. | Fixed: a signal now covers the stall of its receiver. The new test fails without that, and passed 10 of 10 runs with it. So did 24 more chains with partitions, from seed 24000. |
| **An existing file changed its inode number** after an append or a `chmod`, with no failure. An update in place keeps the inode, which the publisher reserves for that name. The agent left the number out of its reply since the kernel's was right, and the library took the file for another one with a reserved inode. | Fixed by ae6144b. The earlier tests changed only files whose published inode is not the original one. |
| An agent that is fenced after SIGTERM exits with status 143, while the job succeeds (20117, 22104, 22300). | No broken promise, since it was cut off or paused and then signalled; running.md now says so. The checker accepts 143 only from a fenced agent after a forwarded SIGTERM. That first change missed that the test cluster reports the first status of any agent, so a later 0 now replaces 143 there. |
| `rename("x/a", "x")` fails with `EISDIR` instead of `ENOTEMPTY`. | Open. |

### Changed tests

| Test | As strict? |
|---|---|
| The unit test of broadcasts in `signal.rs` | **Was weaker**: it passed without the comparison of signal numbers. Since ed841d1 it fails without it. |
| `user_cannot_override_the_reduction_order`, the simulator's final epoch | Stricter. The first expects the sums of MPICH's default threshold although the wrapper sets another, which is a documented difference from `mpiexec`. |
| `rotation.rs` | Stricter on local file systems, and unchanged on NFS. |
| `malformed_frames_after_the_handshake_are_harmless` | Slightly narrower: no admin frame is as short as a valid request, and that length has grown. |
| `child_without_the_library_cannot_change_a_file` | Yes. The child has no library, the kernel must stop its `unlink`, and the input must be unchanged. |
| The new tests of second signals and of `srun` as the launcher | They require exact counts from every rank. |
| `kill_too_many_during_a_rebuild`, with its kills swapped | Yes. The same three shards are lost during the rebuild, and the report must name the same nodes. |
| The ports of Slurm test clusters, and the text of the refusal of a second job | Yes. The job must still fail, and say why. |

## The check of endings and of the order of files

The checker wrote none of the product, except one error message. The runs shared 32 cores, at load averages of 15-100.

### The promises, and how `respare-soak --restart-chain` checks each

| Promise | Source | Check |
|---|---|---|
| P1, P3, P4; no process or shared memory remains | Brief, guarantees.md | The history, as before. |
| Files appear in the program's order, across nodes | Design, output.md | An observer polls every 0.2 ms: the pointer never goes back and names a complete restart, a marker follows its data, and markers come in order. |
| However a job ends, its files are a crash state | Design | After the next command, every file is explained by one step of the program. That command must read the same restart. |
| The exit status is the program's | Interface, running.md | 0, 42, 7, 143, 138 and 130, also from every agent. |
| A program's end publishes all that it wrote | output.md | The diagnostics, and the files and stdout of the last step that it reported outside the job. |
| P5; an interruption leaves the last saved epoch | Brief, output.md | The pointer is at least the step that was complete 0.5 s before that epoch began. After SIGKILL, the epoch before it counts. |
| Nothing runs ahead | guarantees.md | No rank repeats a step that the pointer has named. |
| A signal is delivered once, also across a rollback | running.md | Each rank logs its count of SIGUSR1. A fault follows each signal within 0.1 s. |
| Files appear where the program wrote them | Interface | 60% of the runs have no `--output-directory`. |

It does not cover paths that lead to another file system, concurrent jobs, shared scratch files, the system call filter or
Slurm. The observer can miss a state that lasts less than its interval, and SIGKILL hits a publication only by chance.
`nfs_endings` runs four endings on NFS, each after a node loss.

### Whether it can fail

Unit tests damage a directory in 18 ways. Release 0.2.0 failed each of its first 13 runs: 4 by the observer, 2 by
the exit status, and 7 because SIGUSR1 never arrived. The rules on lost steps, repeated steps and duplicate signals
have not been seen to fail.

### Runs

Each seed ran once. On e8587cd, 13 of 89 runs failed, all by the two wrong expectations below. On 44a6c38, none of 140 failed: 70 with
Open MPI, 30 with MPICH, and 40 with MPICH and `--partitions`. On 681486e, none of 60 failed, and `nfs_endings` passed.

With `--partitions`, nodes have separate addresses and so encode in slices. None of these runs failed:

| Build | `--restart-chain` | `--mpi-workload` | Default workload |
|---|---|---|---|
| 44a6c38, before the slices | see above | 12 | |
| The first version of the slices | 24 | 24 | 36 |
| 4297e6d | 15 | 12 | 18 |

### Findings

| Finding | Now |
|---|---|
| Ready markers are visible before the pointer that the program renamed before them, in most runs. Only the pointer's last version in an epoch is published, and that follows them. | Fixed; see publishing-versions.md. The observer now fails on it. |
| After SIGKILL, `--continue` is refused, and so are agents with the same seeds and no `--output-directory`. | Documented, since a killed job looks like one that is cut off. The first version of the check expected success; it now follows the manual. |
| That refusal advised removing the output directory, which holds the only results. | It names `.respare`. |
| The job directory of agents remains after a success. | Documented. The old rule took it for staged output, and now looks inside it. |

### Changed tests since 0.2

| Change | As strict? |
|---|---|
| `plan`: spares exceed the expected failures by 2 standard deviations instead of 3; 3 spares are an input instead of a result; the cost is computed from the model's own constants | No. The Monte Carlo tests and a search over spare counts cover the first two in another way. |
| The planted bug "an error exit fails the job without a probe" runs with `--focus dead-peer` | No: the default schedules need not find it any more. |
| `chained_job_continues_...` expects a failed program's output to be published | Right, but no test now expects the last unpublished lines on stderr. |
| The checker accepts any status from 1 with `failed`, and status 3 with it needs no report | No, but each test still names its statuses. |
| The simulator does not compare the steps of ranks in the last epoch of a failed program | Justified: they are killed at different steps. |
| The log of a Slurm job must not match `respare.*lacks` instead of `lacks` | Narrower, on a file that now holds other output too. |
| Statuses 7, 9 and 42 instead of 1; outside writes equal a plain run; SIGUSR2 and SIGTERM are forwarded; obstacles that became exact have successors; phases under images | Yes. |

A second review added tests for the first three rows: literal spare counts at a given checkpoint cost, the
`dead-peer` schedules without the planted bug, and the format of the last unpublished lines. No test runs a
whole job that shows those lines. It also read these changes:

| Change | As strict? |
|---|---|
| `run_under_kills` accepts SIGSEGV from MPICH 5 in a generation that the test has killed | Justified, but wider than necessary: it checks neither the crashing function nor that the crash follows the kill. The recovery limit and the comparison of results remain. |
| The restart chain counts a ready marker before its pointer instead of failing | No. It follows the manual, which is weaker than the rule of the design. |
| After SIGKILL, the restart chain accepts a refusal and removes `.respare` | Justified. The next command must still succeed and read the same restart. |

### Changed tests of signals, reductions and the replay of publications

The reviewer wrote none of these changes, and judged them by reading.

| Test or checker | Verdict |
|---|---|
| The simulator's limit between commits | Right, and lower for small leads. It would excuse a rank that is held wrongly while uncoupled ranks run ahead; coupled programs bound the lead, and show that. |
| The simulator's uncounted network delays | Right: they are real faults, and excuse only time. |
| The simulator's signal count at a commit | Right for per-rank counts: a lost signal fails in the next epoch that opens, a repeated one at once. The final epoch was exempt from both bounds, and **now has the upper one**. The simulator sends neither SIGTERM nor broadcasts. |
| `user_cannot_override_the_reduction_order` | **Was weaker**: under images it checked only the status. It now sets a threshold that is not the default, and compares every sum with `mpiexec`. |
| The other test of the reduction order | Stricter on one node, where it compares every call. Its uneven layout runs only under regions; `call_history` covers images. |
| `rotation.rs`, which counts a name's creation as its appearance | **Was weaker**: a file that is created empty counted as complete. That now holds only on NFS, where links need it and the restart chain's observer checks contents. |
| `malformed_frames_after_the_handshake_are_harmless` | Right to skip valid requests. Their length is now computed. |
| `spawn.rs` | As strict: the shell dies unless the mask is set. The ignored signal no longer exists. |
| `closed_file_is_published_without_a_copy` | As strict: a copy has another inode. It needs Linux 5.14, and fails on older kernels. |
| `node_windows` | As strict, together with `disjoint_windows`, which has the concurrent creation. |
| `child_without_the_library_cannot_change_a_file`, `heap_of_huge_pages` | The assertions are unchanged. |
| The removed refusal of a name that changes its type | `name_reuse.rs` checks the result instead. |
| The chain's observer, the temporary file's rules, the command after SIGKILL, SIGSEGV in `run_under_kills`, the planted bugs | Stricter. |

## The check of process images

The checker again wrote none of the product, except the three fixes below. All runs were on one machine with
32 cores, at load averages of 30-130.

### The promises, and how `respare-soak --mpi-workload` checks each

| Promise | Source | Check |
|---|---|---|
| P1: recovery uses the latest complete epoch | Brief | The event log, as before. Two recoveries of one epoch resume each rank in the same iteration. |
| P2: identical output within the tolerance | Brief | Stdout and files equal those of a run without epochs, rounded sums included. |
| P3: a stop with status 3 beyond it | Brief | As before; all published output is a prefix of the correct one. |
| P4: no two live copies of a rank | Brief | As before. Within a generation, a rank's iterations are consecutive. |
| P5: only the work since the epoch is lost | Brief | No rank repeats an iteration that it had finished 0.5 s before the epoch started. |
| No initialization after a saved epoch | Design, images.md | `main` reports its start, outside the output directory. |
| Memory, threads, the stack, the rounding mode and open files are exact | images.md, kernel-state.md | The program verifies all against functions of its seed. It reports a mismatch outside the job, since a rollback could hide its exit. No rank may end with SIGSEGV, SIGBUS, SIGILL or SIGFPE. |
| Messages in flight, requests and communicators are saved; `MPI_Wtime` is monotonic | mpi.md | Length, source, order and content of every message. |
| Cuts need no collective, and a program without obstacles is not refused | images.md | 40% of the seeds have no blocking collective of all ranks. No epoch may be aborted with "rank N has ...". |
| Output never changes or runs ahead | output.md | Samples every 25 ms. None may hold an iteration that a later rollback repeats, or that no rank had finished at the last commit. |
| No process, shared memory or staged file remains | guarantees.md | As before. |

The soak does not cover Fortran, MPI-IO, windows, wrapper scripts, refusals or differing hosts. It does not check
that cuts continue to succeed while nothing refuses them. The reference runs under `respare run`, so a wrapper that is wrong in every
run shows only in the program's own checks; these do not cover the rounded sums.

### Runs

311 runs, each once. **None failed.** Two more were terminated with their series, and have no result.

| Build | MPI | First seeds | Runs |
|---|---|---|---|
| Before incremental epochs | Open MPI 4, MPICH 4 | 0, 100 | 30, 15 |
| With incremental transfers | Likewise | 200, 300 | 21, 31 |
| 5617118, with shared segments | Likewise | 400, 500 | 36, 36 |
| 5617118, a listener thread forced on | Likewise | 600, 610 | 5, 5 |
| 5617118, `--partitions` | Likewise | 700, 720 | 10, 10 |
| e01039f, with the parallel restore | Likewise | 800, 900 | 30, 30 |
| e01039f | Open MPI 5, MPICH 5, Intel MPI | 1000 | 8 each |
| 1efb264 | Open MPI 4, MPICH 4 | 1100, 1200 | 14, 14 |

They had 649 node kills, 234 pauses, 212 drain requests, 122 rank faults, 87 attempts to flip bits and 34 partitions;
10,634 saved epochs and 466 recoveries, of which 341 completed. 277 jobs succeeded, and 34 stopped after a planned loss.

### Whether the checker can fail

Damaged records test each rule. A workload in which a restored `MPI_Recv` flips one bit failed at its sixth seed.
The first version of the check had two holes:

- It looked for the word "SIGSEGV" in `rank_lost`, which the agent never writes. Its unit test had the same wrong text.
- It passed 45 runs on a build with a real defect, since fixed by 74467bd: after a restore, the thread that had taken the
  cut never stopped again, so no epoch was saved. A refusal was no violation, and 14 runs with that rule passed too,
  because no second thread stayed in MPI. With a listener thread, that build fails at the first seed.

### Probes

55 small programs and scripts, most compared with `mpiexec` under 3 kills. 40 were right after restores.

| Probe | Result | Now |
|---|---|---|
| A program raises its own stack limit | SIGSEGV at 128 MiB of stack, with no failure at all: without randomization the kernel leaves exactly that gap | Fixed with `ADDR_COMPAT_LAYOUT`. A larger limit at `exec` was rejected, since glibc derives the size of thread stacks from it. |
| A script copies the executable to `mktemp -d` | Status 2, only at the first restore | Fixed: the image holds the pages of temporary files that the rank has written. |
| A statically linked MPI; `ld.so ./model` | Unprotected with no message, and status 1 at the end | A warning after 30 failure timeouts. No refusal, since a long initialization looks the same. |
| A thread waits in `MPI_Recv` | No epoch after a restore | Fixed by 74467bd. |
| `MAP_PRIVATE` of an output file that the rank then writes with `pwrite` | **Another result, with status 0**: the restored mapping is a copy | Fixed: a restore maps the restored file again and copies the modified pages. Files with an executable mapping remain copies. A refusal was rejected, since jobs map tables that they write once. |
| A rank or thread waits in `MPI_Bcast` or `MPI_Reduce` throughout; no MPI call but `MPI_Wtime`, or none (5 probes) | No epoch, and no message in 97 s for `MPI_Bcast` | The job warns. It is not protected. |
| `MPI_Ibarrier` is pending on some ranks throughout | Status 2 after 54 s | The manual states the rule: three refused cuts. |
| An unlinked, closed `shm_open` mapping | Status 2 after 12 s | Documented. |
| `-fsanitize=address` | Status 1 at the start: ASan refuses any preloaded library | Open. |
| `-pg` | `gmon.out` is written into the launch directory, by a call inside glibc | Open. |

### Changed tests since 0.1

One was weaker: the MPI fence was tested only with regions after images had become the default. It now runs with both,
and passes. `a_dismissed_node_need_not_retain_its_shard` and its coverage mark have no successor. The other removed tests
belong to deleted heuristics, or have successors that are as strict; this was a skim, with no mutation of them.

## The final check of release 0.1: 2c407d6

1,210 runs with fresh seeds, each run once, with up to 12 concurrent jobs at load averages of up to 117.
**None failed.** The simulator found [three violations](simulator.md#a-fourth-million-on-2c407d6).

| `respare-soak` | First seed | Runs |
|---|---|---|
| No option | 903000 | 130 |
| `--partitions` | 904000 | 130 |
| `--drains` | 902000, 902200 | 60 and 140 |
| The short job of docs/guarantees.md, without and with `--partitions` | 900000, 901000 | 300 and 300 |
| MPICH: the four examples in turn, two with `--drains` and two with `--partitions` | 905000, 905100, ... | 4 x 10 |
| Open MPI, likewise | 906000, 906100, ... | 4 x 10 |
| `c_restart_files` with `--partitions`, MPICH and Open MPI | 905500, 906500 | 35 and 35 |

The series from 902000 was terminated to free CPUs for the MPI jobs; its runs in progress, at most 7, have no
result. The examples were the binaries built for fb3b735, whose sources are unchanged, and they loaded this
commit's library.

The runs had 2,366 node kills, 964 partitions, 829 pauses, 299 rank faults, 260 attempts to flip bits, 219
drain requests and 85,365 saved epochs. 1,089 jobs succeeded with identical output, and 121 stopped after a
planned loss beyond the tolerance. Clippy and the tests of the protocol and the simulator pass.

With the commit's two protocol changes removed and its checker kept, simulator seeds 8635475 and 8002582
fail as before, and 8006050, 8566486 and 8588708 pass. So the checker changes hide neither protocol defect.

## The check of fb3b735

1,940 runs with fresh seeds, each run once. **None failed.**

| `respare-soak` | First seed | Runs |
|---|---|---|
| No option | 803000 | 400 |
| `--partitions` | 804000 | 400 |
| `--partitions --option checkpoint-interval=auto` | 807000 | 60 |
| `--drains` | 802000 | 200 |
| The short job of docs/guarantees.md, without and with `--partitions` | 800000, 801000 | 300 and 300 |
| MPICH: the four examples in turn, two with `--drains` and two with `--partitions` | 805000, 805100, ... | 4 x 35 |
| Open MPI, likewise | 806000, 806100, ... | 4 x 35 |

The MPI jobs had 4 ranks, 4,000 steps and an interval of 100 ms; the rest of their layout was random.

| Injected | Count | Observed | Count |
|---|---|---|---|
| Node kills | 3,550 | Epochs saved | 131,662 |
| Partitions | 1,552 | Epochs aborted | 3,165 |
| Pauses | 1,299 | Nodes fenced | 4,369 |
| Attempts to flip bits on a node | 446 | Shards lost on live nodes | 135 |
| Ranks killed or stopped | 431 | Recoveries started, completed | 1,682, 1,371 |
| Drain requests | 300 | Elections | 3,449 |

1,770 jobs succeeded with identical output, and 170 stopped with status 3 after a planned loss beyond the
tolerance. The once-failing seeds 1029, 10278, 10287, 12313, 13055, 90026, 250066 and 300598 pass too. A
seed does not fix the timing, so that shows little.

## The runs before it

Runs that were in progress when a commit was replaced are not counted.

| Commit | Runs | Failed | Cause |
|---|---|---|---|
| ff606fa, old checker | 871 | 0 | |
| ff606fa, new checker | 412 | 1 | A |
| 6780d71 | 2,477 | 20 | 11 A, 8 B, 1 C |
| 00a8c35 | 1,788 | 0 | |
| 206c1d9 | 816 | 65 | 63 D, 1 E; one exit with status 1 was not examined |
| 39bff3d | 1,806 | 0 | |
| b3659d1 | 3,436 | 0 | |

No run had wrong output or hung.

| | First seed | Finding | Fix |
|---|---|---|---|
| A | 250066, 310277 | Staged output remained after a success. The launcher killed the leader while that removed it, and a second caller returned early. With `respare agent`, a leader died after the others had left. Only these two records were read; the others left the same directories. | Any caller continues the removal, and the voters supervise it. |
| B | 351106 | With restart files, the largest snapshot was a few bytes, so spares and parity nodes reserved thousands of 64 KiB buffers and ran out of descriptors. Jobs stopped within the tolerance. Only runs with partitions failed. | a079ac5, found independently |
| C | 300598 | A worker was paused during the final publication and returned. It contended with its successor for the lock, and a missing temporary file then failed the job. The cause is inferred from the code. | a915644 |
| D | 520000 | The new input guard refused the workload's own control file, which the harness rewrites. | b47e91b |
| E | 551107 | All voters were killed 92 ms after `job_finished`, and staged output remained. That is beyond the tolerance, so the new rule was too strict. | 39bff3d narrows the rule |

A needed a new rule, B needed MPI together with partitions, and C needed a job so short that many faults
hit its end. The default soak with the old checker found none of them.

## What the checker sees

docs/guarantees.md lists each promise with its rule. These rules are new. Each has a damaged history or a
planted file in the unit tests, and three were also tried against a bug planted in the product:

| Rule | Planted bug | Runs failed, old checker | New checker |
|---|---|---|---|
| Output follows the epoch that covers it, also without a rollback | A worker publishes when its snapshot is ready | 1 of 21, as a hang | 6 of 27, 4 by this rule |
| Every agent's exit status | One agent in three exits late with status 1 | 0 of 4 | 3 of 4 |
| A private `/dev/shm` is empty afterwards | Each agent leaves a file at its exit | 0 of 4 | 4 of 4 |
| No staged output after a success | None; it found A | | |
| No panic on stderr, which a recovery would hide | None | | |

A first version of the first planted bug passed 80 of 80 runs, because its code ran only while no snapshot
was open.

The remaining gaps:

- Publication less than 0.5 s before its `epoch_saved` passes, unless that epoch is aborted. So do samples
  around a change of leader. Late publication is not checked. Output is dated only for the workload and
  for programs that print `step N`, which of the examples is `c_registered_arrays`.
- A history shows P4 only through events and output. The `pauses` tests make a stale rank act.
- P5 accepts a rank that computes from the step of any recovery, and only the workload reports that step.
- System V segments are not listed. `c_api shared_memory` tests them.
- A drain that is refused keeps counting as a failure, which can excuse a later stop in that run.
- A private `/dev/shm` hides concurrent jobs from each other, so no soak run tests their interference there.

## Review of changed tests

| Change | As strict? |
|---|---|
| A hang is 120 s without a later saved step | No: it accepted endless rollbacks with progress in between. Since 1420c4f a recovery after the first 120 s fails the test too. A slow job without rollbacks may still take longer. |
| The schedule counts false suspicions | Yes. The checker still accepts only injected failures as the reason for a stop. |
| One agent stays alive with `respare agent` | Yes for what can be observed. `respare run` still covers the death of all nodes. |
| Repeated `epoch_saved` events are compared without timings | Yes. Only two durations are removed. |
| `kill_during_the_restore` uses relative generations | Yes. It is the same test unless a false suspicion comes first. |
| `crash_on_every_restore` arms its crash after the start | Yes. The assertions are unchanged, and it now reaches a restore. |
| The exit message must contain "without finaliz" | Yes, and more specific than before. |
| The traffic test moved from 1 MiB to 16 MiB | No: it hid a miss. With k = 3, m = 2 the bound is 1.373 S, and the traffic is 1.393 S at 1 MiB, 1.378 S at 4 MiB and 1.351 S at 16 MiB. 639333d tests 1 MiB against the bound plus one segment. |
| 1420c4f, reviewed by someone else | Stricter than its parent. It stays weaker than a fixed timeout only for a job that keeps saving later steps. |
| 639333d, likewise | Yes: it only adds a test. The miss of the bound below 16 MiB remains, and is documented. |
| 8cd2403, likewise | Nearly: it ignores a directory that a process merely has open. As root, the private `/dev/shm` now sees every entry. |
| 3b22724: a pipeline is refused instead of warned about | Yes. The same three cases and one more. |
| Control directories are passed as `--unprotected-directory`; Slurm tests use the host's address and read staged files from the output directory | Yes. The assertions are unchanged. |
| `agent_stopped` is accepted in place of `job_finished` for status 3; SIGALRM discards a test cluster's first status | Yes. All `job_finished` must now agree, and every agent's status is checked apart. |
| `leader_dies_while_it_removes_the_staging_directory` records its kill after `ranks_finished` | Yes. It had recorded the kill long before it happened, and failed under load for that. |
| a915644: the output scenario accepts `Reply::CopiedPath` | Yes. The other changes up to fb3b735 rename, or add fields, parameters and cases. |
| 2c407d6: the simulator checks no shard retention after `Ended` | Yes. No recovery follows the end, and a success still requires complete output. |
| 2c407d6: the simulator excuses a refused start while a node or link fault is active | Justified, but wider than necessary. Any one fault within the last two timeouts suffices, even if enough agents were reachable, and `may_stop` also skips the check that every member learns the outcome. Seed 9388780 would have passed with a crash just before its refusal. The rule should count the reachable agents. |
| 6fd5b70: `quickack` on the hosts of the reused-port test | Yes. The assertions and timeouts are unchanged, and the test still requires the port's reuse. |

The checker's own changes to existing rules are 6780d71 (the rollback rule moved, and the private
`/dev/shm`), 00a8c35 with its parent (statuses of signalled and drained agents) and 39bff3d.

## The first check

| Commit | Runs finished | Failed |
|---|---|---|
| 414a0bd | 609, among them 146 with partitions, 53 with MPICH and 60 with Open MPI | 3 |
| 4c750c9 | 110, among them 12 with an MPI program | 1 |
| e84a446, run by the author of the control plane | 150 | 1 |

No run had wrong output. **Seed 90026 on e84a446 hung**: it neither exited nor saved a later step for 120 s. Every member had been killed while two
fenced nodes were still stopped, and `respare run` took those for a suspended job. It now exits with status 3
there, and `only_paused_fenced_nodes_survive` tests it.

In three runs every member had died, and only replacements or a fenced
agent survived: the job exited with status 2, or its report named no stripe. e84a446 fixed that. In the
fourth the harness took another job's RAM directory for a leak (8cd2403).

The first two rows hold 1,711 node kills, 661 pauses, 314 partitions, 199 rank faults, 228 bit flips and
94,077 saved epochs in their 715 clean runs.

## The leftover process of seed 1029

The pid fits the rank that node 2 was starting: it reported no start in the 1.3 s before the node was
killed. A rank is in its agent's process group from `fork` on, so the kill reached it, and the parent
death signal with its `getppid` check covers the rest. No path in the code lets it survive. The likely
cause is an uninterruptible wait in the kernel with SIGKILL pending; that host had stalls of 13-29 s.
This is inferred, not reproduced: 146 runs with partitions left no process. Records now also hold a
leftover's pending signals.

## The repeat after the last fixes

Seed 12005 of the MPI workload failed: `incomplete-2` was visible for 0.1 s, with the bytes that `latest-2` had next. The
workload writes that file and renames it, and with a second MPI thread a cut can fall in between, so the plain program
could have left that state. The checker now accepts the temporary name if it is empty or holds a newer line of its rank than `latest-N`, is later
renamed, and is gone after a successful job.

### Review of that change

Someone who had not written 76b8c0c and fdd0392 reviewed them. The exemption is right: a listener thread takes some cuts
while the main thread is between the write and the rename. Stale, foreign and corrupt lines still failed, and so did a
file that is left after a success. **But the check was weaker than necessary**, and it had one false alarm. Unit tests now
cover each row; the first six fail with the reviewed code.

| History | Reviewed code | Now |
|---|---|---|
| An empty temporary file after the last rename | Accepted | Rejected |
| An empty temporary file disappears without a rename | Accepted | Rejected |
| The temporary file goes back to an earlier version, or to no content | Accepted | Rejected |
| It is two versions ahead of `latest-N` | Accepted | Rejected, unless the sampler can have missed the version between |
| An empty temporary file of a rank that writes no files, after a stop | Accepted | Rejected |
| One version is renamed, and a stop leaves a later one | Rejected wrongly | Accepted |
| It holds a step that a rollback then repeats | Not in the rule on rollbacks | Rejected |

The same cut can cause a false alarm in another rule, which was found by reading and has not occurred. If a rank is cut after it
has flushed the line of step N and before it reports step N + 1, a rollback to that epoch counts as a repetition of published
output. Only workloads with a listener thread can do that, which are one in eight. The phase tests' workload has none.

## The check after wrapper images under regions and the port to Rust

A checker that wrote none of the product recorded stdout, files, events and exit statuses over time, with Open MPI, MPICH and regions, mostly behind a
wrapper. Its jobs had 6 ranks of about 3 MB. The faults were kills in an epoch, in a recovery and near the end, restarts, pauses of up to 30 s, full and one-way cuts, outages, and more
than M losses. It rejected 11 of 11 corrupted records.

| Commit | Jobs | Faults | Violations of P1 to P5, of the order, of durability, of the statuses or of the cleanup |
|---|---|---|---|
| 4d157a45, at a load of 200 | 66 | 303 | 0 |
| 0fbabfdd, the last change of the product | 14 | 33 | 0 |

It did not check bit flips, authentication, a missing program, memory limits, faulty nodes, file-system outages, Slurm or jobs without a shared file system;
those have only their own tests. At 0fbabfdd, ROMS and MITgcm gave `mpiexec`'s data files after four kills, apart from a date.

Stored files were opened with 4d157a45. From each of 0ff85c6 and 64bc346, 2 finished jobs and 6 that were killed with SIGKILL during a publication were
continued, half of them with `--output-directory`; the program verified every file up to its pointer, and `report` read every event log. A finished job of 343519b
opened too. Its killed job is refused until the user creates the lock file that the message names, as under 64bc346, and then opens with its files unchanged.
