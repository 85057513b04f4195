# A crashed host's lock refused the next job

## Found by
Tester of NFS.

## Symptom
`--continue` reported a running job for as long as the lease.

## Cause
A held lock counted as a live agent.

## Fix
On a network file system the heartbeat decides, even if the lock is held.

Still open: the next job is no longer refused, but blocks while it removes the killed job's `launch` record. Its stack is in
`nfs4_proc_remove`, probably because the crashed host holds a delegation of that file. Left: store the record where a read
takes no delegation, or remove the old staging directory in the background.

## Cost
There, a job whose agents are all paused for 15 s is fenced by the next job with `--continue`.

## Test
The case `nfs-lock-of-crashed-host-refuses-next-job`.
