# Outcomes of the known bugs

The review of 4d09dfa5 listed remainders of the journal (J), bugs from the history (H), losses and wrong results that were called impossible (KL, KW),
intermittent tests (IT), weaker promises (W), contradictions (E, Z) and testers' leads. This table has the outcome of each, and of the lines of the
known issues and the testers' finds that were worked on with them. [weakened-tests.md](weakened-tests.md) has the weakened tests.

The outcomes are model-labelled. "By reading" means that nothing was run, so such a "no fix possible" is an argument and not a failed attempt.
"Open with a test" names an expected failure, which need not have had an attempt.

## Open cases

Each expected failure is listed once. "Attempt failed" includes a fix that left this remainder, and one that passed but was undone for its cost.

| Class | Outcome | Cases |
|---|---|---|
| Lost data | attempt failed (10) | early-released-lock-shows-old-result, equal-update-during-publication-is-lost, equal-update-of-new-locked-counter-is-lost, lock-directory-of-last-epoch-is-merged, network-rename-of-large-file-detaches-writer, network-rewrite-of-large-file-detaches-writer, nfs-fenced-rename-removes-closed-file, paused-publisher-detaches-writer-after-job, removed-status-file-abandons-saved-epoch, rename-without-replay-detaches-writer |
| Lost data | no fix possible (9) | continue-fences-unreachable-suspended-job, continue-reads-touched-input, equal-append-is-taken-for-failed-node, rollback-undoes-foreign-append-to-rewritten-file, sigterm-kills-busy-filter, slurm-container-job-writes-no-restart, slurm-take-over-omits-stdout-in-pipe, stalled-reader-loses-stderr-without-disk, verify-undoes-concurrent-rewrite |
| Lost data | no time (1) | edit-within-clock-tick-is-overwritten |
| Wrong result | attempt failed (20) | broadcast-variable-changes-first-sums, chgrp-from-foreign-group-is-not-published, consumed-link-appears-again, data-limit-discards-private-mapping-to-zeros, link-from-cache-misses-write, old-name-of-renamed-directory-is-partial, open-hard-link-reads-stale-content, power-loss-leaves-incomplete-version, reader-of-removed-third-link-misses-write, reads-escape-staging, regions-restore-rereads-cpp-stdin-buffer, restore-misses-edit-of-large-temporary-mpi-io-input, restored-process-id-argument-is-outdated, rollback-repeats-chdir-on-old-name, static-lower-limit-hides-background-process, static-mpi-misses-epoch-of-excluded-group, static-program-rereads-dev-stdin, unfound-hard-link-is-outdated-during-job, user-chmod-of-read-only-directory-is-missed, version-limit-publishes-marker-before-pointer |
| Wrong result | no fix possible (19) | continue-after-upgrade-ignores-exchanged-directory, continue-prefers-edit-to-later-launch-directory, continue-without-records-sees-removed-input, fenced-rank-writes-through-mapping, reduction-order-differs-from-mpiexec, regions-restore-rereads-python-stdin-buffer, regions-restore-resets-unregistered-state, rename-during-publication-splits-former-working-directory, repeated-initialization-sees-edited-private-file, repeated-wrapper-loop-repeats-stdout, restart-writer-log-depends-on-epochs, restore-enters-replacement-on-fuse, rollback-repeats-append-to-unprotected-file, seed-of-moved-job-runs-it-twice, shared-create-without-launcher-keeps-old-tail, signal-deduplication-depends-on-clocks, slurm-take-over-repeats-stdout-of-pipe, spare-repeats-agent-stdout, verify-accepts-result-with-timing-label |
| Wrong result | no time (17) | copy-in-read-only-directory-undoes-chmod, early-removal-above-space-limit-not-undone, failed-rename-onto-source-detaches-link, large-overwrite-is-published-after-marker, listing-beside-output-path-omits-files, reader-of-removed-input-link-misses-write, regions-copy-omits-files-of-random-directory, restore-changes-inline-process-id, restore-changes-status-time-of-output, restored-writer-of-removed-link-misses-open-name, rollback-misses-update-of-mpi-name, rollback-repeats-append-of-loader, rollback-rereads-edited-input, slurm-agents-merge-real-time-signals, small-clock-steps-extend-rank-lease, working-directory-misses-rename-on-fuse, write-to-link-misses-unprotected-file |
| Job ends | attempt failed (4) | fortran-plugin-constructor-ends-job, locked-counter-of-two-writers-ends-job, long-error-of-program-file-ends-job, write-to-moved-hard-link-ends-job |
| Job ends | no fix possible (5) | empty-fortran-array-rejected, first-of-two-seeds-down-refuses-job, ksh-exit-trap-makes-stop-signal-kill-wrapper, rotated-append-file-ends-job, slurm-superseded-script-cancels-successor |
| Job ends | no time (11) | append-to-removed-steering-file-ends-job, command-under-flock-ends-job, early-append-to-large-input-ends-regions-job, folded-append-path-ends-job, moved-launch-directory-ends-job, mpich-threaded-windows-exhaust-context-ids, purged-job-records-end-campaign, regions-initialization-refused-only-at-first-failure, seccomp-filter-kills-legal-programs, static-mpi-programs-disagree-on-window-epochs, write-through-scratch-link-ends-regions-job |
| Hang | attempt failed (1) | early-message-hangs-blocking-regions-job |
| Hang | no time (2) | forced-cut-saves-hang-of-one-component, hung-file-system-blocks-local-file-calls |
| No protection | no time (5) | jump-out-of-stat-with-threads-prevents-epochs, no-epoch-after-mpi-finalize, slow-publication-makes-epochs-grow, thousand-ranks-save-no-epoch, unprotected-directory-disables-stall-remedy |
| Other | attempt failed (3) | flock-on-fuse-excludes-no-process, rename-between-published-links-removes-name, verify-interrupts-open-with-signal |
| Other | no fix possible (1) | unshared-job-keeps-all-stdout-in-memory |
| Other | no time (8) | child-listing-keeps-parent-directory-lock, command-loop-hides-refusal-of-running-child, file-moved-out-of-setgid-directory-loses-group, long-path-fails-in-staged-directory, rename-of-temporary-tree-with-fifo-fails, restarted-log-ignores-default-acl, script-without-interpreter-line-misses-signal, slurm-on-finish-lost-with-claimant |

## Entries

| Outcome | Entries |
|---|---|
| fixed | 215 |
| no time | 92 |
| no fix possible | 45 |
| attempt failed | 38 |
| fixed earlier | 36 |
| listed as open | 31 |
| manual corrected | 24 |
| open with a test | 22 |
| documented limit | 17 |
| not real | 16 |

