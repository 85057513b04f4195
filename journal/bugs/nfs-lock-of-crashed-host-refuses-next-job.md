# A crashed host's lock refused the next job

## Found by
Tester of NFS.

## Symptom
`--continue` reported a running job for as long as the lease.

## Cause
A held lock counted as a live agent.

## Fix
On a network file system the heartbeat decides, even if the lock is held.

The next job then blocked in `nfs4_proc_remove` on the killed job's `launch` record, which the crashed host had read. It now fences
the killed job first, and removes its staged files in the background after 1 s. If it ends sooner, the job after it removes the rest.

## Cost
There, a job whose agents are all paused for 15 s is fenced by the next job with `--continue`. Until the lease ends, the file
server shows such a job and one whose hosts have crashed alike: held locks and no heartbeat. `exclusive-names-and-locks.md`
tells them apart by the number of locks.

## Test
The case `nfs-lock-of-crashed-host-refuses-next-job`.
