# A short outage delayed a restore by 450 failure timeouts

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

The restored ranks waited in MPI after an outage below the failure timeout.

## Cause

Open MPI had started without an interface. Only a worker that had lost its leader repeated the restore.

## Fix

A worker also repeats it if one of its network ports returns before its ranks have resumed.

The ports are read every 200 ms, so the agent also reads the kernel's notifications of a lost link or address. Counting every
notification was rejected, since each IPv6 router advertisement causes one.

## Cost

Such a restore is repeated even if MPI does not use that port.

## Test

The case `short-outage-during-restore-hangs-job`, and `privileged_loss_that_has_ended_is_reported_once` for the notifications.
