# One queue of isolated tests

## Problem
CI took over 30 minutes, and refused three submissions in a row, each for one other test of about 1,800.
`cargo test` ran the test binaries one after another and stopped at the first that failed. Within a binary, it started as
many jobs as the host has CPUs. All tests shared the ports, `/tmp`, `/dev/shm` and `/proc`.

## The queue
| Option | Verdict |
|---|---|
| A scheduler of our own | It would repeat the listing, filtering, output capture and repetition of cargo-nextest. |
| Nextest with wrapper and set-up scripts | Both are experimental, and the wrapper cannot learn a test's `threads-required`. |
| Nextest with a Cargo target runner | Chosen. One table gives both the generated overrides and the runner's CPU sets. |

`thousand-ranks-save-no-epoch` runs first: at the end, it would wait for the queue to drain. The linters therefore run
beside the build, whose last crates form a serial chain, and not beside the tests.

The product is built once for all tests, but not by the same Cargo command as the tests: dev-dependencies enable the publisher's
`fault-injection` and Tokio's `rt-multi-thread`. Both builds write `target/release/respare`, so a run makes hard links of
the product's files before nextest builds.

## Isolation
- A PID namespace makes names with a process id collide, so it needs private temporary directories, `target/tmp` too.
- Each is a subdirectory that is mounted on its parent. A tmpfs would change which file system the tests exercise.
- The cases copied the build and all cases to `/opt` once for each process. Three bind mounts replace that.
- This kernel has no `dummy` interface, so `eth0` is one end of a veth pair. Without a default route, a DNS query fails at once.
- Nextest reports a test that ignores itself at run time as passed, so the cases decide that when they are listed.
- CPU sets are affinity masks, which a process can leave. Sampling found `mpiexec.openmpi`, ranks, `hydra_pmi_proxy` and `slurmd`
  outside theirs in about 200 of the first 860 tests; the likely cause is hwloc, which visits each CPU. A cpuset cgroup would prevent it.
  It was not tried: it needs a writable hierarchy, and code for both versions.

## CPUs
All figures are from a host with 32 virtual CPUs (Emerald Rapids) beside other builds and tests.

| Option | Result |
|---|---|
| 2 exclusive CPUs for each test, 4 for a guest | Run 1: 2,241 s at a load average of 110 to 210. The tests took 25,700 s and 18,000 CPU seconds, the cases among them 8,700 s and 4,000. Some 670 tests have more than 2 ranks, and so ran respare's oversubscribed mode. |
| 1 exclusive CPU for a light test | Not run. Almost every job would be oversubscribed, and no two processes would race. |
| An exclusive CPU for each rank, at least 2 | Not run. Projected from the times of run 1: 45 minutes. |
| 8 shared CPUs, and a reservation of 1.25 times the mean load | Run 3: 1,023 s, with no idle time and 140 to 250 runnable threads. 15 cases used over half of a timeout, and one failed. |
| The same with a factor of 2, and exclusive CPUs for 67 tests | Runs 4 and 5. The exclusive tests are the guests, those with timeouts below a second, and those whose polling ranks came near a timeout. The table projects a queue of 22 to 24 minutes. |
| The same with a factor of 1.4 | Chosen for the time limit, before any run of it: run 3 had one such failure beside much other load, and that test is exclusive now. |

Wrong guess: more visible CPUs never slow a test down. Ranks that are not oversubscribed poll without yielding.
`privileged_images_work_for_nobody::mpich5` took 73 s and 98 CPU seconds on 2 CPUs, 145 s and 219 on 8 saturated ones,
and 15 s and 52 on 5 exclusive ones.

Second wrong guess: `remount-lets-old-rank-write-published-file`, which went from 43 to 285 CPU seconds, may run its 18 ranks on 8 exclusive
CPUs. It needs a publication to end within 0.4 s, and an oversubscribed job lowers its publisher's priority. It has 20 CPUs now.

A load that is measured on a saturated host is too low (1.5 instead of 3.6 CPUs above), and packs the next run tighter still.
The table holds such loads, the higher one of runs 1 and 3, so the factor of 1.4 may leave no idle time. The next step is to record
durations on an idle host.

`blocking-save-counts-as-mpi-hang` is near its limit by construction. It computes 300 steps in the seconds between saves of 17 s,
and a sixth save exceeds its timeout of 100 s. Its passes took 91 s; it fails below about 50 steps per second.

## Bugs of the runner
| Symptom | Cause | Fix |
|---|---|---|
| `EXDEV` in the tests of `respare demo` | They made hard links into `target/tmp`, which is now another mount. | They copy. |
| `planted_bugs`: "toolchain 1.83.0 is not installed" | `env!("CARGO")` bypasses rustup, which then obeys the `rust-toolchain.toml` of a dependency. | Start `cargo` through `PATH`. |
| `thousand-ranks-save-no-epoch` raised an exception | It printed `tcp_mem`, which only the initial network namespace has. | It no longer prints it. |

