# Checks that had been loosened after a failure

## Found by

A review of the tests' history (K34, K45 to K48, K50).

## Symptom and cause

Each check had been relaxed to accept one legitimate outcome, and then accepted wrong ones too.

## Fix

| Check | It accepted | It now requires |
|---|---|---|
| Sockets after a restore | Missing ranks, and a full mesh on all ranks but one | Every restarted rank has fewer sockets than peers. |
| Restart rotation on NFS | A restart that appears empty | No write to a restart under its final name |
| Malformed frames | No short frame went to the admin service. | Frames of every length from 0; only a valid request is altered. |
| Status of a failed job | Any status above 0 | 1, 2, or the status that `job_finished` gives as a rank's own |
| P5 | The step of any recovery | A process's first steps follow the recoveries in order, from its own generation. |
| Early publication | 0.5 s before `epoch_saved` | Also not 50 ms before the proposal, dated from both `epoch_started` and `epoch_saved` |
| Status 143 | Any fenced agent after SIGTERM | That agent was also paused or cut off. |
| Reference of the MPI workload | An unprotected `respare run` | Its files and logs also equal those of `mpiexec`. |

The Rust workload uses respare's own communicator, so `mpiexec` cannot be its reference. `respare-test-cluster` still lets
status 0 replace 143, because an isolated agent cannot know the job's status; the checker judges each agent.

The rotation check cannot see a restart that appears empty and is then replaced by a rename or written through another link.

## Cost

One `mpiexec` run for each seed of the MPI workload.

## Test

`crates/dev/harness/src/checker/tests.rs` has a damaged history for each rule of the checker.
