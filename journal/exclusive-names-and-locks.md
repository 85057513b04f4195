# Exclusive names and locks against processes outside the job

## New names

A staged name appears only with its epoch. Until then another process could create it too, and both calls succeeded
(`exclusive-create-not-exclusive-with-other-process`, `unpublished-file-flock-not-exclusive`).

| Option | Result |
|---|---|
| Create the name during the call | A ready marker would precede the files that it announces. HDF5 locks every new file, so empty results would too. |
| Save an epoch within the call | Impossible with regions, and every `cp` would be a checkpoint. |
| Stop the job at a collision | The members of an ensemble that all run `mkdir -p results` would stop. The call does not say whether `EEXIST` matters. |
| **Check at the seal, and roll back** | Chosen. The repeated call meets the other entry, and the program decides. |

The earlier conclusion that no fix keeps the order was wrong: it assumed that the job must win. A plain run can lose the race too.

The check costs one lookup per exclusive name, and a collision costs the work since the last epoch. It misses an entry that appears
between the seal and the publication, or after an aborted seal; a file with other content then still ends the job. So does an empty file
that the program has created with `O_EXCL`, which the journal marks: the rule for equal files had let two holders of such a lock file pass. A
stop for directories was rejected again, since the members of an ensemble reach their first seal together. In the final
epoch, a directory with entries is merged, since jobs that stop at one time limit have no time for a rollback.

### Between the seal and the publication

A saved epoch cannot be rolled back, so the publisher can only stop. It now does for every name that the program has created exclusively and that was
absent at the start of the epoch: an equal file, a symbolic link, and a directory that the same epoch removes again. It had replaced the other
process's link, and had removed its lock directory. If no other change lies between the creation and the removal, the step is skipped.

The first test showed that the existing stop published the rest of the epoch after all, because the job's end completes a publication. A collision
now abandons its epoch. Case: `exclusive-name-created-during-publication`.

`cp` uses `O_EXCL` for a new file, and `mv`, `ln -f` and `mkdir -p` try the exclusive call first. Two jobs that copy one file to a common directory work
under `mpiexec`, so the agent recognizes those tools by their command line.

| Option for a directory that stays | Result |
|---|---|
| Stop | It would stop ensembles whose members ignore `EEXIST`, as Python's `makedirs(exist_ok=True)` does. They reach their first seal together. |
| Reserve the name at the seal, with a hidden entry in its parent, so that the other job rolls back | Not built. A killed job leaves the entry in the user's directory, and a job at its time limit cannot roll back. |
| Reserve it with a lock on the parent | The locks of a directory are local to an NFS client. |
| **Merge** | Kept, and still a known issue. Two winners that write different bytes to one name in it end the job. |

## Locks during a recovery

Every agent released its locks when a generation started, so a waiting process got them (`lock-lapses-during-recovery`). If any
process still held one at the restore, even a reader, the job ended with `EAGAIN`.

A surviving agent now keeps its exclusive locks of whole files, and gives their open file descriptions to the next generation.
The first version released them once the ranks had repeated their initialization. That is too early for an image, which restores its
descriptors afterwards.

Shared and record locks are now kept too. They had been left out because the job's processes are granted a lock that conflicts with a kept one, which
could hide an outside holder of another range. The agent now also locks the parts outside the kept range. A kept record lock stays until all local
ranks are restored, since each takes its own ranges. Case: `lock-lapses-during-recovery`. The agent does not know of a shared lock through a read-only
descriptor of an input, which ends with the rank's process.

The lock of a dead host cannot be kept, and a lock that another process has taken and released meanwhile leaves no trace in the file or in the kernel. An exclusive lock has one description, and so one host. Shared locks on two hosts would survive,
but admit readers in every run; a test with `flock` confirmed that. A restore therefore waits 10 s for an exclusive holder, and then stops the job
with the file's name. It continues beside the holder of a shared lock.

## The next holder

A lock that the program released before its exit let the next holder read the last epoch's files, even from the middle of the critical section.

| Option | Result |
|---|---|
| Keep every lock until the next publication | A history file that HDF5 opens in each step would always be locked, and a lock that serializes the I/O of several jobs would cost each an interval. |
| The same, with an epoch at each release | Each critical section would be a checkpoint. |
| **Keep a lock that was held at a seal, and request an epoch** | Chosen. It includes every lock that lasts longer than an interval. After another one, the files are those from before the section, as if the other process had come first. |

The lock of a file that has unpublished changes is not kept: its agent learns of the publication only at its end, and HDF5 does not wait for a lock,
so a reader that starts at a ready marker would fail. The publisher would have to release it between two steps; that is not built. An epoch without
changes releases the lock at its seal, before its stdout. Another node of the job must not be granted a lock beside a kept one, whose end would then
admit a waiting process, so it asks for the release with a marker. Case: `lock-released-before-its-changes-are-published`.

## A suspended job

On a network file system, 15 s without a heartbeat let `--continue` take over the output. A held lock alone proves nothing, because the
server keeps that of a crashed host (`bugs/nfs-lock-of-crashed-host-refuses-next-job.md`). Each agent now locks its own byte, so the locks can be counted. A
killed job leaves those of a few crashed hosts, and a suspended one leaves most. With most held, the next job waits 120 s, which
exceeds the lease of NFS 4, and then refuses.

A mount with host-local locks shows none of them. The next command therefore also connects to the recorded voters: the kernel accepts a
connection for a suspended agent, which then sends no greeting. The earlier rejection of that probe had looked only at the missing answer.
It could not reach a job on the loopback interface of another host. On a network file system, the leader of such a job therefore listens on one more port, on
all interfaces, and never accepts a connection. Binding the voters there would have exposed the protocol, and asking Slurm would have missed Ctrl-Z.

A host that answers no packet, holds no visible lock and sends no heartbeat looks exactly like one that has crashed. Refusing it would end every chain
of jobs after a crash. The next job fences it, so it changes no file when it resumes.

The 15 s were also measured by the clock, so one poll that an outage had blocked could use them up. They are now counted in polls.