## Full runs
| Run | Commit | Conditions | Time | Failures |
|---|---|---|---|---|
| 1 | 4b78c2ea | The queue only, without the case of 1,000 ranks; load average 110 to 210 | 2,241 s | 13 of 1,827. 5 bugs of the runner. 3 from Intel MPI's tuning file. Timeouts of jobs that still advanced: `blocking-save-counts-as-mpi-hang`, `privileged_images_work_for_nobody::intel`. Guests, before they had an instruction clock: `file_workload_survives_faults_on_nfs_3_with_whole_second_timestamps`, `nfs-lookup-probe-removes-other-hosts-file`, `nfs-server-restart-repeats-request`. |
| 2 | 6cbed4f1 | A fresh clone; load average 100 to 210 | Cancelled for a newer commit after 13 minutes, in the build | |
| 3 | 0c090f93 | Dependencies built; beside other builds and tests | 1,238 s, the queue 1,023 s | 2 of 1,854. 1 bug of the runner. `shared-window-saved-before-flush` needed 53 s of its 50 s. |
| 4 | bb28c2d0 | As run 3 | Cancelled for a newer commit after 22 tests | None |
| 5 | 93c0d2f2 | As run 3 | Killed by mistake after 714 tests | 2. `remount-lets-old-rank-write-published-file` slept instead of waiting for a publication. `blocking-save-counts-as-mpi-hang` had a fixed step count, so slow steps added a save of 17 s. Both now wait for events. |
| 6 | 8127acaa | Dependencies built; factor 1.4; beside a few other jobs | 884 s, the queue 771 s | 1 of 1,876. In `wrong_submissions_are_reported`, Slurm dropped the agent's error ([slurm-launch.md](slurm-launch.md)). |
| 7 | 05dd7e08 | A fresh clone; idle host | 976 s, the queue 721 s | 2 of 1,876. Slurm's SIGTERM replaced a refusal's status ([slurm-launch.md](slurm-launch.md)). `sender_before_barrier::mpich5` saved no epoch for 58 s: each of its steps passed through a state without cuts, as in the open case `idle-rank-past-unlogged-collective-saves-no-epoch`. It now enters that state once, after its last restore. |

## Later full runs
| Run | Commit | Host | Result |
|---|---|---|---|
| 8, 9 | 8b4422d1 | Warm build, one build on 4 CPUs beside it | Both passed, in 814 and 832 s. |
| 10 | 8b4422d1 | Beside eight builds | Cancelled at its first tests. |
| 11 | f801134e, process trees | Load of 100 to 190 | 14 of 1,904 tests and the linters failed, in 1,432 s. Nine were expected failures that now passed. |
| 12 | 27726a56, six designs merged | The same | 27 of 1,987 tests and the linters failed, in 1,352 s. Most repeated run 11 or were expected failures that now passed; five were simulator tests with pinned seeds or messages. |
| 13 | 874400b7 | A little other load | 2 of 1,992 failed, in 1,105 s: `kill_with_the_final_output_half_published` and `spare_reserves_one_buffer_per_restart_file`. |
| 14 | 9ed1f9a7, without the designs of run 12 | Another host, idle | 2 of 1,885 failed, in 1,021 s: a pinned simulator seed, and `queries::intel`, where `MPI_Comm_create_group` was missing from the negotiation of a cut. |
| 15 | 9ccc6123 | Load of 150 | 4 of 1,993 failed, in 1,646 s: those of run 13, and three rollbacks without a fault in `thousand-ranks-save-no-epoch`. |

`kill_with_the_final_output_half_published` was a wrong test under images. Its program wrote the 2,000 final files before
`MPI_Finalize`, so an ordinary epoch could publish some of them, and a kill then rightly caused a rollback. The bounded cut made that
likely, since it also saves a rank that makes no MPI call. With a sleep of 4 s after the files, both variants failed; with the files and
the sleep after `MPI_Finalize`, both passed. The assertions are unchanged.

| Run | Commit | Host | Result |
|---|---|---|---|
| 16 | 6d8978c6 | Load of 200 | Cancelled after 40 tests for a newer commit. `thousand-ranks-save-no-epoch` had failed with two fenced nodes and five rollbacks. |
| 17 | 5d86652b | Load of 80 to 170 | 2 of 2,035 tests and the linters failed, in 1,487 s: a regression of `chmod .`, and `signals_that_end_the_launcher_finish_the_job`. |
| 18 | 29fc321d | A warm build; other tests beside its first half | All 2,046 passed, in 1,111 s. |
| 19 | 0cefd000 | A warm build; two short model runs beside the build | All 2,048 passed, in 989 s. |
| 20 | 0cefd000 | A warm build; idle | `removed_file_refuses_cuts` failed ([bounded-cut.md](bounded-cut.md)). |