| Entry | Outcome | Evidence |
|---|---|---|
| J1 | fixed earlier | io-error-truncates-copy passes. |
| J2, agent keeps its own environment | fixed | Case early-spare-environment-changes-result; the log carries the environment, so it needs no shared file system (that variant by reading). |
| J3/H2 | no time | Needs a static UCX, and mpiexec has the same result; no case. |
| J4 | no fix possible | By reading: the wrong result is a stop now; a counter and a parameter make the same calls (bugs/resumed-rank-confuses-counter-and-parameter.md). |
| J5 | no fix possible | By argument: a log line and flushed records are the same calls (bugs/restart-writer-log-depends-on-epochs.md); the case stays. |
| J6 | no fix possible | After one read, touch and a copy of the same bytes leave equal states (run on ext4), and the manual defines both as a change; expected failure continue-reads-touched-input. |
| J7 | fixed | The st_ctime part was fixed earlier; the remainder (a file edited during verify) is verify-overwrites-edited-file-without-birth-time. |
| J8 | no fix possible | By reading: the kernel merges a pending SIGTERM and keeps only the first sender; not reproduced. |
| J9 | fixed earlier | Every seal checks the mount, and remount-in-last-epoch-hides-staged-file passes. |
| J10 | fixed | rollback-undoes-write-to-held-temporary-file and restore-detaches-other-writer-of-locked-file; a process that holds a lock throughout the restore still keeps the old inode. |
| J11 | fixed earlier | By reading and large-temporary-truncation-not-undone: up to an eighth of the free space; above that it remains, without a case. |
| J12 | fixed | simultaneous-edit-of-own-file-lost; an edit that gets that time after the seal remains. |
| J13 | fixed | In part: the agent's undo (restore-follows-new-symbolic-link); the ranks' part is restore-writes-through-new-symbolic-link. |
| J14 | fixed | Case inline-clone3-child-escapes-write-log; the part about over 192 libraries had no time. |
| J15 | fixed | In part: removed logs without O_APPEND (removed-positional-log-abandons-saved-epoch); edited rank logs were fixed earlier. Other removals and copies still abandon the epoch on purpose, and keep its whole files. |
| J16 | fixed | copy-of-oldest-release-is-not-recognized fails on the old build and passes, also with a build of 0.3.0. |
| J17 | fixed | Case orphan-of-stdout-reader-killed; an orphan with its own process group is still killed. |
| J18 | fixed | The loss outside respare: append-sibling-is-lost-outside-respare. The stop with --no-stage-relative-paths, and names with a prefix, were not examined. |
| J19 | fixed | verify-splits-replaced-hard-link; the socket was fixed earlier (verify-removes-user-socket). |
| J20 | no fix possible | By reading: NFS has no atomic append, and nothing fences a write in flight to one shared file. |
| J21 | no fix possible | By reading: the opposite order leaves the same files; expected failures continue-prefers-edit-to-later-launch-directory and continue-after-upgrade-ignores-exchanged-directory. |
| J22 | fixed | Variants raw-flock and raw-fcntl of rare-file-calls-differ; inline system calls are not covered. |
| J23 | attempt failed | static-mpi-misses-window-epoch now passes, by the sizes from MPI_Group_incl and MPI_Comm_group; other constructors remain (static-mpi-misses-epoch-of-excluded-group), and hooks for them were not built. |
| J24 | fixed | Case overlapping-file-view-end-position-lost; MPI forbids writes through an overlapping view. |
| J25 | fixed | For appends: append-of-mpi-child-to-mpich-name-repeated; other writes of an MPI child, or with regions, remain without a case. |
| J26 | fixed | rollback-returns-file-created-on-other-node. |
| J27 (appends of a child's loader) | no time | rollback-repeats-append-of-loader stays; nothing built. |
| J27 (moved directory) | fixed | rollback-skips-moved-temporary-directory; needs birth times. |
| J28 | fixed | mapped-append-is-missed-by-name passes, also on tmpfs; listing-beside-output-path-omits-files stays open. |
| J29 | fixed | Case rebuilt-plugin-reports-alias-as-origin. |
| J30 | no time | Needs another architecture; no case. |
| J31 | fixed | Case static-tool-watch-misses-unpublished-file; the kernel's inode numbers in a static tool had no time. |
| J32 | fixed | descriptor-of-moved-temporary-directory-is-lost. |
| J33 | no time | Not attempted, no test. By reading, it needs a link made within the clock offset before the epoch. |
| J34 | no time | By reading, change_staged_entry still has this race; it has no test. |
| J35, H36 | no time | Not attempted; restore-changes-status-time-of-output still is an expected failure. |
| J36/H41 | no fix possible | By reading: the real flag denies the agent the /proc files that a cut needs (bugs/undumpable-rank-refused.md); no case. |
| J37 | no fix possible | By reading, whoever owns .respare or may write the output directory can remove the job's files there anyway; nothing was run. |
| J38 | no time | By reading: open per integration.md; new line in known-issues.md, no case. |
| J39 | open with a test | By reading: regions-initialization-refused-only-at-first-failure; the rewritten input has a new line. |
| J40 | no time | By reading: its journal remainder has no later fix; new line in known-issues.md, no case. |
| J41 | attempt failed | A rollback discarded a user's edit, and was undone (bugs/locked-counter-of-two-writers-ends-job.md). |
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
| J52 | no time | Not attempted; command-under-flock-ends-job. |
| J53 | no time | folded-append-path-ends-job stays; nothing built. |
| J54 | attempt failed | fortran-plugin-constructor-ends-job now stops at once with the remedy instead of crashing; the binding is already running when it is found, so the job still ends. |
| J55 | fixed earlier | The job rolls back, and find-in-launch-directory-ends-job passes. |
| J56 | fixed earlier | The crash after the probe has the case slurm-crash-after-probe-refuses-start; the other refusals are deliberate (by reading). |
| J57 | no time | By reading: rank-ipc/src/finalization.rs does nothing without PMI_FD; new line in known-issues.md, no case. |
| J58 | no time | By reading: the hangs occur under mpiexec too, and the stacks were still not compared; new line in known-issues.md, no case. |
| J59 | no time | By reading: its journal remainder has no later fix; new line in known-issues.md, no case. |
| J60 | no time | By reading: its journal remainder has no later fix; new line in known-issues.md, no case. |
| J61 | no time | By reading: its journal remainders have no later fix; new line in known-issues.md, no case. |
| J62 | open with a test | By reading: unprotected-directory-disables-stall-remedy; the other two triggers have a new line. |
| J63 | no time | By reading: these are refusals with a named cause, and docs/kernel-state.md lists all but the removed working directory. |
| J64 | attempt failed | Automatic mode after a missed deadline passed early-message-hangs-blocking-regions-job, but overrides the user's mode, and a redirected stdout still hung; undone. A cut that only collects counts was not built. |
| J65 | fixed earlier | Case spare-request-lost-with-frozen-requester passes. |
| J66 | no time | By reading: descendants.rs list_candidates still limits the scan to the process group under a finite limit; both gaps have new lines, no case. |
| J67 | no time | By reading: no later fix; the reaped sender has a new line, and the lone voter only fences an idle spare that rejoins. |
| J68 | no time | By reading, the detached child with a cleared environment and the kill between two calls remain; no case. |
| J69 | fixed | Real-time signals are counted (slurm-real-time-signals-merge, slurm-agents-merge-real-time-signals); by reading, a signal between two steps is lost as under srun, and a stop's step depends on timing in any run; those two have no case. |
| J70 | no time | rename-of-temporary-tree-with-fifo-fails stays; nothing built. |
| H1 | no time | Not rerun; it has never been reproduced, so it has no case. |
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
| H32 | no fix possible | By reading: it needs the opt-in variable and an RDMA adapter, and mpiexec has the same result; no case. |
| H33 | attempt failed | algorithm-variable-changes-first-sums now passes, but the model does not extend to other selections (broadcast-variable-changes-first-sums); MVAPICH is not installed. |
| H34 | not real | By reading: the standard allows that order of MPI_Waitany. |
| H35 (result near a timing table) | fixed | For a result with another layout than the rows: unit test varying_result_below_a_timing_table_is_nondeterministic (not run on the old code, nor on real models' logs). |
| H37 | attempt failed | Rewriting the argument passed restored-process-id-argument-is-outdated, but changed an id that is used as a seed; undone. Full translation of ids was not built. |
| H38 | no time | By reading: generated_file.rs still restores the offset; new line in known-issues.md, no case. |
| H39 | no fix possible | By reading, one slow broadcast equals two signals (journal/bugs/signal-deduplication-depends-on-clocks.md). |
| H40 | fixed | A restore queues a wrapper's UDP and Unix datagrams again, and warns of other queues or a changed source; ancillary data and empty datagrams behind the first are not kept (restore-discards-wrapper-datagram, restore-keeps-wrapper-datagram-queues). |
| H42 | no time | By reading: a bug of the library; new line in known-issues.md, no case. |
| H43 | open with a test | By reading: hung-file-system-blocks-local-file-calls. |
| H44 | no time | Not attempted: it needs a second clock in each send and a new field in the control block; small-clock-steps-extend-rank-lease is a expected failure. |
| H45 | no fix possible | By reading: without a shared file or a delivered notice the agent has no evidence of the outcome. |
| H46 | no time | Not attempted: by reading, an agent would have to outlive the launcher's steps; slurm-on-finish-lost-with-claimant stays an expected failure. |
| H47 | fixed earlier | By reading: observe_rank ignores stopped ranks while was_paused, and start_generation replaces those processes. |
| H48 | no time | By reading: no later fix; the drain has a new line, and the node that counted as stopped was not examined. |
| H49 | no time | By reading: no later fix; guarantees.md names the killed cleanup process, and known-issues.md both leaks. |
| H50 | no fix possible | By reading: Slurm's SIGTERM can reach a task before respare has started in it. |
| KL1 | attempt failed | An early claim showed a ready directory before its data; a last-epoch rollback passed the case but by reading risks restarts at a time limit (bugs/lock-directory-of-last-epoch-is-merged.md). |
| KL2a (rollback undoes another process's write) | no fix possible | By reading, as before; now shown by rollback-undoes-foreign-append-to-rewritten-file. The variants with a lock, a mapping or a held file have no case of their own. |
| KL3 | no fix possible | By reading: a file does not record its writers, and both versions are kept; new case verify-undoes-concurrent-rewrite. |
| KL4 | attempt failed | Giving the name back duplicated a line, and keeping the old inode still fails paused-publisher-detaches-writer-after-job; both were built and run (see its journal file). |
| KL5 | attempt failed | Fixed while the holder keeps the file open and the fenced agent lives (nfs-fenced-rename-removes-foreign-open-file passes); that fix fails nfs-fenced-rename-removes-closed-file. The removal of an unwritable empty directory was not attempted and has no case. |
| KL6 | fixed | Under Slurm (slurm-continue-fences-suspended-job); without squeue nothing tells it from a crash, and known-issues.md says so. |
| KL8c | attempt failed | Deferring every awaited lock starved other holders (3 of 3 timeouts of 8 s against 3 to 15 ms); bugs/early-released-lock-shows-old-result.md. Lapsed locks of a dead node have no case of their own. |
| KW1a | no time | Needs another architecture; no case. |
| KW3a | no fix possible | By reading: a monitor and a finite loop make the same calls up to the cut; repeated-wrapper-loop-repeats-stdout stays. |
| KW6 | attempt failed | An early epoch request was built, and version-limit-publishes-marker-before-pointer still failed, since its loop offers no cut; a program with cuts was not run. |
| KW8b | no fix possible | By reading bugs/shared-create-without-launcher-keeps-old-tail.md: a rank cannot tell its peers' bytes from the last run's. |
| KW9b | no fix possible | By reading, the remedy for silent members is in; with all known members gone the seed's evidence equals a killed job's (journal/bugs/restarted-voters-run-job-twice.md; seed-of-moved-job-runs-it-twice). |
| KW10 | attempt failed | Fixed for a rewrite in place with content (consumed-rewrite-appears-again passes); for a link on NFS, the st_ctime proof was built and lost a file after chmod -R (consumed-link-appears-again). |
| KW14a | no fix possible | By reading: a renewed credential and a parameter have the same calls; repeated-initialization-sees-edited-private-file stays. |
| IT1 | fixed earlier | By reading: traced, and fixed by 0dd2bd55. It passed in a full run of the tests under load. |
| IT2 | not real | By reading: its pinned seed had lost its scenario, and the test was corrected. It passed in a full run of the tests under load. |
| IT3 | open with a test | By reading: thousand-ranks-save-no-epoch is not traced, and FAILED in a full run of the tests under load with a symptom that is not listed. |
| IT4 | open with a test | Traced to slow-publication-makes-epochs-grow on a busy disk. |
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
| W8 | no time | Not attempted, since it needs a copy of every input; expected failure rollback-rereads-edited-input. |
| W9 | no fix possible | By reading: the option exempts these files from rollbacks; shown by rollback-repeats-append-to-unprotected-file. |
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
| Z17 | attempt failed | Updating the old inode in each epoch was built, and a resumed publisher then duplicated a line in the link (unfound-hard-link-is-outdated-during-job). |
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
| Z29 | no time | Reproduced with images and regions: early-removal-above-space-limit-not-undone; nothing built. |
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
| --spares-on-demand after an upgrade | no time | Remainder of mpi-launcher-runs-upgraded-respare; listed in known-issues.md, no case. |
| -wdir of --mpi-launcher | fixed | Case mpi-launcher-working-directory-ignored, with Open MPI and MPICH. |
| a copy of a temporary directory omits the lost files (mktemp) | no time | regions-copy-omits-files-of-random-directory stays; nothing built. |
| a copy of a temporary directory omits the lost files (over 4,096) | fixed | Unit test each_directory_keeps_a_path_beyond_the_limit (not run on the old code); a selection by another pattern remains. |
| A hard link that the job makes is a copy (silent results) | fixed | In part: reader-of-removed-link-misses-write passes; reader-of-removed-input-link-misses-write is a expected failure. The variants with another host have no case. |
| a mapping's missed edit goes unnoticed | fixed | other-host-hides-missed-edit-of-mapping, with PID namespaces as hosts; not run on NFS. |
| A write to a file that the job has hard-linked ends the job | open with a test | Plain writes among staged names now work (write-to-own-hard-link-ends-job); the forms in docs/output.md still stop (14 of 24 random programs, none silently wrong). |
| abort-loses-redirected-fortran-stdout | fixed | getenv gives GFORTRAN_UNBUFFERED_PRECONNECTED=y to a process with a shared MPI of the MPICH family; the case passed 10 of 10. |
| access-time-purge-ends-campaign | fixed | The job refreshes its records' access and change times each hour; that case passes. |
| address-limit-aborts-epochs-silently | fixed | A shortage of addresses at a cut selects blocking mode for the next epoch; the case fails on the earlier build and passes 11 of 11. |
| After a kill, the rest of the last saved epoch stays unpublished | attempt failed | Publishing the removed file was built, and undid a user's cold start (removed-status-file-abandons-saved-epoch); the variant with a moved or copied launch directory was not attempted. |
| append-to-removed-steering-file-ends-job | no time | Not attempted; that case. |
| bound-ranks-lack-open-mpi-locality | fixed | PMIx gives all nodes and generations the bootstrap node's locality strings; the case covers Open MPI 4 and 5 and a restore on an unbound spare. |
| brief-error-in-launcher-fails-complete-job | fixed | That case passes. |
| brief-error-of-library-ends-job | fixed | After an exit with 127 the supervisor tests the job's code files for an outage; the case failed before. |
| brief-error-of-program-file-ends-job | fixed | The error of exec keeps its number, so the job waits; the case failed before. The variant with SIGBUS was not run. |
| brief-outage-ends-appended-stdout | fixed | A failed seek repeats the attempt before its write; the case failed before and passed 10 of 10. |
| brief-stale-error-loses-write | fixed | That case passes. |
| checkpoint reads holes | no time | Not attempted, no test. By reading, a fix needs hole extents in the record: 1 TiB has 16 million extents. |
| chgrp from a foreign group not published | open with a test | Not attempted; chgrp-from-foreign-group-is-not-published. |
| chgrp-from-foreign-group-is-not-published | attempt failed | The fix gave files to the default group after a preserving chown, and was undone; see its journal. |
| child lists a locked directory | no time | Not attempted; child-listing-keeps-parent-directory-lock. |
| chmod of an open file lost after the user's | fixed | chmod-of-open-file-lost-after-user-chmod. |
| chmod of another user's file succeeds | fixed | chmod-of-foreign-file-succeeds. |
| chmod-after-replaced-hard-link-ends-job | fixed | That case passes; by reading, a change of the time still stops. |
| closed-connection-rolls-back-long-step | fixed | The case passed 6 of 6 runs. |
| closed-reader-of-link-ends-job | fixed | The check of open readers is undone; that case passes. |
| command-loop-hides-refusal-of-running-child | no time | A kept regression of the wait for a loop's commands; that case. |
| concurrent-user-operations-stall-cut | fixed | By reading: Reduce_local keeps the lock; the case fails without the fix, and has not run with it (the build timed out). |
| continue-fences-unreachable-suspended-job | no fix possible | By reading, such a job gives the same evidence as a killed one; the new case is an expected failure. |
| continue-without-records-sees-removed-input | no fix possible | By reading: the copy equals the output of a job that has removed nothing; expected failure. |
| copy-in-read-only-directory-undoes-chmod | no time | Not attempted; expected failure. |
| damaged-worker-handshake-ends-job | fixed | Same fix; the case fails on the old build and passes. ask_members and carry_messages are unchanged (no case). |
| dead-peer seed 3922 | fixed | Product bug; journal/bugs/lost-worker-ends-job-during-other-repair.md |
| descriptor of a changed outside file above 1 MiB | not real | Six variants gave the current content or a named stop, never the first version (bugs/reopened-outside-input-keeps-first-version.md); the sentence is removed. |
| detached-python-stdout-fails-mpi-init | fixed | By reading: the statement catches exceptions; the case fails without the fix, and has not run with it (the build timed out). |
| directory with thousands of entries | fixed | large-directory-hides-time-of-outside-entry; the listing limit is removed, cost not measured. |
| dropped-connections-disable-hang-detection | fixed | Every allgather error is reported as Interrupted by watch_exchange; the case fails on the old build and passes. |
| early-append-to-large-input-ends-regions-job | no time | Not attempted; that case. |
| edit-of-mapped-input-ends-job | fixed | The job rolls back; the case passed 10 of 10. |
| empty-fortran-array-rejected | no fix possible | By reading: gfortran's descriptors are equal; the case stays. |
| equal-update-during-publication-is-lost | attempt failed | It needs the lock deferral that starved other holders; expected failure. |
| equal-update-of-new-locked-counter-is-lost | attempt failed | A rollback passed this case but ended jobs that fill a cache (shared-cache-under-lock-ends-job), and was undone; expected failure. |
| exit-in-restart-writer-hangs-wrapper | fixed | The tree manager exits when the program ends during a cut; that case. |
| failed-exec-skips-tool | fixed | That case passes. |
| failed-msync-loses-mapped-write | fixed | That case passes, also for a write-back at munmap. |
| failed-rename-onto-link-breaks-rollback | fixed | That case passes; by reading, RENAME_EXCHANGE of such a pair remains. |
| failed-rename-onto-source-detaches-link | no time | Not attempted; that case. |
| failed-seek-overwrites-output | fixed | That case passes, also for posix_fallocate. |
| fenced-rank-creates-file-in-shared-var-tmp | fixed | A recovery fences every shared temporary directory; the case failed before and passed 10 of 10. |
| fenced-rank-writes-shared-temporary-file | fixed | The tester's case; a generation marker in the undo log stops the old node, with no wait for the lease. |
| fenced-rank-writes-through-mapping | no fix possible | By reading, only the file server could refuse a returning host's store, begun call or cached pages; the new case shows the store, and the other two have none. |
| file-moved-out-of-setgid-directory-loses-group | no time | Not attempted; that case. |
| find: abort-loses-python-stdout | fixed | Its case. |
| find: acknowledgement-tag-exceeds-intel-limit | fixed | Its case. |
| find: continue-without-hidden-directory-starts-cold | fixed | Status 2 at the ambiguous input; inputs that earlier jobs removed still reappear, without a test. |
| find: cut-lets-nested-handler-overwrite-signal-stack | fixed | Its case. |
| find: exit-in-restart-writer-hangs-wrapper | fixed | That case passes. |
| find: jump-out-of-stat-prevents-epochs | fixed | Only for programs without threads; jump-out-of-stat-with-threads-prevents-epochs is an expected failure. |
| find: log-compressed-before-own-rotation-ends-job | fixed | The seal now rolls the job back; the case passes, and so did a truncation and a removal, once each. |
| find: output-directory-drops-file-named-stdout | fixed | The job stops with status 2 at that call. |
| find: process-cpu-clock-breaks-after-restore | fixed | Its case. |
| find: progress-thread-calls-user-operation | fixed | Its case; an operation that calls MPI there can still end the job. |
| find: python-idup-gets-invalid-communicator | fixed | Its case. |
| find: python-window-fails-between-local-workers | fixed | That case passes. |
| find: removed-directories-stall-checkpoint | fixed | A regression of the rename fix; all searches of a seal share one timeout of 2 s. |
| find: restarted-log-loses-acl | fixed | A regression of the restarted logs; the case passes. A removed log gets at most the mode of a new file, which no case checks. |
| find: slurm-continue-fences-job-within-kill-wait | fixed | A job waits up to KillWait for the agents of a COMPLETING predecessor. |
| find: slurm-singleton-job-misses-restart-of-ending-job | fixed | The same wait. |
| find: stale-lock-removal-hangs-rename | fixed | The job now rolls back, and the case passes. |
| find: timeout-handler-runs-on-other-thread | fixed | A regression of the fix above; signals are deferred only without threads. |
| find: unawaited-sends-grow-image | fixed | Its case; sends that are incomplete at their start still take an entry. |
| find: user-operation-deadlocks-with-python-thread | fixed | Its case; only queries can borrow the lock. |
| find: verify-refuses-file-named-stdout | fixed | The logs of a captured run are kept apart until it ends. |
| find: wrapper-address-limit-prevents-epochs | fixed | The case fails on the old build and passes. |
| first-of-two-seeds-down-refuses-job | no fix possible | Still fails; its journal has the three-run argument (by reading). |
| five regressions of the hard-link redirection | fixed | The redirection is undone; the five cases pass 3 of 3. |
| flock-on-fuse-excludes-no-process | attempt failed | Taking the lock from the request passed the case, but kept a lock that dup2 had ended and lost it at a restore; undone (see its journal). |
| forced cuts miss the ends of commands | fixed | For commands of up to 5 s (bugs/command-loop-with-inherited-child-prevents-cuts.md). |
| forced-cut-saves-hang-of-one-component | open with a test | No new attempt; it needs a second saved epoch (its journal file). |
| freopen of stdin | fixed | It keeps the position (regions-freopen-rewinds-stdin). |
| full-disk-skips-on-finish | fixed | That case passes; after the loss of the batch host, a full disk still skips the command. |
| git clone from a temporary directory | fixed | git-clone-across-temporary-directory-fails, both directions; only the linking process sees equal inode numbers. |
| host values and inline process ids after a restore | no time | New case restore-changes-inline-process-id; the host name, the time stamp counter and a partly read /proc file were not run. |
| huge page on the preloaded library's tables | fixed | bugs/memory-kill-behind-wrapper-counts-as-crash.md. |
| hung-file-system-blocks-local-file-calls | open with a test | Not attempted. |
| idle-connection-timeout-prevents-epochs | fixed | Keepalive on the tree's and the data plane's connections; the case fails on the old build and passes. |
| inline writes after 192 libraries | not real | inline-append-of-late-library-is-undone passes on the build before this work; line removed. |
| installed-respare-exceeds-file-size-limit | fixed | A regression of the copy in RAM; that case passes. |
| ioctl and fgetxattr on a staged directory | fixed | rare-file-calls-differ; only ioctl queries are redirected, not Lustre's or setting ones. |
| joined node's TMPDIR | no time | By reading it needs a translation of paths; no case. |
| jump-out-of-stat-with-threads-prevents-epochs | no time | Nothing more was built; an earlier attempt moved the signal to another thread (bugs/timeout-handler-runs-on-other-thread.md). |
| ksh-exit-trap-makes-stop-signal-kill-wrapper | no fix possible | By reading its journal: only ksh's private memory tells the traps apart. |
| lead: --failure-timeout 20m | fixed | Case long-failure-timeout-delays-start. |
| lead: --join does not check the owner | fixed earlier | Cases join-adopts-environment-of-other-user and job-uses-other-users-job-directory. |
| lead: --on-finish inherits a raised ulimit -n | fixed | Case on-finish-inherits-raised-descriptor-limit. |
| lead: --take-over beside a job of 64bc346 | no time | Not run; by reading it retries for --unrecoverable-timeout and then exits with the cause. |
| lead: aio_write on a full disk | fixed earlier | A temporary aio_write variant of full-disk-truncates-copy rolled back and wrote the whole file without a crash, once each on the build before this work and on mine. |
| lead: backoff of decide_spare_request | fixed | Case spare-request-backoff-outlasts-wait. |
| lead: batch host crash just after a take-over | fixed earlier | By reading; case slurm-take-over-leaves-first-job-to-be-requeued. |
| lead: CALL_COUNT after fork | fixed | Variant fork-during-call of rare-file-calls-differ. |
| lead: check_short_write | fixed earlier | By reading: complete_write replaces it (bugs/short-write-on-full-xfs-truncates-output.md). |
| lead: discard_stdout | fixed | Reproduced for a wrapper without an image (restart-writer-discards-wrapper-stdout); a static program's wrapper remains, by reading, without a test. |
| lead: early redundancy_restored | no time | Not reproduced. |
| lead: edited script runs its new text | not real | Reproduced with two take-overs and bash, which reads its script command by command; plain bash prints the new text too, and dash kept the first. The take-over's notice "keep the first version" is misleading there. |
| lead: exportfs -ua | fixed | unexported-file-system-hides-staged-file, with EACCES from FUSE; not run on NFS. |
| lead: fenced agent or other run publishes into live job | fixed | A late publication's conflict let the live job succeed without its file; it now fails with it (silent-job-misses-write-conflict). Unconfirmed epochs were fixed earlier (neighbor-run-publishes-epoch-of-live-job); an interrupted agent applies only committed plans, by reading. |
| lead: FESOM2's 822 bytes | not real | They are uninitialized memory of the model (take-over.md). |
| lead: finish_hang_round without check_restore | fixed | Reproduced by the new case hang-rollback-ignores-changed-input, which now passes. |
| lead: getrandom under glibc 2.41 | fixed earlier | By reading: case restored-children-share-random-bytes covers the equal bytes; the droppable page's effect on a blocking epoch was not tested. |
| lead: hang after a failed bind | no time | Not reproduced; by reading, the wait in MPI_Init is bounded by 450 failure timeouts, and a second SIGTERM ends it. |
| lead: hard-linked symbolic links in scratch directories | fixed | restore-splits-hard-linked-symbolic-link. |
| lead: is_listed | no time | By reading: each absent name still relists a changed NFS directory outside a snapshot; not measured. |
| lead: libraries loaded after the first epoch | fixed | Case library-loaded-after-first-epoch-is-not-held; open without a case: over 16 MiB, other users' libraries, and a wrapper's late program. |
| lead: link_file on NFS | fixed earlier | By reading: a seal finds each descriptor's name by inode, so the file counts as open (bugs/nfs-rename-loses-writes-of-other-host.md); not run above 16 KiB. |
| lead: long paths | open with a test | Not attempted; long-path-fails-in-staged-directory. |
| lead: nftw | fixed | Variant linked-directory of rare-file-calls-differ. |
| lead: only the outermost script is signaled | fixed | Case inner-wrapper-misses-trapped-signal; inner ksh, csh, zsh, subshells and SIGINT still miss it. |
| lead: owner of .respare-undo-JOB/links | fixed | By reading: the owner check existed but accepted an absent directory, and now fails closed; no test for that race (journal/bugs/append-log-directory-owner-race.md). |
| lead: PrivateData | fixed | Case slurm-private-node-data-refuses-start. |
| lead: provide (mpi_inputs.rs) | fixed | restore-recreates-removed-mpi-init-directory. |
| lead: reconnected inherited socket | fixed earlier | By reading: MPI's descriptors get FD_CLOEXEC, case background-command-inherits-mpi-descriptors. |
| lead: regions refuse stdout in TMPDIR | no time | Not reproduced. |
| lead: reply_with_copy | not real | No lost job: 4 ranks on a node recovered in 3.5 s with 150 open files each and 17 s with 600, at load 100, one run each; the scan per copy remains. |
| lead: report_stdout ignores ENOSPC | fixed earlier | By reading: it warns and sets has_stdout_failed. |
| lead: restore after recreated working directory | fixed | Reproduced; case recreated-working-directory-fails-restore. |
| lead: rollback repeats chdir on old name | attempt failed | Redirecting repeated calls overwrote archived files, and was undone (bugs/rollback-repeats-chdir-on-old-name.md). |
| lead: run_incarnations drops a signal | fixed | Case rejoining-agent-drops-signal. |
| lead: scancel to different jobs becomes one signal | no fix possible | By reading: it is the 60 s window of H39, and equals one scancel of all jobs with late copies. |
| lead: shrunk shared mapping | fixed | Case restore-loses-unmapped-pages; SIGBUS remains above 16 MiB of unmapped data. |
| lead: Slurm 24.11 variables | no time | Not reproduced; only Slurm 22.05 was run. |
| lead: stale symbolic link after rsync -a | no time | Not reproduced. By reading, rsync lists the link and the progress marker at different times, so the copy is no state of the job. The renamed scratch directory was not examined. |
| lead: stat at the descriptor limit | fixed | Variant descriptor-limit of rare-file-calls-differ. |
| lead: status counts drained nodes | fixed | Case status-counts-drained-node-as-failure. |
| lead: two NFS hosts write one page | not real | Plain mpiexec loses such records too; with serialized opens, three jobs lost none. |
| lead: unlinkat flags | fixed | Variant invalid-flags of rare-file-calls-differ, also linkat. |
| lead: verify --trust-labels with a sorted table | no time | Not reproduced. |
| lead: worker 0's journals | no time | By reading: up to 65,536 events per worker, about 2 GB at 128 workers by estimate; a job-wide limit would trade that for wrong order. |
| library-error-of-one-spare-ends-job | fixed earlier | The per-node bound of d56e2830 covers libraries; the case passes 11 of 11. |
| link from TMPDIR followed by a write | open with a test | A write to the temporary name now reaches the staged one (images); a write to the staged name still stops, as in write-to-moved-hard-link-ends-job. |
| link-from-cache-misses-write | attempt failed | Following the cache's file emptied links after a rollback, and was undone (bugs/link-from-cache-misses-write.md). |
| link-from-unprotected-directory-misses-write | fixed | The staged link follows the file, also across a restore, unless it is open or has its own change. |
| link-in-other-ranks-temporary-directory-ends-restore | fixed | That case passes. |
| link-of-absent-temporary-file-gives-eexist | fixed | Found by a random test of links; that case passes. |
| listeners, handshake flood and swap | no time | By reading, all three stand: MPI's peers have no credentials, a displaced handshake is retried, and locking needs RLIMIT_MEMLOCK; no attempt and no case. |
| listing-beside-output-path-omits-files | no time | Nothing built: by reading, a view of the name's directory breaks programs that list the path itself. |
| local-take-over-drops-delayed-stdout | fixed | On one host the first command repeats its write for up to 30 minutes; the case failed before and passed 10 of 10. |
| log moved between checkpoint and publication | fixed | For a rename (log-moved-before-publication-ends-job); removal and gzip are open with a test (log-compressed-before-publication-ends-job). |
| log-compressed-before-publication-ends-job | fixed | The case passes, also for an emptied log; a log that is open, or extended without O_APPEND, still ends the job. |
| long-error-of-program-file-ends-job | attempt failed | An unbounded wait ended jobs with two faulty spares; the case is an expected failure. |
| long-step: handovers cancelled | fixed | Heartbeat gap of 498 ms at a 500 ms suspicion timeout; journal/bugs/postponed-heartbeat-cancels-handover.md |
| long-step: job does not end | not real | Defect of the model, corrected with the check unchanged; same journal file |
| missed chmod u+w | attempt failed | Publishing the strict mode let the write succeed, but the final mode was wrong, and by reading it breaks a repeated initialization; undone (bugs/user-chmod-of-read-only-directory-is-missed.md). |
| moved temporary directory without birth times | fixed | rollback-skips-moved-directory-without-birth-time passes; by reading, FUSE without birth times remains, without a case. |
| moved-launch-directory-ends-job | open with a test | Not attempted. |
| mpi-io-open-rereads-temporary-input | fixed | A rank hashes at most 64 MiB of whole temporary inputs, and samples later ones as before. |
| mpi-launcher-runs-upgraded-respare | fixed | That case passes, and so did one run each with Open MPI and srun. |
| mpich-threaded-windows-exhaust-context-ids | open with a test | No time. |
| new files miss a default ACL or the launch directory's group | fixed | new-file-misses-inherited-attributes. |
| new: image overwrites an edited temporary input that a rank only reads | fixed | rollback-undoes-write-to-held-temporary-file. |
| new: touch of another user's file ends the job | fixed | touch-of-foreign-file-ends-job. |
| nfs-reinstalled-respare-kills-agents | fixed | That case passes. |
| nfs-two-agents-take-over-event-lock | fixed | An exclusive link elects the one waiter that replaces an expired lock; the case passes (journal/bugs/nfs-two-agents-take-over-event-lock.md). |
| no-epoch-after-mpi-finalize | open with a test | No attempt. |
| old name of a renamed directory | attempt failed | One rename of the old directory was built, and deleted a user's new file (old-name-of-renamed-directory-is-partial). |
| one-node Slurm job under sg | fixed | Case slurm-job-under-sg-writes-no-restart; the container half of that line stays open, and scancel --signal under sg still warns. |
| open-hard-link-reads-stale-content | attempt failed | Its fix stopped a correct program and was undone (bugs/open-hard-link-reads-stale-content.md); expected failure again. |
| operator leads 1 to 4, core leads | no time | Not reproduced; by reading, the launcher's address now keeps its errno. |
| outage-of-installation-kills-agents | fixed | That case passes. |
| outside holder of a renamed and changed file | fixed | renamed-and-changed-file-detaches-writer, local file system only; truncation is open with a test (truncated-and-renamed-file-detaches-writer), and NFS limits remain. |
| outside writer: rename in an epoch with very many versions | attempt failed | Fixed for an unchanged file (appender_follows_a_rename_in_an_epoch_without_a_replay); that fix fails for a changed one (rename-without-replay-detaches-writer). |
| outside writer: rename of over 16 or 256 MiB on a network file system | attempt failed | Without the limits, network-rename-of-large-file-detaches-writer passes; that was undone for its estimated cost, since one node reads all renamed restarts. |
| outside writer: rewrite of over 1 MiB on a network file system | attempt failed | Without the limit, network-rewrite-of-large-file-detaches-writer passes; that was undone for its cost, since one node writes all restarts again (512 MiB instead of 256 MiB measured). |
| outside writer: same bytes as a failed node | no fix possible | Both histories leave the same bytes and markers (equal-append-is-taken-for-failed-node and its journal file). |
| outside writer: same length within a clock tick | no time | Not attempted; edit-within-clock-tick-is-overwritten shows it. |
| owner of .respare blocks other users | no time | Not examined, and no case. |
| partial hard links after loss of the publisher | fixed | For an interrupted or killed job (stopped-job-leaves-hard-link-outdated); during the job it is open with a test (unfound-hard-link-is-outdated-during-job). |
| parts of a shared anonymous mapping | fixed | Case restore-loses-unmapped-pages. |
| pending-wrapper-kill-hides-node-sigterm | fixed | A second signal probe outside the process group shows the merged SIGTERM; the case failed before and passed 10 of 10. |
| planted_bugs runaway | fixed | A single voter repeated an ignored fence within one poll; journal/bugs/planted-bug-exhausts-memory.md |
| power loss during a publication | attempt failed | Syncing every version passes power-loss-leaves-incomplete-version (8.2 s instead of 7.2 s for 3,000 versions); that was undone for its estimated cost on slow disks. |
| preserving-chown-exposes-foreign-group-file | fixed | A regression of that attempt; its case passes since the undo. |
| private mapping of a removed file | attempt failed | large-private-mapping-discards-to-zeros now passes, as the limit follows the free memory; above it or under ulimit -d the bug stays (data-limit-discards-private-mapping-to-zeros). |
| probe-error-of-second-file-system-ends-job | fixed | That case passes. |
| program-error-of-two-spares-ends-job | fixed | A regression: a node retries errors of its code files for at most 15 failure timeouts; see the case. |
| purged-job-records-end-campaign | no time | A purge by modification time alone remains, since the claim's time has a meaning; the expected failure stays. |
| python-window-fails-between-local-workers | fixed | With images, osc/ucx replaces osc/pt2pt; that case. Regions and an Open MPI without UCX stay in docs/known-issues.md, by reading and without a case. |
| reader-of-removed-input-link-misses-write | no time | The remainder of reader-of-removed-link-misses-write; that case. |
| reader-of-removed-third-link-ends-job | fixed | A reader's copy goes only to a sole remaining name; that case passes. |
| reader-of-removed-third-link-misses-write | attempt failed | The earlier fix ended a correct job with three names and was narrowed; expected failure. |
| reads-escape-staging | attempt failed | The earlier attempt for executable stacks is in bugs/reads-escape-staging.md; no new one. |
| recovery waits for a copy of open outputs | listed as open | Ran one job with a killed rank: generation 1 had a new full copy of an open 201 MiB file; by reading, plan's estimate_job omits it. output.md, performance.md, operations.md and known-issues.md say so. |
| recreated-unprotected-file-overwrites-links | fixed | A source's id includes its file handle, and a file with neither that nor a birth time is no source; that case passes. |
| reduction-order-differs-from-mpiexec | no fix possible | By reading: the argument in its journal file holds; the case stays. |
| regions-cpp-readsome-returns-one-byte | fixed | The one-byte reads that caused it are undone; the case is a guard. |
| regions-initialization-refused-only-at-first-failure | open with a test | No new attempt. |
| regions-restore-rereads-buffered-dev-stdin | fixed | The case passes; C++ and Python buffers stay open with regions-restore-rereads-cpp-stdin-buffer. |
| regions-restore-rereads-cpp-stdin-buffer | attempt failed | One-byte reads made readsome give a wrong result without any fault, and were undone; the case is an expected failure again. |
| regions-restore-rereads-piped-fortran-stdin | fixed | The refusal is back; that case passed once. |
| regions-restore-rereads-python-stdin-buffer | no fix possible | By reading: Python's refill is the same call as os.read, so the C++ remedy does not apply; the new case is an expected failure. |
| regions-rollback-updates-link-from-cache | fixed | A regression of that attempt; the case passes since the undo. |
| rejected-mpi-connections-fence-healthy-nodes | fixed | TCP in the port probe, and the second crash waits 2 T; the case (MPICH) fails on the old build and passes. |
| rejected-worker-link-ends-job | fixed | Refused connections are retried, so the link probes fence one end; the case fails on the old build and passes. |
| rejoined-agent-keeps-foreign-umask | fixed | A regression of this round; the case failed before the fix and passed 10 of 10 after. |
| removed log after a kill | fixed | removed-positional-log-abandons-saved-epoch; a log held over the previous cut and closed in the last epoch stays excluded, since it may be a restart. |
| rename of a directory between a checkpoint and its publication | fixed | rename-during-publication-splits-working-directory (4 variants), for a directory that the program holds, and in the last epoch. |
| rename of a directory: descriptor and unpublished changes | fixed | Descriptors follow, and unsealed changes roll back (held-directory-misses-user-rename); still by name with --output-directory, on FUSE, or if a 2 s search misses. |
| rename-between-copied-links-removes-name | fixed | For unpublished names; the rest is rename-between-published-links-removes-name. |
| rename-between-published-links-removes-name | attempt failed | The earlier attempt was undone (bugs/rename-between-copied-links-removes-name.md); no new one, expected failure. |
| rename-during-publication-splits-former-working-directory | no fix possible | By reading: following a directory that the program has left would lose the files of a consumer that takes it; expected failure and its journal. |
| renamed-file-loses-foreign-group | fixed | The published inode is kept; the case passed 10 of 10, and file-moved-out-of-setgid-directory-loses-group is its open remainder. |
| reopened-file-keeps-flock-on-fuse | fixed | A regression of an attempt that is undone; the case passes. |
| repeated-chdir-strands-program-in-archive | fixed | A regression of an attempt that is undone; the case passes. |
| replaced MPI-IO input in a temporary directory | fixed | The restore fails and names it, by 64 sampled blocks: replaced-temporary-mpi-io-input-goes-unnoticed. |
| replacement-ignores-launcher-variable | fixed | A regression of this round; the case failed before the fix and passed 10 of 10 after. |
| reset-connection-hangs-polling-regions-job | fixed | Failed polls are no progress, and a reset starts the suspicion; the case fails on the old build and passes. |
| restarted-log-ignores-default-acl | no time | Not attempted; that case. |
| restore enters a replaced working directory | fixed | held-directory-misses-user-rename (images) and regions-restore-enters-replacement-of-working-directory; FUSE and --output-directory remain, and another host or overlayfs was not run. |
| restore-enters-replacement-on-fuse | no fix possible | By reading: FUSE has no persistent directory id, so a stop would end untouched jobs; expected failure. With --output-directory, a replaced input directory was followed correctly when run. |
| restore-exceeds-wrapper-address-limit | fixed | A restore starts under the rank's RLIMIT_AS; the case fails on the earlier build and passes 11 of 11. |
| restore-misses-edit-of-temporary-mpi-io-input | attempt failed | That case now passes, as files up to 16 MiB are hashed whole; larger ones remain (restore-misses-edit-of-large-temporary-mpi-io-input). |
| restore-writes-through-new-symbolic-link | fixed | The restore now fails with the link's name before any write; that case passes. |
| restored-descriptor-misses-temporary-edits | fixed | Regression of a fix; the case passes 10 of 10. |
| restored-writer-of-removed-link-misses-open-name | no time | Reproduced by that expected failure; nothing built. |
| rewritten-cache-empties-its-link | fixed | A regression of that attempt; the case passes since the undo. |
| rollback-misses-update-of-mpi-name | no time | Remainder of rollback-misses-rewrite-of-mpi-name; expected failure, nothing built. |
| rotated-append-file-ends-job | no fix possible | By reading its journal file: a new process cannot have the second handle. |
| running-wrapper-keeps-writer-stdout | fixed | Every descriptor of the pipe is redirected during the writer; that case. |
| seccomp-filter-kills-legal-programs | open with a test | AddressSanitizer still fails, and by reading its shadow covers the lower half's addresses; the other variants had no time. |
| second file server's clock | fixed | lagging-server-clock-replaces-user-link fails on the old build and passes, for both signs of the offset. |
| second-port-outage-hangs-polling-ranks | fixed | Each return of a port counts, with a doubling timeout; the case fails on the old build and passes. |
| second-rename-of-working-directory-ends-job | fixed | Handles follow outside renames before the job's rename; the case also has the reused name and a third rename with a restore. |
| setgid directory (security) | fixed | moved-directory-gets-group-of-setgid-directory, both variants. |
| shared --events file on NFS | fixed | nfs-late-write-overwrites-event fails on the old build and passes. |
| shared CREATE after MPI_Finalize | fixed | late-shared-create-truncates-earlier-write passes; by reading, file systems without extended attributes remain, without a case. |
| shared-cache-under-lock-ends-job | fixed | A regression of the rollback for new locked files; its case passes since the undo. |
| SIGTERM late without a handler | fixed | Case sigterm-waits-for-handler-that-never-existed (take-over, lost only worker, crashed rank). |
| sigterm-after-stop-request-loses-restart | fixed | A regression: the launcher passes a SIGTERM that the log omits to its local agents; see the case. |
| sigterm-kills-busy-filter | no fix possible | By reading, a signal does not tell when SIGKILL follows, and a sleeping filter equals a forgotten monitor; the case is an expected failure. |
| slow-publication-makes-epochs-grow | no time | Not attempted; that case. |
| slurm-agent-without-squeue-exits-after-killed-job | fixed | Its case fails on the build before the fix and passes with it. |
| slurm-agents-merge-real-time-signals | no time | An intermittent repeated signal; that case is listed as a race. |
| slurm-agents-start-without-waiting-first-task | fixed | Its case fails on the build before the fix and passes with it. |
| slurm-cancelled-job-submits-next-segment | fixed | That case passes. |
| slurm-container-job-writes-no-restart | no fix possible | By reading, without ptrace, srun or a trap nothing outlives the batch shell; the new case is an expected failure. |
| slurm-controller-outage-keeps-allocation | fixed | The watcher of a job of respare run repeats failed Slurm commands for 30 minutes; the case failed before. Agents that a script starts still try once. |
| slurm-failed-finish-claim-keeps-allocation | fixed | That case passes. |
| slurm-on-finish-gets-first-jobs-variables | fixed | The tester's case passes, and fails on the earlier build. |
| slurm-on-finish-leaks-spare-request-variables | fixed | The tester's case passes, and fails on the earlier build. |
| slurm-one-node-job-cannot-be-taken-over | fixed | That case passes. |
| slurm-outage-at-take-over-keeps-first-job | fixed | That case passes. |
| slurm-requeue-after-take-over-runs-program-twice | fixed | Both launchers cancel a requeued superseded job; the case, which shows the first launcher's call, failed before and passed 10 of 10. |
| slurm-spare-request-drops-gpu-type | fixed | The tester's case passes, and fails on the earlier build. |
| slurm-stdin-reaches-only-first-rank | fixed | In a Slurm job all ranks get a stdin that has ended at the start, also across a restore (restore-keeps-broadcast-stdin-position); not with --mpi-launcher. |
| slurm-superseded-script-cancels-successor | no fix possible | By reading, no signal separates a trap's cleanup from the script's later lines; its journal says so. |
| slurm-take-over-drops-delayed-stdout | fixed | The successor prints from the printed offset; the case failed before and passed 10 of 10. |
| slurm-take-over-exits-on-full-disk | fixed | The tester's case passes, and fails on the earlier build. |
| slurm-take-over-exits-on-outage-during-start | fixed | The tester's case passes, and fails on the earlier build. |
| slurm-take-over-loses-agents-in-outage | fixed | The tester's case passes, and fails on the earlier build. |
| slurm-take-over-omits-stdout-in-pipe | no fix possible | By reading, a pipe does not tell what its reader has stored; the new case is an expected failure. |
| slurm-take-over-repeats-partial-stdout-write | fixed | The successor starts behind the synced prefix; on NFS or after a failed sync that part can still appear twice, which has no case. |
| slurm-take-over-repeats-stdout-of-pipe | no fix possible | By reading, a write to a pipe and its record cannot be atomic; the new case is an expected failure. |
| slurm-unbuffers-redirected-fortran-stdout | fixed | Hydra's default for gfortran no longer applies in a Slurm job. |
| spare-repeats-agent-stdout | no fix possible | By reading, no record shows that a dead agent's stdout has survived; the new case is an expected failure. |
| stalled-reader-loses-stderr | fixed | Stderr beyond 16 MiB waits in a temporary file of up to 1 GiB; the case failed before and passed 10 of 10. |
| stalled-reader-loses-stderr-without-disk | no fix possible | By reading, no finite space holds an unbounded stall, and a dead host must not block the ranks; the case is an expected failure. |
| static program opens /dev/stdin again | attempt failed | A pipe for static programs passed static-program-rereads-dev-stdin, but stopped a program that reads /dev/stdin once; undone. |
| static program resets RLIMIT_LOCKS | attempt failed | static-unlimit-hides-background-process now passes, as the hard limit keeps the tag; a lowered limit, or root, still hides a process (static-lower-limit-hides-background-process). |
| static-mpi-programs-disagree-on-window-epochs | no time | A kept regression of a fix for a wrong result; that case. |
| stdout of a static program's wrapper | fixed | It is kept during a restart writer (static-restart-writer-discards-wrapper-stdout). |
| step that reads /dev/stdin | fixed | Case regions-restore-loses-stdin-position; an open gfortran unit that steps read still stops the job. |
| stop-request-kills-busy-filter | fixed | After a stop request's SIGTERM only idle time counts; the case failed before and passed 10 of 10. |
| stop-signal-kills-bash-subshell | fixed | A regression of this round; the case failed before the fix and passed 10 of 10 after. |
| stop-signal-kills-inner-ksh-wrapper | fixed | A regression of this round; the case failed before the fix and passed 10 of 10 after. |
| superseded-launch-ignores-sigterm | fixed | A regression: a termination signal ends the retries; see the case. |
| take-over-gives-up-when-creation-fails | fixed | The tester's case passes, and fails on the earlier build. |
| take-over-waits-silently-after-refusal | fixed | The command names the cause, and still waits. |
| temporary MPI-IO input is compared by 64 blocks | no time | Reproduced: restore-misses-edit-of-temporary-mpi-io-input; nothing built. |
| tested glibc and Slurm versions | manual corrected | By reading: glibc 2.36, one case each with 2.34, 2.39 and 2.41, one test of glob with 2.28, and Slurm 22.05. |
| touch ends chmod a-w | fixed | touch-of-directory-ends-write-protection. |
| truncated-and-renamed-file-detaches-writer | fixed | The case passes with five variants; on a network file system up to 1 MiB (network-change-and-rename-detaches-writer). |
| unlimit hides a background process | fixed | Case unlimit-hides-unstaged-background-process; static programs remain in that mode. |
| unprotected-directory-disables-stall-remedy | no time | Not attempted; journal/late-cut-design.md has the two designs that were rejected on paper. |
| unregistered state under regions | no fix possible | By argument: scratch and state both change between checkpoints; new case regions-restore-resets-unregistered-state. |
| unrelated-lock-overwrites-user-file | fixed | A regression of an attempt that is undone; the case passes. |
| unrelated-memory-kill-forces-blocking-mode | fixed | Uses the count of the agent's cgroup (the host's only in the root cgroup); the case fails on the old build and passes. |
| unrepeated-chdir-enters-archived-directory | fixed | A regression of an attempt that is undone; the case passes. |
| unshared-job-keeps-all-stdout-in-memory | no fix possible | By reading its journal: a spare's complete log needs all earlier text; the factor could be lowered, which was not attempted. |
| unused-filtered-network-ends-job-after-crashes | fixed | A worker omits lossy ports without which its ranks have computed; the case passed 10 of 10. |
| unused-lost-port-ends-job-at-second-crash | fixed | Own find: an epoch follows the restart and ends the outage; the case failed before that commit and passes. A crash before that epoch remains in docs/known-issues.md. |
| unused-lost-port-ends-job-at-second-failure | fixed | A kill ends the outage after its restart; the case fails on the old build and passes. |
| verify --no-stage-relative-paths neither compares nor restores | fixed | On Linux 5.19 and later such files are restored and listed as temporary ones are (not compared); older kernels get a warning: verify-without-staging-overwrites-outside-file. |
| verify accepts a labelled result | no fix possible | By argument: a correct program's measurement gives the same outputs; new case verify-accepts-result-with-timing-label covers both lines. |
| verify without staging before Linux 5.19 | no time | Needs an older kernel; no case. |
| verify-interrupts-open-with-signal | attempt failed | A receiver thread ends the window during another copy (verify-interrupts-open-during-other-copy), but the case's 200 microsecond timer still hits the wake-up. |
| weaker order for a reader | no time | Removing the worker's limit alone crashed the agent; a full fix was not built. large-overwrite-is-published-after-marker shows the overwrites, and the other triggers have no case. |
| working directory misses a rename with --output-directory | fixed | working-directory-misses-rename-in-output-directory, also across a restore; a directory that both trees have remains, without a case of its own. |
| working-directory-misses-rename-on-fuse | no time | Not attempted; expected failure. A search that exceeds 2 s has no case of its own. |
| working-directory-misses-user-rename | fixed | Handles record the published inode of one creation; the case passed 10 of 10, and its three guard cases pass. |
| wrapper-lacks-open-mpi-node-rank | fixed | That case passes. |
| write-through-scratch-link-ends-regions-job | open with a test | Not attempted. |
| write-to-cache-with-open-link-ends-job | fixed | A regression of that attempt; the case passes since the undo. |
| write-to-link-misses-unprotected-file | no time | The other direction; expected failure, nothing built, since a copy back would overwrite other writers. |
| write-to-moved-hard-link-ends-job | attempt failed | The fix by redirection caused five silent regressions and was undone. |
| writes to a name of MPI's form | fixed | In part: write-only opens (rollback-misses-rewrite-of-mpi-name passes); O_RDWR opens remain (rollback-misses-update-of-mpi-name). |
