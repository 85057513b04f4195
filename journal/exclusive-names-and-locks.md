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

## Locks during a recovery

Every agent released its locks when a generation started, so a waiting process got them (`lock-lapses-during-recovery`). If any
process still held one at the restore, even a reader, the job ended with `EAGAIN`.

A surviving agent now keeps its exclusive locks of whole files, and gives their open file descriptions to the next generation.
The first version released them once the ranks had repeated their initialization. That is too early for an image, which restores its
descriptors afterwards.

The lock of a dead host cannot be kept. An exclusive lock has one description, and so one host. Shared locks on two hosts would survive,
but admit readers in every run; a test with `flock` confirmed that. A restore therefore waits 10 s for an exclusive holder, and then stops the job
with the file's name. It continues beside the holder of a shared lock.

## A suspended job

On a network file system, 15 s without a heartbeat let `--continue` take over the output. A held lock alone proves nothing, because the
server keeps that of a crashed host (`bug-nfs-lock-of-crashed-host-refuses-next-job.md`). Each agent now locks its own byte, so the locks can be counted. A
killed job leaves those of a few crashed hosts, and a suspended one leaves most. With most held, the next job waits 120 s, which
exceeds the lease of NFS 4, and then refuses.

A mount with host-local locks shows none of them. The next command therefore also connects to the recorded voters: the kernel accepts a
connection for a suspended agent, which then sends no greeting. The earlier rejection of that probe had looked only at the missing answer.
It cannot reach a job on the loopback interface of another host.

The 15 s were also measured by the clock, so one poll that an outage had blocked could use them up. They are now counted in polls.
