# An outage during a restore left the job hanging

## Found by

The node-faults campaign.

## Symptom

After the network had returned, the restored ranks waited in MPI.

## Cause

Open MPI had started without an interface, and did not return the error of a nonblocking collective. A hang before the
ranks compute is detected only after 450 failure timeouts.

## Fix

A worker that was cut off before its ranks resumed repeats the restore.

For an outage below the failure timeout, see short-outage-during-restore-hangs-job.md.

## Cost

Such a restore is repeated even if MPI was unaffected.

## Test

The case `outage-during-restore-hangs-job`.
