# An unrecoverable job omitted its last saved epoch

## Found by
Tester of node faults.

## Symptom
More nodes than the parity count died directly after an epoch was saved. The files were those of the epoch before.

## Cause
A worker wrote its plan only after the commit. Until then its changes were only in the coded checkpoint, which could not be decoded any
more.

## Fix
A worker writes and syncs its plan before it acknowledges the epoch, under a name that no publisher reads. Whoever knows of the
commit renames it: normally the worker, and otherwise the agent or the `respare run` that ends the job. A marker names the aborted epochs
that a saved one includes, so that the plan of a generation that was rolled back is never used. An agent without a quorum
renames the plans and releases its share of the job's liveness lock. The first that then finds no live agent applies them.

Two attempts failed. An agent that applied the plans at once could take the publishing lock from a job that was still running. Leaving
them to the next command made `restarted_agents_leave_the_output_of_a_lost_job_alone` fail, in 49 of 60 runs under load.

`last-saved-stdout.md` covers that epoch's stdout, and the loss of every process that knows of the commit.

## Cost
The write and sync of one file per worker move from after the commit to before it, so in blocking mode the ranks wait for them. One
rename more. On a network file system, the last agent first watches the heartbeat for 15 s if plans are pending. Not measured.

## Test
The case `unrecoverable-job-omits-saved-epoch`, a unit test in `plans.rs`, and the harness test above.
