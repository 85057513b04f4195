# Publishing where the program wrote, however it ends

## The default directory
Output went to `respare-output/`, so every job script broke, and a second job was refused.

| Option | Finding |
|---|---|
| `--output-directory .` with shared claims | Secret, addresses, stdin, logs and the Slurm rendezvous all need a name before the job has an id. |
| **A job directory `.respare/NAME`** | It is an ordinary output directory whose files go two levels up. No other code changed, and `--output-directory .respare/NAME` names one of several jobs. |

The name is random for `respare run`, the step under Slurm, and a hash of the seeds otherwise. The last keeps the exclusive
claim, which stops restarted agents from running a job twice. The price is a nested `.respare/NAME/.respare`.

In place, inputs and published files are one layer, which opened two ways to lose a user's data. Fortran opens a control
file for writing; the unchanged copy would have been published over the user's edit. And two jobs that append to one log
would overwrite each other's lines. A marker now records the version from which a copy was made: an unchanged copy is
dropped, and a file that has grown under a changed copy ends the job. Merging appends is not repeatable after a crash.

## Other file systems
| Option | Finding |
|---|---|
| Stage in the launch directory and copy | Restarts of terabytes would pass through the home quota. It remains as the fallback after `EXDEV`. |
| A registry of roots, by longest prefix | Two nodes can register nested roots at once, and then disagree about a name. |
| **A symbolic link in the staged tree** | The first directory on another file system is a link into a staging directory there. Creating it is atomic, and the kernel resolves it. |

Reads outside the launch directory did not reach the agent, and now may have to. Sending all of them would cost a Python
program thousands of requests at its start. The preloaded library opens a flag file instead, which is empty until the job's
first outside write; on NFS that open asks the server.

An outside input that is opened for reading and writing got a read-only descriptor, and the first write ended the job. It is
now copied, like one in the launch directory. That costs more, but cannot fail in the last hour.

## A program that fails
`exit(42)` and `MPI_Abort` ended the job with status 1, and left the last restart unpublished. Letting the launcher publish
the working copies would not work for agents, nor survive a node loss. So the log records the failure, the ranks are killed,
and the usual final epoch follows. A node that dies before its commit rolls back, and the program fails again.

The first failure that the leader sees gives the status, since peers of a dead rank fail too. A failure during a restore is
not the program's, and publishes nothing. The simulator's checker assumed that all ranks end at one step, and reported 35 of
3,000 schedules; it now checks each worker's values at its own step.

## Stale handles
`ESTALE` counted as "absent", so a file that another host had just replaced could be taken for new. Lookups now try again, up
to 8 times, and then fail.

## Appends between a seal and its publication
The check for another writer ran only at the seal. The publisher then renamed a small log over the other writer's lines, or
wrote at an offset and truncated the file.

| Option | Finding |
|---|---|
| Compare the length again before the rename | It leaves a window, and the rename detaches the other writer's descriptor. Kept for files without `O_APPEND`. |
| Patch every file that has only grown | A restart that spans two epochs would be written three times. |
| Merge both writers' lines | Not repeatable after a crash, and the working copy would differ from the published file. |
| **Patch files that were opened with `O_APPEND`, with `O_APPEND`** | The kernel never overwrites, and the position after the write shows another writer. A new file is published with a link, which fails if the name exists. |

A repeated patch finds its own bytes in the file, and compares them. That would take an equal line of another job for its own,
so only a publisher that has taken the lock from a predecessor does so, and only for its first epoch.

## A name that changes its type
With one change per name and epoch, a file's name could not become a directory before the removal was published. The call first failed
with `EPERM`, which a script can ignore, and then ended the job, in both cases depending on where epochs fell.

The order of the changes is left alone. When the publisher meets an entry of the wrong type, it removes that entry at once, with everything
below it that the program has removed in this epoch. The program did so before it reused the name, so this is in order, and repeating it
changes nothing. An entry that the program has not removed is another writer's, and ends the job.

Symbolic links were the larger part. After `rm -r d; ln -s target d`, the removal of `d/child` would have removed `target/child`, and the
eviction of its working copy likewise. Lookups in all three layers now treat a name below a link as absent, at the cost of one cached `lstat` per
ancestor. The listings that a worker keeps for `opendir` had the same fault.

## Following a killed job
A killed job left its claim, so `--continue` and agents with the same seeds were refused until the user removed `.respare`. The claim is what
stops restarted agents from running a job beside its survivors, so it may go only when no agent lives.

| Option | Finding |
|---|---|
| Connect to the recorded addresses | With the same seeds, the new agents listen there. A suspended job does not answer either. |
| Process ids | They mean nothing on another host. |
| A heartbeat alone | It ends a job that is only suspended, and delays every restart. |
| A lock alone | Lustre's `localflock` and NFS's `nolock` show a running job as dead to other hosts. |
| **A lock, and on network file systems a heartbeat too** | A held lock decides at once. A wrong verdict needs both to fail, and then only fences the old job. |

The lock is taken before the claim, or a late agent could find its own job claimed and unlocked. It is tested with `F_OFD_GETLK`, since
agents that tested by acquiring it would take each other for the old job. A crashed NFS 3 client keeps its lock until it reboots; the
message says what to remove.