In run 17, the launcher had no exit code although no process remained. The driver took a process for gone once its main thread was a
zombie, but `waitid` reports the exit only after the last thread's. The failed run did not print whether it had a status at all, so that cause
is inferred; a unit test shows the disagreement, and the assertion now prints the status.

| Run | Commit | Host | Result |
|---|---|---|---|
| 21 | eac9c6ff | A warm build; idle | All 2,048 passed, in 932 s. |
| 22 | eac9c6ff | Another host, with the installation and a cold build | Passed, in 1,248 s. |

The tests of run 21 used 19,400 CPU seconds, which is 606 s of 32 CPUs, and their queue took 798 s. A cold build adds about 240 s, so 900 s
needs less work, not a better schedule. Reservations from that run's own loads project a queue of 898 s, so the older table stays.

| Run | Commit | Host | Result |
|---|---|---|---|
| 23 | a893a3ce, the port to Rust | Load of 120 to 240 | Cancelled after about 1,200 tests for a newer commit. `thousand-ranks-save-no-epoch` had two rollbacks. `rank-of-paused-agent-runs-beside-successor` relied on `pwritev2` to skip the lease, which it no longer does. |
| 24 | 4d157a45 | Load of 100 to 290 | 2 of 2,087 tests and Ruff failed, in 1,714 s. `panic_of_an_agent_thread_fences_only_its_node` found a bug ([preloaded-libraries.md](preloaded-libraries.md)). `mpi_writes_in_the_spool_directory_of_the_launcher` counts the runs of a wrapper under regions, which now runs once; it gets a pipe that makes it start again. |
| 25 | 0fbabfdd | Beside real models and a Slurm campaign | 1 of 2,091 failed, in 1,216 s: `second-mount-epochs-grow-without-bound` saved 8 epochs. |

That case was a timed test: it asked for 10 epochs within 12 s, with about 8,600 syncs. Beside three writers that sync, eac9c6ff and 0fbabfdd both saved 4; beside
busy loops both saved 22 to 23. The program now runs until 20 epochs are saved, within the same timeout of 50 s. That rejects a growth of over 1.2 times per epoch; the old form
rejected 1.3. A reviewer found a first replacement with 10 epochs weaker, and proposed that count.

| Run | Commit | Host | Result |
|---|---|---|---|
| 26 | 0c843f44 | A warm build; idle | Cancelled after about 1,500 tests. `reader-republishes-outside-file` had failed ([its file](bugs/reader-republishes-outside-file.md)). |
| 27 | b5d27181 | A warm build; one low-priority build beside it | All 2,091 passed, in 1,036 s. |

With 20 epochs, the case of growing epochs fails on a build that has its bug, with 7 epochs at the timeout. On b5d27181 it passed 20 of 20 runs, five at a time, in 8 to 46 s.
Beside that build and 24 jobs whose inputs are replaced 1,000 times a second, 4 of 8 runs reached the timeout, so it still depends on the disk.

## `sender_before_barrier` with Intel MPI

On an AMD EPYC of CPU family 26, the test's reference deadlocked under Intel MPI 2021.18's own `mpiexec`, 10 of 10 times. The program
relies on a sender that does not wait in `MPI_Reduce`, and the algorithm that the library selects there waits. Both runs now set
`I_MPI_ADJUST_REDUCE=2`, with which the reference finished once on that processor. The other collectives and libraries are as before.

## Full runs with the cases of 4d09dfa5

All ran on 32 Zen 4 cores beside other builds and tests, the first two at load averages of 100 to 600.

| Commit | Result | Causes |
|---|---|---|
| fdd0b9c2 | 7 of 2,381 failed | Three met a full disk: another process had preallocated all free space for 30 s. Two of them printed `ENOSPC`; the third, in the same seconds, had an empty log. `wrong_kind_fails_the_job` was [a new bug](bugs/background-command-inherits-mpi-descriptors.md). `planted_bugs` had an outdated pattern. The symptom of `local-git-clone-fails` had a varying hash, and [`lazily-freed-pages-lose-blocking-epoch`](bugs/lazily-freed-pages-lose-blocking-epoch.md) showed its bug in another form. |
| 5fbd75e7 | 6 of 2,437 failed | `shared_windows` with five libraries was [a new bug](bugs/mapping-at-hinted-address-is-not-saved.md), and so was [the deadlock of `computing_rank`](bugs/time-omits-cpu-time-before-restore.md). |
| d2d0f322 | 6 of 2,462 failed | The expected symptoms of four new cases, `listing-keeps-released-directory-lock` among them, ended with a line of their report that the cases do not print. `lazily-freed-pages-lose-blocking-epoch` passed at the edge of its memory limit. `version-limit-publishes-marker-before-pointer` exceeded its own 80 s timeout; it takes 54 s on 4d09dfa5 and 60 s here, and now waits for the job's exit. |
