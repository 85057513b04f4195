# Tests that became more tolerant

A model that wrote none of these tests judged each change since 64bc346 against the current code. The verdicts are **as strict**,
**design** (a change of the product or a limit of the reference requires it) and **weaker**. A verdict comes from reading the change,
unless its reason gives a run. Runs of the simulator start at seed 1.

## Verdicts

| Test | Change | Verdict | Reason and outcome |
|---|---|---|---|
| Simulator, `--focus take-over` | Lost its long steps after failures (995db13c) | Weaker, restored | The checker was at fault; see [below](#long-steps-in-a-take-over). `--focus long-step-take-over` has them. |
| `a_signal_may_follow_the_cut_of_an_epoch_whose_commit_opens_the_next` | A search without a shared file system replaced its seed (66209e2a) | Design | The check of the mounts now separates the commit from the opening. The test still requires the mark of exactly that transition. 1,000 such schedules, mostly with a shared file system, had no violation. |
| Five simulator tests with pinned seeds | Any later seed may reach the mark (60ccf467, 66209e2a) | Weaker, not restored | Any new message changes a seed's schedule, so no seed can keep a scenario. Two marks name their scenario. `ShardLostOnLiveNode`, `FaultyNodeLeft` and `NodeDrained` do not, so those three tests need planted bugs. |
| Simulator, "fenced without a fault" | One excuse per outage with write errors (2830d4e7), and one for repeated rank failures (40e3db60) | Weaker, narrowed; an open bug | The second is the promised replacement. The first covered any node at any later time, and now only a worker during such an outage. Without it, 90 of 1,500 schedules fail: [the bug](bugs/write-errors-of-site-fence-healthy-worker.md). |
| The same check | Excuses the second fence of a faulty host (ba6ef782, b127c1bf) | As strict | The host has an injected, permanent fault. The job cannot avoid a node that it has never seen fail, and the check still rejects a marked node that is preferred to a healthy one. |
| Simulator, retry of an aborted epoch | Not checked across a rollback in the same transition (3b24fe8c) | As strict | A rollback in its own transition has always ended that deadline. Without the exception, 4,400 schedules had no violation. |
| Simulator, outages | Share a budget of 5/9 of the timeout (3b24fe8c); a seventh more for the recovery from write errors (e8c671fc) | Weaker, not restored | With 3/4 for each, 1 of 1,500 schedules ended by the timeout, before the fix of [the bug that adds outages up](bugs/short-file-system-outages-add-up.md). Only errors that the probe misses should still share the budget. Without the seventh, 1,500 schedules had no violation. It stays, since only a delayed restart can find that such errors have ended. |
| Simulator, end during an outage | Accepts both in one transition (c073c656) | As strict | It needs SIGTERM or the timeout of a permanent outage, and the injector sends SIGTERM only in such an outage. |
| Simulator, tolerance in a handover | Accepts a stop without a majority of the previous voters (3ff4704c, a0fca928) | Design | Joint consensus needs that majority, as the guarantees say. Requiring more than m failures as well gave no violation in 1,900 schedules, nor did counting only the broken links of those voters in 8,000; neither is adopted. The case `drained-voters-still-needed-after-fence-event` tests the end of that time. |
| Simulator and harness, too few nodes | Accept status 3; a broken link and a replaced voter count (66209e2a, 9ccc6123) | Design | With parity on the workers, a job can run out of nodes within m failures, a broken link costs a node, and a lost vote weakens the quorum. Without the last two counts, 4,400 schedules had no violation. |
| Simulator, shard retention | One damaged record excuses a node's pieces (66209e2a) | Design | A node drops all of them, and that counts as the one failure that a damaged shard has always been. |
| Simulator, refused start | Accepted under constant partitions (97825582) | As strict | Only if too few hosts had two failure timeouts of contact in the whole timeout. No protocol can start then. |
| Simulator, deleted tests | Two expected failures, 2,000 replacements, and addresses in all schedules (1b7f99ed, 66209e2a, c6f913f9, 9a508321) | As strict; the addresses weaker, not restored | The bugs have a case and two planted bugs, and CI never ran the ignored test. With addresses, 4,000 general schedules had 41 relocations and no violation. |
| `deposed_leader`, `live_faults` | Lost the leader that cannot send, and the count of rollbacks (f766582c, 8620246e) | Weaker, restored | That leader is not cut off, but its lease must expire within the failure timeout. The counts are exact again: a worker whose port stays lost now costs two rollbacks instead of one. |
| `second-mount-epochs-grow-without-bound` | 20 epochs in 50 s instead of 10 in 12 s (0c843f44, ac8c917e) | As strict | The bug multiplies each epoch's time, so twice the epochs exceed any such timeout. |
| `removed_file_refuses_cuts` | Also accepts a success (97825582) | As strict | Only if two epochs preceded the refusal, for which the manual promises a warning. It also forbids an epoch after a refusal now. |
| `long_step_of_one_rank_is_no_hang` | Its successor requires one rollback (66209e2a) | Design | A silent rank counts as hung once. The result must still equal that of `mpiexec`, and the known issues list what the rollback repeats. |
| `stalls.rs`, `eager_senders.c` | One library for each stall (133c16d6); a state left the loop (8b4422d1) | Weaker; the loop is restored, the libraries are not | The libraries would add 28 tests with polling ranks, and there was no time to repeat those under load. |
| `interruption-during-recovery-loses-saved-stdout` | No forced cuts (66209e2a) | Design | A forced cut between a file and its line is a right state, which the exact comparison would reject. |
| `kill_with_the_final_output_half_published` | Writes its files after `MPI_Finalize` (eaa786e5) | As strict | Only so are they all in the final epoch, which is its subject. |
| Reference runs | A barrier for Intel MPI; three fixed results (dc07c5db, 0f2a4f42) | As strict | The runs under respare and the expected values are the same. |
| `restore-changes-unlisted-kernel-state` | Lost `st_ctime`, `d_ino` and the directory's time (16616c59) | Weaker, restored; an open bug | It compares values within one run, so the commit's reason does not apply: [the bug](bugs/restore-changes-status-time-of-output.md). |
| `moved-temporary-hard-link-split`, `mapping-misses-user-edit` | Require a stop (21531aa5, 473bb7bf) | Weaker, restored; open bugs | `mpiexec` gives a result: [the link](bugs/write-to-moved-hard-link-ends-job.md), [the mapping](bugs/edit-of-mapped-input-ends-job.md). |
| `verify-overwrites-input-through-moved-hard-link`, `continue-ignores-edit-after-output-copy` | Accept or require a stop (21531aa5, d94df5f1) | As strict; design | The first still requires the user's file. In the second, the copy has destroyed the times that could decide. |
| `resumed-rank-confuses-counter-and-parameter`, `lock-lapses-during-recovery`, `resumed-rank-tells-inputs-from-histories` | Require a stop, or read no counter (66209e2a) | Design | A counter and a parameter make the same calls, and a lock ends with its node. `regions-initialization-refused-only-at-first-failure` tests that the refusal comes too late. |
| `exclusive-create-not-exclusive-with-other-process`, `unpublished-file-flock-not-exclusive` | The other process may win (66209e2a) | Design | The results must equal a plain run in which it came first, so both cannot win. |
| `linked-scratch-directory-with-regions` | Deleted (66209e2a) | Weaker, restored; an open bug | One variant passes. The other is [a regression](bugs/write-through-scratch-link-ends-regions-job.md). |
| Wrappers under images | No FIFO in the launch directory, `--regid` or `unshare --time` (ca1970cd, 7843748b, 66209e2a) | Design | The manual refuses a FIFO in a staged directory, and another test has one in `/tmp`. With `--regid`, the run under `mpiexec` fails in `MPI_Init` (1 run). A preloaded library gives the same clocks. |
| `inline-write-survives-rollback` | Kills only an idle rank (a64c2fdb) | Weaker, not restored | A child that dies between its `open` and its first write invalidates the write log. The known issues list that loss with its warning, but it has no case. |
| `repeated-wrapper-is-exact-or-ends-job` | A looser precondition, and a gate (56c7a6a1, 72fd508d, 7b34ae6f) | As strict | The assertions are the same, and the gate enforces the order that the case had assumed. |
| All cases with kills | Wait at gates (fa8f674b, 9ab52f06, a97d4d38, db6fe349, 01ca28b8) | Design | A gate is 30 steps after the awaited step, so it matters only in a run that could have ended before its kill. Such a run [can miss a bug](test-gates.md#open). `mpi-tests` and the harness have no gates. |
| Tests in guests | One CPU and an instruction clock (5d936261, 0fade27a, f0cecf9c, 97825582) | Weaker, not restored | Four CPUs failed under the host's load. Nobody has checked that the tests of `respare-site` still find [their bugs](test-guests.md). |
| `disk-full-status-zero`, `full-disk-names-no-unpublished-directory`, `namespace_cluster.py` | Longer timeouts (66209e2a, 7033aacc) | Design | A job now waits for a full disk. The third timeout is that of the reference run. |
| `shared-pages-survive-node-losses` | A sixth host (fe241c6f) | Weaker, restored | With five hosts, the second lost worker finds no spare. It passes. |
| The test runner | Exclusive CPUs; `thousand-ranks-save-no-epoch` may fail (bb28c2d0, 66c3f4d8, 97825582) | As strict; the second weaker, open | No assertion has changed. For the second, see the next table. |
| `next_command_completes_a_file_that_is_several_versions_behind` | Compares two files instead of the tree (1294a62c) | Weaker, restored | It compares all but the stdout log, which its scenario does not prepare. |
| `nfs-fenced-rename-removes-open-file` | Compares one file instead of the directory (e0fc6ded) | Weaker, not restored | It would miss a leftover file. There was no time to repeat it in its guest. |
| `tail_prints_unsaved_stdout_and_marks_a_rollback` | Allowed further markers (85020511) | Weaker, not restored | The old assertion passed once, but a kill can start two recoveries. It should allow one marker for each. |
| `slurm-rank-environment-differs-from-srun` | Ignored all variables of MPI and PMI; `srun --whole` (e9f49ea4) | Weaker, restored | It ignores only those of the process manager, and exports two others. The manual names `--whole`. |
| `verify-fails-elapsed-whole-seconds` | Passes `--trust-labels` (57802e18) | Design | By default, `verify` no longer guesses that a changed number is a timing. |
| Monte Carlo tests of `plan` | A factor of 1.4 instead of 1.2 (66209e2a) | Design | It applies to new scenarios and only to overstated losses. The lower bound is the same. |
| `moved_hard_link_can_be_read_and_replaced` | Truncates instead of appending (44ed0f47) | Design | The old script now meets another documented stop, that of an append to a temporary file with regions (1 run). |
| `region_has_only_its_saved_pages_and_merges_again` | `finish` releases the holes before the check (d2d0f322) | Weaker, restored | `partial_blocks_get_no_huge_pages` checks them without `finish`. |
| `version-limit-publishes-marker-before-pointer` | The runner's 600 s replace its own 80 s (5ebf914c) | As strict | That timeout was an error of the set-up, and ended the observation. The order is now checked for the whole job. |
| `upgrade-accepts-old-library` | A mock greeting instead of a build of 64bc346 (36bf906f) | As strict | The mock has that commit's fields and version 4, and the case now accepts only a refusal. It omits the run under `verify`, which has the same agent. |
| Four expected failures | Other symptoms (d977eade) | As strict | Each new text names the wrong value, where the old one matched any. All four cases have since left the list. |

## Long steps in a take-over

With steps of up to 20 failure timeouts, 170 of 600 schedules violated "a launch with all its nodes does not take the job over". In the three
traces that were read, the check fired at the commit of the epoch that the take-over has to wait for: its limit of 20 failure timeouts is
about one step. With long steps, the checker now allows two commits instead, the open epoch and the take-over's own, and the job's deadline
includes the step time. The limits of all other schedules are the same. 150 schedules then had no violation. With a coordinator that
never starts the handover, 43 of 59 violate the new check.

## Intermittent tests

"Passed" refers to four full runs of the suite between 4d09dfa5 and this review.

| Test | Outcome |
|---|---|
| `queries::intel`, `spare_reserves_one_buffer_per_restart_file`, `sender_before_barrier::mpich5`, `reader-republishes-outside-file` | Fixed in the product earlier. Passed. |
| `a_signal_may_follow_the_cut_of_an_epoch_whose_commit_opens_the_next` | Not intermittent: its seed had lost its scenario. Passed. |
| `thousand-ranks-save-no-epoch` | Open. A fifth run, beside other builds and tests, saved no epoch and elected five coordinators in 113 s. That is none of its listed symptoms, so it can fail the suite on a loaded host. |
| `second-mount-epochs-grow-without-bound` | Open. Passed, but once in 51 s, with a timeout of 50 s for its job. |
| `removed_file_refuses_cuts`, `signals_that_end_the_launcher_finish_the_job`, `interruption-during-recovery-loses-saved-stdout`, `waiting-rank-prevents-all-epochs`, `nfs-agents-overwrite-event-log` | Passed. The causes remain inferred. |
| `kill_with_the_final_output_half_published`, `blocking-save-counts-as-mpi-hang`, `remount-lets-old-rank-write-published-file` | The tests were wrong, and are corrected. Passed. |
| `shared-window-saved-before-flush`, `privileged_images_work_for_nobody` | Passed, in 14 to 117 s. Their polling ranks depend on exclusive CPUs. |
| `wrong_submissions_are_reported`, `job_has_the_status_of_its_program_and_gets_signals` | Passed. Tasks that start over 1 s apart can still get status 143 instead of 2. |
| The NFS tests with whole-second timestamps, `nfs-lookup-probe-removes-other-hosts-file`, `nfs-server-restart-repeats-request` | Passed with the instruction clock. |
| `threads::intel`, `nonblocking_requests::intel`, `chained-segments`, `mpi-launcher-abort-with-zero-gives-one`, `wrapped-crash-exits-with-1` | Faults of the MPI library, under its own `mpiexec` too. Passed. The first presumably fails on a Skylake host. |
| One failed check of the C patterns under 12 kills; one leftover shared memory segment | No log remains. Not traced, for lack of time. |
| Any case on overloaded CPUs | Open: a job's timeout of 30 to 50 s is real time. |
