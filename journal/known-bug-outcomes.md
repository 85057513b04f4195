# Outcomes of the known bugs

The review of 4d09dfa5 listed remainders of the journal (J), bugs from the history (H), losses and wrong results that were called impossible (KL, KW),
intermittent tests (IT), weaker promises (W), contradictions (E, Z) and testers' leads. This table has the outcome of each, and of the lines of the
known issues and the testers' finds that were worked on with them. [weakened-tests.md](weakened-tests.md) has the weakened tests.

The outcomes are model-labelled. "By reading" means that nothing was run, so such a "no fix possible" is an argument and not a failed attempt.
"Open with a test" names an expected failure, which need not have had an attempt.

| Outcome | Entries |
|---|---|
| fixed | 129 |
| no time | 64 |
| open with a test | 63 |
| fixed earlier | 36 |
| listed as open | 35 |
| manual corrected | 24 |
| no fix possible | 21 |
| documented limit | 17 |
| not real | 12 |

| Entry | Outcome | Evidence |
|---|---|---|
| J1 | fixed earlier | io-error-truncates-copy passes. |
| J2, agent keeps its own environment | fixed | Case early-spare-environment-changes-result; the log carries the environment, so it needs no shared file system (that variant by reading). |
| J3/H2 | no time | Needs a static UCX; no case. |
| J4 | no fix possible | By reading: the wrong result is a stop now; a counter and a parameter make the same calls (bug-resumed-rank-confuses-counter-and-parameter.md). |
| J5 | open with a test | restart-writer-log-depends-on-epochs; no attempt. |
| J6 | no fix possible | By reading: the manual defines touch as a change, and copying the same restart again looks alike; a touch of all files stops since continue-after-touch-of-all-files-starts-again. |
| J7 | fixed | The st_ctime part was fixed earlier; the remainder (a file edited during verify) is verify-overwrites-edited-file-without-birth-time. |
| J8 | no fix possible | By reading: the kernel merges a pending SIGTERM and keeps only the first sender; not reproduced. |
| J9 | fixed earlier | Every seal checks the mount, and remount-in-last-epoch-hides-staged-file passes. |
| J10 | fixed | rollback-undoes-write-to-held-temporary-file and restore-detaches-other-writer-of-locked-file; a process that holds a lock throughout the restore still keeps the old inode. |
| J11 | fixed earlier | By reading and large-temporary-truncation-not-undone: up to an eighth of the free space; above that it remains, without a case. |
| J12 | fixed | simultaneous-edit-of-own-file-lost; an edit that gets that time after the seal remains. |
| J13 | no time | Not attempted and not reproduced; the window lies between two system calls, so it has no case. |
| J14 | fixed | Case inline-clone3-child-escapes-write-log; the part about over 192 libraries had no time. |
| J15 | fixed | In part: removed logs without O_APPEND (removed-positional-log-abandons-saved-epoch); edited rank logs were fixed earlier. Other removals and copies still abandon the epoch on purpose, and keep its whole files. |
| J16 | no fix possible | By reading: release 0.3.0 has not recorded the job's path. |
| J17 | fixed | Case orphan-of-stdout-reader-killed; an orphan with its own process group is still killed. |
| J18 | fixed | The loss outside respare: append-sibling-is-lost-outside-respare. The stop with --no-stage-relative-paths, and names with a prefix, were not examined. |
| J19 | fixed | verify-splits-replaced-hard-link; the socket was fixed earlier (verify-removes-user-socket). |
| J20 | no fix possible | By reading: NFS has no atomic append, and nothing fences a write in flight to one shared file. |
| J21 | no fix possible | By reading: earlier releases stored no record of the directory or input, and the order of a move and an edit is unknown. |
| J22 | fixed | Variants raw-flock and raw-fcntl of rare-file-calls-differ; inline system calls are not covered. |
| J23 | open with a test | static-mpi-misses-window-epoch; no fix attempted. |
| J24 | fixed | Case overlapping-file-view-end-position-lost; MPI forbids writes through an overlapping view. |
| J25 | fixed | For appends: append-of-mpi-child-to-mpich-name-repeated; other writes of an MPI child, or with regions, remain without a case. |
| J26 | fixed | rollback-returns-file-created-on-other-node. |
| J27 (appends of a child's loader) | no time | Not attempted, and no case. |
| J27 (moved directory) | fixed | rollback-skips-moved-temporary-directory; needs birth times. |
| J28 | open with a test | mapped-append-is-missed-by-name and listing-beside-output-path-omits-files; no fix attempted. |
| J29 | fixed | Case rebuilt-plugin-reports-alias-as-origin. |
| J30 | no time | Needs another architecture; no case. |
| J31 | fixed | Case static-tool-watch-misses-unpublished-file; the kernel's inode numbers in a static tool had no time. |
| J32 | fixed | descriptor-of-moved-temporary-directory-is-lost. |
| J33 | no time | Not attempted, no test. By reading, it needs a link made within the clock offset before the epoch. |
| J34 | no time | By reading, change_staged_entry still has this race; it has no test. |
| J35, H36 | open with a test | restore-changes-status-time-of-output; not attempted. |
| J36/H41 | no fix possible | By reading: the real flag denies the agent and the rank the /proc files that a cut needs (bug-undumpable-rank-refused.md). |
| J37 | no fix possible | By reading, whoever owns .respare or may write the output directory can remove the job's files there anyway; nothing was run. |
| J38 | no time | By reading: open per integration.md; new line in known-issues.md, no case. |
| J39 | open with a test | By reading: regions-initialization-refused-only-at-first-failure; the rewritten input has a new line. |
| J40 | no time | By reading: its journal remainder has no later fix; new line in known-issues.md, no case. |
| J41 | open with a test | locked-counter-of-two-writers-ends-job; its silent variant is fixed (equal-update-of-locked-counter-is-lost). |
| J42 | open with a test | append-to-removed-steering-file-ends-job; its other triggers were not run. |
| J43 | fixed earlier | Case mpi-launcher-uses-replaced-respare-executable passes; verify was not checked. |
| J44 | no fix possible | By reading: a corrupt shard is one more failure (corrupt-segment-counts-as-lost-shard); already in known-issues.md. |
| J45 | no time | By reading, still open: a replayed signal waits twice the undone time; no case. |
| J46 | no time | Not attempted; both forms fail the restore with a message and lose nothing, by reading. |
| J47 | fixed earlier | By reading: case eager-message-with-synchronous-envelope-ends-job. |
| J48 | fixed | Case truncated-receive-counts-as-in-flight; a really cancelled send was not tried. |
| J49 | no time | No case. |
| J50 (link removed on a network file system while another node holds it) | no time | Not attempted; it stops the job with a message (nfs-removed-link-loses-other-hosts-write). |
| J51 | fixed | Case stderr-redirected-back-ends-job; another pipe, an unstaged file and the static PR_SET_DUMPABLE had no time. |
| J52 | open with a test | Reproduced as command-under-flock-ends-job; not attempted. |
| J53 | open with a test | folded-append-path-ends-job; the rename was not run; no fix attempted. |
| J54 | open with a test | RTLD_DEFAULT is fixed (fortran-plugin-in-global-scope-ends-job); fortran-plugin-constructor-ends-job is open. |
| J55 | fixed earlier | The job rolls back, and find-in-launch-directory-ends-job passes. |
| J56 | fixed earlier | The crash after the probe has the case slurm-crash-after-probe-refuses-start; the other refusals are deliberate (by reading). |
| J57 | no time | By reading: rank-ipc/src/finalization.rs does nothing without PMI_FD; new line in known-issues.md, no case. |
| J58 | no time | By reading: the hangs occur under mpiexec too, and the stacks were still not compared; new line in known-issues.md, no case. |
| J59 | no time | By reading: its journal remainder has no later fix; new line in known-issues.md, no case. |
| J60 | no time | By reading: its journal remainder has no later fix; new line in known-issues.md, no case. |
| J61 | no time | By reading: its journal remainders have no later fix; new line in known-issues.md, no case. |
| J62 | open with a test | By reading: unprotected-directory-disables-stall-remedy; the other two triggers have a new line. |
| J63 | no time | By reading: these are refusals with a named cause, and docs/kernel-state.md lists all but the removed working directory. |
| J64 | no time | Reproduced twice with late_and_early of regions-miss-crossing-messages in blocking mode: a 3 s job had not ended after 60 and 170 s, since each epoch holds the ranks until its doubling deadline; background mode refuses it. New line in known-issues.md, no case; the redirected stdout was not run. |
| J65 | fixed earlier | Case spare-request-lost-with-frozen-requester passes. |
| J66 | no time | By reading: descendants.rs list_candidates still limits the scan to the process group under a finite limit; both gaps have new lines, no case. |
| J67 | no time | By reading: no later fix; the reaped sender has a new line, and the lone voter only fences an idle spare that rejoins. |
| J68 | no time | By reading, the detached child with a cleared environment and the kill between two calls remain; no case. |
| J69 | no time | By reading, all three remainders stand (merged real-time signals, a signal between two steps, an unsaved stop); no case. |
| J70 | open with a test | rename-of-temporary-tree-with-fifo-fails; its other triggers were not run. |
| H1 | no time | Not reproduced; the files_in and closed_files patterns passed once with the default kills. |
| H3 | fixed | Case slurm-take-over-repeats-last-stdout-batch; a pipe, a host-local file or a partial write can still repeat. |
| H4 | open with a test | By reading: forced-cut-saves-hang-of-one-component; the long step and MPI_Iprobe have a new line. |
| H5 | fixed earlier | By reading: the checker's limit was at fault, and --focus long-step-take-over has the long steps (journal/weakened-tests.md). |
| H6 | open with a test | By reading: regions-initialization-refused-only-at-first-failure; the upgraded library has a new line. |
| H7 | no time | By reading: still untraced; new line in known-issues.md, no case. |
| H8 | fixed earlier | By reading: decide_faulty_node waits through list_unreplaced_faulty_nodes. |
| H9 | fixed earlier | By reading: the directory is stall-rollback-fails-on-removed-directory; the race with an input remains, with a new line and no case. |
| H10 | fixed earlier | By reading: command-loop-prevents-forced-cuts and command-loop-with-inherited-child-prevents-cuts. |
| H11 | open with a test | By reading: the same as J62. |
| H12 | fixed | Case equal-addresses-hang-open-mpi; behind a wrapper script it needs --mpi or --interface (by reading). |
| H13 | fixed earlier | By reading: memory-taken-after-acknowledgement-loses-job. |
| H14 | no time | By reading: never traced or reproduced; new line in known-issues.md. |
| H15 | no time | By reading: not traced; a jump of the program's memory is already in known-issues.md. |
| H16 | no fix possible | By reading: the address belongs to another process, and the restore stops with that cause. |
| H17 | no fix possible | By reading: joint consensus needs that majority (drained-voters-still-needed-after-fence-event fixed only the event); new line in known-issues.md. |
| H18 | fixed earlier | By reading: for an incomplete launch (slurm-cancelled-take-over-ends-waiting-job); a complete one is already in known-issues.md, no case. |
| H19 | fixed earlier | By reading: decide_outage adds no time for probed outages (case short-file-system-outages-add-up); errors of only some files still add up, as docs/operations.md says. |
| H20 | fixed earlier | Case sigterm-ends-outage-wait-before-sigkill; the wait is 12 failure timeouts. |
| H21 | no time | By reading: a rename to a staged name was fixed earlier; a rename to an unstaged directory and a removed hard link are still documented stops. |
| H22 | fixed earlier | By reading: find-in-launch-directory-ends-job. |
| H23 | no time | By reading: open per output.md; new line in known-issues.md, no case. |
| H24 | no time | By reading: generated_code.rs still depends on personality; new line in known-issues.md, no case; the instruction limit is filter-instruction-limit-ends-job. |
| H25 | fixed earlier | By reading: short-command-beside-regions-ends-job. |
| H26 and the first half of J50 | fixed | output-directory-splits-linked-inputs now requires both names' content. |
| H27 | no time | By reading: never examined; new line in known-issues.md. |
| H28 | fixed earlier | By reading: in part (wrapper-state-refuses-all-cuts); the separate open, 32 KiB and the call of 5 s have a new line, no case. |
| H29 | fixed earlier | By reading: guard-release-ends-epochs-of-correct-program. |
| H30 | no time | By reading: not reproduced; the page fault before Linux 6.4 has a new line. |
| H31 | open with a test | write_errors_of_all_hosts_fence_no_worker; by reading, it needs a write from a second host, which was not attempted |
| H32 | no fix possible | By reading: it needs the opt-in variable, and mpiexec has the same result; new line in known-issues.md. |
| H33 | open with a test | algorithm-variable-changes-first-sums (MPIR_CVAR_ALLREDUCE_COMPOSITION=1); no MVAPICH here; no fix attempted. |
| H34 | not real | By reading: the standard allows that order of MPI_Waitany. |
| H35 (result near a timing table) | fixed | For a result with another layout than the rows: unit test varying_result_below_a_timing_table_is_nondeterministic (not run on the old code, nor on real models' logs). |
| H37 | open with a test | restored-process-id-argument-is-outdated; no fix attempted. |
| H38 | no time | By reading: generated_file.rs still restores the offset; new line in known-issues.md, no case. |
| H39 | no fix possible | signal-deduplication-depends-on-clocks still fails; its journal shows that one slow broadcast equals two signals (by reading). |
| H40 | open with a test | Reproduced: restore-discards-wrapper-datagram failed 10 of 10, and its control passed 2 of 2; no fix was attempted. |
| H42 | no time | By reading: a bug of the library; new line in known-issues.md, no case. |
| H43 | open with a test | By reading: hung-file-system-blocks-local-file-calls. |
| H44 | fixed earlier | By reading: pause-then-partition-renews-lease and backward-clock-step-extends-rank-lease; a small backward step remains, with a new line. |
| H45 | no fix possible | By reading: without a shared file or a delivered notice the agent has no evidence of the outcome. |
| H46 | open with a test | slurm-on-finish-lost-with-claimant; moving the claim would pass the case but leave the window, so it was not done. |
| H47 | fixed earlier | By reading: observe_rank ignores stopped ranks while was_paused, and start_generation replaces those processes. |
| H48 | no time | By reading: no later fix; the drain has a new line, and the node that counted as stopped was not examined. |
| H49 | no time | By reading: no later fix; guarantees.md names the killed cleanup process, and known-issues.md both leaks. |
| H50 | no fix possible | By reading: Slurm's SIGTERM can reach a task before respare has started in it. |
| KL1 | open with a test | lock-directory-of-last-epoch-is-merged; an early claim was rejected by reading (it breaks the order of ready markers), and the publisher now warns. |
| KL2a (rollback undoes another process's write) | no fix possible | The writers of a rewritten file cannot be told apart, but the replaced version (up to 64 MiB) is now kept and named: rollback-discards-write-to-rewritten-temporary-file. |
| KL3 | no fix possible | By reading: the same ambiguity as KL2a, and both versions are kept and named already. |
| KL4 | open with a test | paused-publisher-detaches-writer-after-job; keeping both was rejected by argument, not built. |
| KL5 | open with a test | nfs-fenced-rename-removes-foreign-open-file; remedies rejected by argument, not built. |
| KL6 | fixed | Under Slurm (slurm-continue-fences-suspended-job); without squeue nothing tells it from a crash, and known-issues.md says so. |
| KL8c | open with a test | Next holder: early-released-lock-shows-old-result. Lapsed locks of a dead node are unchanged and have no new test: by reading, a lock taken at the fence only narrows the gap. |
| KW1a | no time | Needs another architecture; no case. |
| KW3a | open with a test | repeated-wrapper-loop-repeats-stdout; no attempt. |
| KW6 | open with a test | version-limit-publishes-marker-before-pointer; not attempted again. An early epoch would not cover its mapped variant. |
| KW8b | open with a test | shared-create-without-launcher-keeps-old-tail; no attempt. |
| KW9b | open with a test | The remedy is in (silent-member-lets-seed-run-job-twice); a job that has replaced every known member remains (seed-of-moved-job-runs-it-twice), with the argument that no rule at the seed can tell. |
| KW10 | open with a test | consumed-rewrite-appears-again; the st_ctime proof was rejected by argument, since a false proof loses the file. |
| KW14a | open with a test | repeated-initialization-sees-edited-private-file; no attempt. |
| IT1 | fixed earlier | By reading: traced, and fixed by 0dd2bd55. It passed in a full run of the tests under load. |
| IT2 | not real | By reading: its pinned seed had lost its scenario, and the test was corrected. It passed in a full run of the tests under load. |
| IT3 | open with a test | By reading: thousand-ranks-save-no-epoch is not traced, and FAILED in a full run of the tests under load with a symptom that is not listed. |
| IT4 | no time | By reading: not fixed: second-mount-epochs-grow-without-bound FAILED in a full run of the tests under load, with 14 of 20 epochs in 55 s. |
| IT5 | no time | By reading: the cause is still only inferred, after e7d51b02 and eac9c6ff. It passed in a full run of the tests under load. |
| IT6 | no time | By reading: the cause is still only inferred, after b8f866b4. It passed in a full run of the tests under load. |
| IT7 | no time | By reading: the inferred cause is a right state, which the test now avoids. It passed in a full run of the tests under load. |
| IT8 | not real | By reading: the test was wrong, and is corrected. It passed in a full run of the tests under load. |
| IT9 | fixed earlier | By reading: traced, and fixed by 05493c36. It passed in a full run of the tests under load. |
| IT10 | fixed earlier | By reading: traced, and fixed in the product (journal/bounded-cut.md). It passed in a full run of the tests under load. |
| IT11 | no time | By reading: the cause is still only inferred, after 411f9c22. It passed in a full run of the tests under load. |
| IT12 | not real | By reading: the test was wrong, and is corrected by 24e84d37. It passed in a full run of the tests under load. |
| IT13 | not real | By reading: polling ranks on saturated CPUs; avoided by exclusive CPUs, not fixed. shared-window-saved-before-flush passed in a full run of the tests under load. |
| IT14 | not real | By reading: the test slept for a fixed time, and now waits for the publication. It passed in a full run of the tests under load. |
| IT15 | no time | By reading: traced to Slurm, and only avoided by a delay; H50 remains. wrong_submissions_are_reported passed in a full run of the tests under load. |
| IT16 | not real | By reading: host load expired the guests' timeouts, which now use an instruction clock. nfs-server-restart-repeats-request passed in a full run of the tests under load. |
| IT17 | no time | By reading: the QEMU bug is still only inferred. It passed in a full run of the tests under load. |
| IT18 | no time | By reading: Intel MPI hangs under mpiexec too with its Skylake tuning; new line in known-issues.md. It passed in a full run of the tests under load. |
| IT19 | not real | By reading: the reference run hung under mpiexec, and has a barrier now. It passed in a full run of the tests under load. |
| IT20 | not real | By reading: Open MPI 4's own mpiexec hung, and the cases have fixed results now. |
| IT21 | no time | By reading: never traced; new line in known-issues.md. |
| IT22 | fixed earlier | By reading: the race is fixed, but that it caused the failure is inferred. |
| IT23 | fixed earlier | By reading: traced, and fixed by b5d27181. It passed in a full run of the tests under load. |
| IT24 | no time | By reading: still open: the jobs' timeouts are real time, and mpi-tests and the harness have no gates. |
| W1 | documented limit | By reading: output still appears only once no rollback can undo it. |
| W2 | documented limit | By reading: both limits need more than M lost members or a failed site; guarantees.md states them. |
| W3 | documented limit | By reading: the job still stops without a wrong result; guarantees.md now says that a silent file system has no timeout. |
| W4 | manual corrected | By reading: the help of drain and running.md no longer say that no work is lost; no epoch during the copy is already in known-issues.md. |
| W5 | listed as open | By reading: the rollback for a stall or a long step is already in known-issues.md; guarantees.md now mentions it. |
| W6 | listed as open | By reading: a state that outgrows every node has a new line in known-issues.md. |
| W7 | documented limit | By reading: longer timeouts delay a fence and break no promise of the brief. |
| W8 | listed as open | By reading: repeated steps read an edited closed input; new line in known-issues.md. |
| W9 | listed as open | By reading: the unprotected files of a static program have a new line in known-issues.md, and the README says so. |
| W10 | listed as open | By reading: first-host values, datagrams and the further refusals have new lines in known-issues.md. |
| W11 | listed as open | By reading: the limit is now an eighth of the free space (large-temporary-truncation-not-undone); it, the link and the undone writes have new lines. |
| W12 | documented limit | By reading: refusals with a named cause, under the README's limit on kernel state. |
| W13 | listed as open | By reading: a removal, move or copy after a kill has a new line in known-issues.md. |
| W14 | documented limit | By reading: a delay, with no effect on results. |
| W15 | listed as open | By reading: status 1 behind a slow wrapper is already in known-issues.md. |
| W16 | listed as open | By reading: SIGSYS and the refused file operations have new lines. |
| W17 | listed as open | By reading: hard links and EXDEV are already in known-issues.md (write-to-moved-hard-link-ends-job, rename-of-temporary-tree-with-fifo-fails); EACCES is under the new line on file operations. |
| W18 | listed as open | By reading: an edit of a mapped file now rolls back (edit-of-mapped-input-ends-job); the other stops have a new line. |
| W19 | listed as open | By reading: lfs setstripe is already in known-issues.md, and the README says that parallel file systems are untested. |
| W20 | listed as open | By reading: the weaker order for hard links has a new line; staging a new __pycache__ loses nothing. |
| W21 | listed as open | By reading: the stop of --continue is already in known-issues.md. |
| W22 | documented limit | By reading: the changelog has the upgrade step. |
| W23 | listed as open | By reading: signal-deduplication-depends-on-clocks; SIGTERM during a long outage has a new line. |
| W24 | documented limit | By reading: it is srun's behaviour, and the refusals leave the job running. |
| W25 | documented limit | By reading: only the time of a progress message has changed. |
| W26 | documented limit | By reading: slurm.md states it; no result depends on it. |
| W27 | documented limit | By reading: a Slurm step cannot span jobs, and the refusal is at the start. |
| W28 | documented limit | By reading: the status and output are the same after the rollbacks. |
| W29 | documented limit | By reading: such a rank gets a new process with the same result; the changelog has both steps. |
| W30 | listed as open | By reading: regions-initialization-refused-only-at-first-failure; the upgraded library has a new line. |
| W31 | documented limit | By reading: the accuracy of an estimate; journal/weakened-tests.md has reviewed the factor. |
| W32 | manual corrected | By reading: verify.md no longer says that the runs change no file; the undone writes are already in known-issues.md. |
| W33 | documented limit | By reading: the README states the projection's assumptions. |
| W34 | manual corrected | By reading: installation.md has a table of the tested Linux, glibc and Slurm versions. |
| W35 | documented limit | By reading: the changelog has the upgrade step. |
| E35 | manual corrected | By reading: images.md and output.md name --no-stage-relative-paths, and the README the unprotected files. |
| Z1 | listed as open | By reading: P3 is unchanged, and guarantees.md refers to the known issues that break it. |
| Z2 | manual corrected | By reading: output.md now says that a returning rank can complete a write that it has begun; that and RDMA are already in known-issues.md. |
| Z3 | manual corrected | By reading: P2 now says that parity nodes replace lost workers; running out of nodes needs more than M failures in all. |
| Z4 | manual corrected | By reading: the help of drain and running.md. |
| Z5 | manual corrected | By reading: guarantees.md says that a long step can cost a rollback; long MPI calls are already in known-issues.md. |
| Z6 | manual corrected | By reading: guarantees.md and the help distinguish errors from a file system that does not answer. |
| Z7 | manual corrected | By reading: images.md and the changelog name the exceptions, which are already in known-issues.md. |
| Z8 | manual corrected | By reading: output.md names the changed input; new line in known-issues.md. |
| Z9 | manual corrected | By reading: the changelog says that such a timer still refuses cuts (kernel-state/src/timers.rs). |
| Z10 | manual corrected | Ran one job: setxattr and setfacl gave ENOTSUP and an existing user attribute stayed; output.md now says so. |
| Z11 | manual corrected | By reading: the changelog now agrees with output.md on suspended jobs. |
| Z12 | manual corrected | By reading: the changelog links the exceptions; merged directories, FUSE and early releases have cases. |
| Z13 | manual corrected | By reading: only programs in the rank's tree know the saved ids (interpose/process_files.rs). |
| Z14 | manual corrected | By reading: the README and kernel-state.md distinguish a rank from its wrapper; images.md already says which rows need root. |
| Z15 | manual corrected | By reading: the changelog names the wrappers without an image. |
| Z16 | manual corrected | By reading: verify.md limits the claim to staged directories. |
| Z17 | listed as open | By reading: unfound-hard-link-is-outdated-during-job. |
| Z18 | manual corrected | By reading: getting-started.md and the help mention packing, and the event table has max_shard_bytes. |
| Z19 | fixed earlier | By reading: written-shared-pages-exhaust-memory-after-every-restore; the remaining OOM kills are already in known-issues.md. |
| Z20 | listed as open | By reading: a corrupt shard is already in known-issues.md, and guarantees.md counts it as a failure. |
| Z21 | documented limit | By reading: parity is on dedicated nodes until the spares run out, and keeps its tolerance afterwards. |
| Z22 | listed as open | By reading: slow recoveries have a new line; performance.md attributes 1% of MOM6's time to checkpoints. |
| Z23 | manual corrected | By reading: the changelog now limits its claims on 1,000 ranks, unread stdout and packet loss; its hard-link claims were left, since known-issues.md has the remainders. |
| Z24 | listed as open | By reading: seed-of-moved-job-runs-it-twice; the copy without epochs is already in known-issues.md. |
| Z25 | manual corrected | By reading: running.md says that a program's status can be any of them, and that a refused take-over gives 2. |
| Z26 | listed as open | By reading: new line in known-issues.md. |
| Z27 | listed as open | By reading: new line in known-issues.md. |
| Z28 | listed as open | The datagrams are reproduced as restore-discards-wrapper-datagram; by reading, connections and devices were already in known-issues.md. |
| Z29 | listed as open | By reading: now an eighth of the free space; new line in known-issues.md. |
| Z30 | listed as open | By reading: the lock's case is fixed (rollback-undoes-write-to-held-temporary-file); the rest has a new line. |
| Z31 | listed as open | By reading: the missing cases have a new line; output.md's outdated case of a changed and renamed file is corrected. |
| Z32 | listed as open | By reading: the omitted and the repeated lines have new lines. |
| Z33 | listed as open | By reading: unchecked conditions have a new line; repeated-initialization-sees-edited-private-file. |
| Z34 | listed as open | By reading: repeated-wrapper-loop-repeats-stdout, and the endless wait is already in known-issues.md. |
| Z35 | listed as open | By reading: reduction-order-differs-from-mpiexec; the order of merged stdout has a new line. |
| Z36 | listed as open | By reading: the power loss has a new line; version-limit-publishes-marker-before-pointer. |
| Z37 | listed as open | By reading: --trust-labels has a new line; the undone writes are already in known-issues.md. |
| Z38 | listed as open | By reading: forced-cut-saves-hang-of-one-component; the other hangs and first-host values have new lines. |
| Z39 | manual corrected | By reading: the static tool is fixed (static-tool-through-exec-misses-unpublished-file), so its caveat is removed; the stack is reads-escape-staging. |
| -wdir of --mpi-launcher | fixed | Case mpi-launcher-working-directory-ignored, with Open MPI and MPICH. |
| a copy of a temporary directory omits the lost files (mktemp) | no time | Not attempted, and no case. |
| a copy of a temporary directory omits the lost files (over 4,096) | fixed | Unit test each_directory_keeps_a_path_beyond_the_limit (not run on the old code); a selection by another pattern remains. |
| A hard link that the job makes is a copy (silent results) | open with a test | Writes and chmod now reach the other names; link-from-unprotected-directory-misses-write remains, and the descriptor remainders in docs/known-issues.md have no case. |
| a mapping's missed edit goes unnoticed | fixed | other-process-hides-missed-edit-of-mapping, on one host; a refresh on another host still hides it (by reading; no test, no time). |
| A write to a file that the job has hard-linked ends the job | open with a test | Plain writes among staged names now work (write-to-own-hard-link-ends-job); the forms in docs/output.md still stop (14 of 24 random programs, none silently wrong). |
| checkpoint reads holes | no time | Not attempted, no test. By reading, a fix needs hole extents in the record: 1 TiB has 16 million extents. |
| chgrp from a foreign group not published | open with a test | Not attempted; chgrp-from-foreign-group-is-not-published. |
| child lists a locked directory | open with a test | Not attempted; child-listing-keeps-parent-directory-lock. |
| chmod of an open file lost after the user's | fixed | chmod-of-open-file-lost-after-user-chmod. |
| chmod of another user's file succeeds | fixed | chmod-of-foreign-file-succeeds. |
| chmod-after-replaced-hard-link-ends-job | open with a test | That case; no attempt. |
| closed-connection-rolls-back-long-step | fixed | The case passed 6 of 6 runs. |
| concurrent-user-operations-stall-cut | fixed | By reading: Reduce_local keeps the lock; the case fails without the fix, and has not run with it (the build timed out). |
| damaged-worker-handshake-ends-job | fixed | Same fix; the case fails on the old build and passes. ask_members and carry_messages are unchanged (no case). |
| dead-peer seed 3922 | fixed | Product bug; journal/bug-lost-worker-ends-job-during-other-repair.md |
| detached-python-stdout-fails-mpi-init | fixed | By reading: the statement catches exceptions; the case fails without the fix, and has not run with it (the build timed out). |
| directory with thousands of entries | fixed | large-directory-hides-time-of-outside-entry; the listing limit is removed, cost not measured. |
| dropped-connections-disable-hang-detection | fixed | Every allgather error is reported as Interrupted by watch_exchange; the case fails on the old build and passes. |
| edit-of-mapped-input-ends-job | fixed | The job rolls back; the case passed 10 of 10. |
| empty-fortran-array-rejected | no fix possible | By reading: gfortran's descriptors are equal; the case stays. |
| exit-in-restart-writer-hangs-wrapper | fixed | The tree manager exits when the program ends during a cut; that case. |
| fenced-rank-writes-shared-temporary-file | fixed | The tester's case; a generation marker in the undo log stops the old node, with no wait for the lease. |
| find: abort-loses-python-stdout | fixed | Its case. |
| find: acknowledgement-tag-exceeds-intel-limit | fixed | Its case. |
| find: continue-without-hidden-directory-starts-cold | fixed | Status 2 at the ambiguous input; inputs that earlier jobs removed still reappear, without a test. |
| find: cut-lets-nested-handler-overwrite-signal-stack | fixed | Its case. |
| find: exit-in-restart-writer-hangs-wrapper | no time | Arrived after the last hand-in; not imported. |
| find: jump-out-of-stat-prevents-epochs | fixed | Only for programs without threads; jump-out-of-stat-with-threads-prevents-epochs is an expected failure. |
| find: output-directory-drops-file-named-stdout | fixed | The job stops with status 2 at that call. |
| find: process-cpu-clock-breaks-after-restore | fixed | Its case. |
| find: progress-thread-calls-user-operation | fixed | Its case; an operation that calls MPI there can still end the job. |
| find: python-idup-gets-invalid-communicator | fixed | Its case. |
| find: python-window-fails-between-local-workers | no time | Not imported. |
| find: removed-directories-stall-checkpoint | fixed | A regression of the rename fix; all searches of a seal share one timeout of 2 s. |
| find: slurm-continue-fences-job-within-kill-wait | fixed | A job waits up to KillWait for the agents of a COMPLETING predecessor. |
| find: slurm-singleton-job-misses-restart-of-ending-job | fixed | The same wait. |
| find: timeout-handler-runs-on-other-thread | fixed | A regression of the fix above; signals are deferred only without threads. |
| find: unawaited-sends-grow-image | fixed | Its case; sends that are incomplete at their start still take an entry. |
| find: user-operation-deadlocks-with-python-thread | fixed | Its case; only queries can borrow the lock. |
| find: verify-refuses-file-named-stdout | fixed | The logs of a captured run are kept apart until it ends. |
| first-of-two-seeds-down-refuses-job | no fix possible | Still fails; its journal has the three-run argument (by reading). |
| five regressions of the hard-link redirection | fixed | The redirection is undone; the five cases pass 3 of 3. |
| flock-on-fuse-excludes-no-process | open with a test | Not attempted. |
| forced-cut-saves-hang-of-one-component | open with a test | No new attempt; it needs a second saved epoch (its journal file). |
| git clone from a temporary directory | fixed | git-clone-across-temporary-directory-fails, both directions; only the linking process sees equal inode numbers. |
| hung-file-system-blocks-local-file-calls | open with a test | Not attempted. |
| idle-connection-timeout-prevents-epochs | fixed | Keepalive on the tree's and the data plane's connections; the case fails on the old build and passes. |
| ioctl and fgetxattr on a staged directory | fixed | rare-file-calls-differ; only ioctl queries are redirected, not Lustre's or setting ones. |
| joined node's TMPDIR | no time | By reading it needs a translation of paths; no case. |
| ksh-exit-trap-makes-stop-signal-kill-wrapper | open with a test | No new attempt; its journal shows that only ksh's private memory tells the traps apart. |
| lead: --failure-timeout 20m | fixed | Case long-failure-timeout-delays-start. |
| lead: --join does not check the owner | fixed earlier | Cases join-adopts-environment-of-other-user and job-uses-other-users-job-directory. |
| lead: --on-finish inherits a raised ulimit -n | fixed | Case on-finish-inherits-raised-descriptor-limit. |
| lead: --take-over beside a job of 64bc346 | no time | Not run; by reading it retries for --unrecoverable-timeout and then exits with the cause. |
| lead: aio_write on a full disk | fixed earlier | A temporary aio_write variant of full-disk-truncates-copy rolled back and wrote the whole file without a crash, once each on the build before this work and on mine. |
| lead: backoff of decide_spare_request | fixed | Case spare-request-backoff-outlasts-wait. |
| lead: batch host crash just after a take-over | fixed earlier | By reading; case slurm-take-over-leaves-first-job-to-be-requeued. |
| lead: CALL_COUNT after fork | fixed | Variant fork-during-call of rare-file-calls-differ. |
| lead: check_short_write | fixed earlier | By reading: complete_write replaces it (bug-short-write-on-full-xfs-truncates-output.md). |
| lead: discard_stdout | fixed | Reproduced for a wrapper without an image (restart-writer-discards-wrapper-stdout); a static program's wrapper remains, by reading, without a test. |
| lead: early redundancy_restored | no time | Not reproduced. |
| lead: edited script runs its new text | not real | Reproduced with two take-overs and bash, which reads its script command by command; plain bash prints the new text too, and dash kept the first. The take-over's notice "keep the first version" is misleading there. |
| lead: exportfs -ua | fixed | unexported-file-system-hides-staged-file, with EACCES from FUSE; not run on NFS. |
| lead: fenced agent or other run publishes into live job | fixed | A late publication's conflict let the live job succeed without its file; it now fails with it (silent-job-misses-write-conflict). Unconfirmed epochs were fixed earlier (neighbor-run-publishes-epoch-of-live-job); an interrupted agent applies only committed plans, by reading. |
| lead: FESOM2's 822 bytes | no time | Not repeated, since it needs a build of that model; that the bytes are uninitialized stays unconfirmed. |
| lead: finish_hang_round without check_restore | fixed | Reproduced by the new case hang-rollback-ignores-changed-input, which now passes. |
| lead: getrandom under glibc 2.41 | fixed earlier | By reading: case restored-children-share-random-bytes covers the equal bytes; the droppable page's effect on a blocking epoch was not tested. |
| lead: hang after a failed bind | no time | Not reproduced; by reading, the wait in MPI_Init is bounded by 450 failure timeouts, and a second SIGTERM ends it. |
| lead: hard-linked symbolic links in scratch directories | fixed | restore-splits-hard-linked-symbolic-link. |
| lead: is_listed | no time | By reading: each absent name still relists a changed NFS directory outside a snapshot; not measured. |
| lead: libraries loaded after the first epoch | fixed | Case library-loaded-after-first-epoch-is-not-held; open without a case: over 16 MiB, other users' libraries, and a wrapper's late program. |
| lead: link_file on NFS | fixed earlier | By reading: a seal finds each descriptor's name by inode, so the file counts as open (bug-nfs-rename-loses-writes-of-other-host.md); not run above 16 KiB. |
| lead: long paths | open with a test | Not attempted; long-path-fails-in-staged-directory. |
| lead: nftw | fixed | Variant linked-directory of rare-file-calls-differ. |
| lead: only the outermost script is signaled | fixed | Case inner-wrapper-misses-trapped-signal; inner ksh, csh, zsh, subshells and SIGINT still miss it. |
| lead: owner of .respare-undo-JOB/links | fixed | By reading: the owner check existed but accepted an absent directory, and now fails closed; no test for that race (journal/bug-append-log-directory-owner-race.md). |
| lead: PrivateData | fixed | Case slurm-private-node-data-refuses-start. |
| lead: provide (mpi_inputs.rs) | fixed | restore-recreates-removed-mpi-init-directory. |
| lead: reconnected inherited socket | fixed earlier | By reading: MPI's descriptors get FD_CLOEXEC, case background-command-inherits-mpi-descriptors. |
| lead: regions refuse stdout in TMPDIR | no time | Not reproduced. |
| lead: reply_with_copy | not real | No lost job: 4 ranks on a node recovered in 3.5 s with 150 open files each and 17 s with 600, at load 100, one run each; the scan per copy remains. |
| lead: report_stdout ignores ENOSPC | fixed earlier | By reading: it warns and sets has_stdout_failed. |
| lead: restore after recreated working directory | fixed | Reproduced; case recreated-working-directory-fails-restore. |
| lead: rollback repeats chdir on old name | open with a test | rollback-repeats-chdir-on-old-name; no fix attempted. |
| lead: run_incarnations drops a signal | fixed | Case rejoining-agent-drops-signal. |
| lead: scancel to different jobs becomes one signal | no fix possible | By reading: it is the 60 s window of H39, and equals one scancel of all jobs with late copies. |
| lead: shrunk shared mapping | fixed | Case restore-loses-unmapped-pages; SIGBUS remains above 16 MiB of unmapped data. |
| lead: Slurm 24.11 variables | no time | Not reproduced; only Slurm 22.05 was run. |
| lead: stale symbolic link after rsync -a | no time | Not reproduced. By reading, rsync lists the link and the progress marker at different times, so the copy is no state of the job. The renamed scratch directory was not examined. |
| lead: stat at the descriptor limit | fixed | Variant descriptor-limit of rare-file-calls-differ. |
| lead: status counts drained nodes | fixed | Case status-counts-drained-node-as-failure. |
| lead: unlinkat flags | fixed | Variant invalid-flags of rare-file-calls-differ, also linkat. |
| lead: verify --trust-labels with a sorted table | no time | Not reproduced. |
| lead: worker 0's journals | no time | By reading: up to 65,536 events per worker, about 2 GB at 128 workers by estimate; a job-wide limit would trade that for wrong order. |
| link from TMPDIR followed by a write | open with a test | A write to the temporary name now reaches the staged one (images); a write to the staged name still stops, as in write-to-moved-hard-link-ends-job. |
| log moved between checkpoint and publication | fixed | For a rename (log-moved-before-publication-ends-job); removal and gzip are open with a test (log-compressed-before-publication-ends-job). |
| long-step: handovers cancelled | fixed | Heartbeat gap of 498 ms at a 500 ms suspicion timeout; journal/bug-postponed-heartbeat-cancels-handover.md |
| long-step: job does not end | not real | Defect of the model, corrected with the check unchanged; same journal file |
| missed chmod u+w | open with a test | user-chmod-of-read-only-directory-is-missed; that call changes no published mode. |
| moved-launch-directory-ends-job | open with a test | Not attempted. |
| mpich-threaded-windows-exhaust-context-ids | open with a test | No time. |
| new files miss a default ACL or the launch directory's group | fixed | new-file-misses-inherited-attributes. |
| new: image overwrites an edited temporary input that a rank only reads | fixed | rollback-undoes-write-to-held-temporary-file. |
| new: touch of another user's file ends the job | fixed | touch-of-foreign-file-ends-job. |
| no-epoch-after-mpi-finalize | open with a test | No attempt. |
| one-node Slurm job under sg | fixed | Case slurm-job-under-sg-writes-no-restart; the container half of that line stays open, and scancel --signal under sg still warns. |
| operator leads 1 to 4, core leads | no time | Not reproduced; by reading, the launcher's address now keeps its errno. |
| outside holder of a renamed and changed file | fixed | renamed-and-changed-file-detaches-writer, local file system only; truncation is open with a test (truncated-and-renamed-file-detaches-writer), and NFS limits remain. |
| partial hard links after loss of the publisher | fixed | For an interrupted or killed job (stopped-job-leaves-hard-link-outdated); during the job it is open with a test (unfound-hard-link-is-outdated-during-job). |
| parts of a shared anonymous mapping | fixed | Case restore-loses-unmapped-pages. |
| planted_bugs runaway | fixed | A single voter repeated an ignored fence within one poll; journal/bug-planted-bug-exhausts-memory.md |
| private mapping of a removed file | open with a test | Fixed up to 16 MiB on Linux 5.13 (restore-loses-unmapped-pages); above that large-private-mapping-discards-to-zeros. |
| python-window-fails-between-local-workers | fixed | With images, osc/ucx replaces osc/pt2pt; that case. Regions and an Open MPI without UCX stay in docs/known-issues.md, by reading and without a case. |
| reads-escape-staging | open with a test | Only the executable stack fails; no new attempt. |
| recovery waits for a copy of open outputs | listed as open | Ran one job with a killed rank: generation 1 had a new full copy of an open 201 MiB file; by reading, plan's estimate_job omits it. output.md, performance.md, operations.md and known-issues.md say so. |
| reduction-order-differs-from-mpiexec | no fix possible | By reading: the argument in its journal file holds; the case stays. |
| regions-initialization-refused-only-at-first-failure | open with a test | No new attempt. |
| regions-restore-rereads-buffered-dev-stdin | fixed | The case passes; C++ and Python buffers stay open with regions-restore-rereads-cpp-stdin-buffer. |
| regions-restore-rereads-piped-fortran-stdin | fixed | The refusal is back; that case passed once. |
| rejected-mpi-connections-fence-healthy-nodes | fixed | TCP in the port probe, and the second crash waits 2 T; the case (MPICH) fails on the old build and passes. |
| rejected-worker-link-ends-job | fixed | Refused connections are retried, so the link probes fence one end; the case fails on the old build and passes. |
| rejoined-agent-keeps-foreign-umask | fixed | A regression of this round; the case failed before the fix and passed 10 of 10 after. |
| removed log after a kill | fixed | removed-positional-log-abandons-saved-epoch; a log held over the previous cut and closed in the last epoch stays excluded, since it may be a restart. |
| rename of a directory between a checkpoint and its publication | open with a test | Not attempted; rename-during-publication-splits-working-directory. |
| rename of a directory: descriptor and unpublished changes | fixed | Descriptors follow, and unsealed changes roll back (held-directory-misses-user-rename); still by name with --output-directory, on FUSE, or if a 2 s search misses. |
| rename-between-copied-links-removes-name | open with a test | Not attempted again: it needs the inode with which the publisher has published each name. |
| renamed-file-loses-foreign-group | fixed | The published inode is kept; the case passed 10 of 10, and file-moved-out-of-setgid-directory-loses-group is its open remainder. |
| replaced MPI-IO input in a temporary directory | fixed | The restore fails and names it, by 64 sampled blocks: replaced-temporary-mpi-io-input-goes-unnoticed. |
| replacement-ignores-launcher-variable | fixed | A regression of this round; the case failed before the fix and passed 10 of 10 after. |
| reset-connection-hangs-polling-regions-job | fixed | Failed polls are no progress, and a reset starts the suspicion; the case fails on the old build and passes. |
| restore enters a replaced working directory | fixed | held-directory-misses-user-rename (images) and regions-restore-enters-replacement-of-working-directory; FUSE and --output-directory remain, and another host or overlayfs was not run. |
| restored-descriptor-misses-temporary-edits | fixed | Regression of a fix; the case passes 10 of 10. |
| rotated-append-file-ends-job | open with a test | By reading: a new process cannot have the second handle; the case stays. |
| running-wrapper-keeps-writer-stdout | fixed | Every descriptor of the pipe is redirected during the writer; that case. |
| seccomp-filter-kills-legal-programs | open with a test | AddressSanitizer still fails, and by reading its shadow covers the lower half's addresses; the other variants had no time. |
| second-port-outage-hangs-polling-ranks | fixed | Each return of a port counts, with a doubling timeout; the case fails on the old build and passes. |
| second-rename-of-working-directory-ends-job | fixed | Handles follow outside renames before the job's rename; the case also has the reused name and a third rename with a restore. |
| setgid directory (security) | fixed | moved-directory-gets-group-of-setgid-directory, both variants. |
| shared CREATE after MPI_Finalize | open with a test | late-shared-create-truncates-earlier-write; no attempt. |
| SIGTERM late without a handler | fixed | Case sigterm-waits-for-handler-that-never-existed (take-over, lost only worker, crashed rank). |
| slurm-agent-without-squeue-exits-after-killed-job | fixed | Its case fails on the build before the fix and passes with it. |
| slurm-agents-start-without-waiting-first-task | fixed | Its case fails on the build before the fix and passes with it. |
| slurm-on-finish-gets-first-jobs-variables | fixed | The tester's case passes, and fails on the earlier build. |
| slurm-on-finish-leaks-spare-request-variables | fixed | The tester's case passes, and fails on the earlier build. |
| slurm-one-node-job-cannot-be-taken-over | fixed | That case passes. |
| slurm-spare-request-drops-gpu-type | fixed | The tester's case passes, and fails on the earlier build. |
| slurm-superseded-script-cancels-successor | open with a test | No attempt: by reading, killing the shell would skip the cleanup of `trap '...; exit' TERM`, which works today. |
| slurm-take-over-exits-on-full-disk | fixed | The tester's case passes, and fails on the earlier build. |
| slurm-take-over-exits-on-outage-during-start | fixed | The tester's case passes, and fails on the earlier build. |
| slurm-take-over-loses-agents-in-outage | fixed | The tester's case passes, and fails on the earlier build. |
| static program opens /dev/stdin again | open with a test | static-program-rereads-dev-stdin; no attempt. |
| step that reads /dev/stdin | fixed | Case regions-restore-loses-stdin-position; an open gfortran unit that steps read still stops the job. |
| stop-signal-kills-bash-subshell | fixed | A regression of this round; the case failed before the fix and passed 10 of 10 after. |
| stop-signal-kills-inner-ksh-wrapper | fixed | A regression of this round; the case failed before the fix and passed 10 of 10 after. |
| take-over-gives-up-when-creation-fails | fixed | The tester's case passes, and fails on the earlier build. |
| tested glibc and Slurm versions | manual corrected | By reading: glibc 2.36, one case each with 2.34, 2.39 and 2.41, one test of glob with 2.28, and Slurm 22.05. |
| touch ends chmod a-w | fixed | touch-of-directory-ends-write-protection. |
| unlimit hides a background process | fixed | Case unlimit-hides-unstaged-background-process; static programs remain in that mode. |
| unprotected-directory-disables-stall-remedy | open with a test | No new attempt; journal/late-cut-design.md has the two rejected designs. |
| unrelated-memory-kill-forces-blocking-mode | fixed | Uses the count of the agent's cgroup (the host's only in the root cgroup); the case fails on the old build and passes. |
| unshared-job-keeps-all-stdout-in-memory | open with a test | Not attempted: a spare's complete log needs all earlier text. |
| unused-filtered-network-ends-job-after-crashes | no time | An attempt passed 6 of 9 runs but added an outage after the first crash under load, so it was withdrawn; the find needs importing. |
| unused-lost-port-ends-job-at-second-crash | fixed | Own find: an epoch follows the restart and ends the outage; the case failed before that commit and passes. A crash before that epoch remains in docs/known-issues.md. |
| unused-lost-port-ends-job-at-second-failure | fixed | A kill ends the outage after its restart; the case fails on the old build and passes. |
| verify --no-stage-relative-paths neither compares nor restores | fixed | On Linux 5.19 and later such files are restored and listed as temporary ones are (not compared); older kernels get a warning: verify-without-staging-overwrites-outside-file. |
| verify-interrupts-open-with-signal | open with a test | A regression of verify's interception of outside files, which stays because the old bug lost data. |
| working-directory-misses-user-rename | fixed | Handles record the published inode of one creation; the case passed 10 of 10, and its three guard cases pass. |
| write-through-scratch-link-ends-regions-job | open with a test | Not attempted. |
| write-to-moved-hard-link-ends-job | open with a test | The fix by redirection caused five silent regressions and was undone. |
