# Sigterm in short outage writes no restart

## Found by

Tester of the core.

## Symptom

All agents get SIGTERM while the shared file system returns EIO. The errors end 1 s later.

Expected: the job rolls back, repeats the signal, and the program writes its restart. Got: status 1 and no restart, 9 s
after the file system has recovered, with a message that it still fails.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

The running ranks get the signal during the outage, and the restart's write fails. `probe_before_error`
(agent/src/mount_probe.rs) then keeps the fault reported for `RETENTION_FACTOR` = 5 timeouts, which equals
`TERMINATION_FACTOR`, so the outage cannot end in time.

## Fix

The wait of 12 failure timeouts outlasts the retention of 5. See [termination-design.md](../termination-design.md). The
retention itself is unchanged, so the restart comes up to 10 s later than it could.

## Cost

See [termination-design.md](../termination-design.md).

## Test

Case `sigterm-in-short-outage-writes-no-restart`.
