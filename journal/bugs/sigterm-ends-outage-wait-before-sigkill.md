# Sigterm ends outage wait before sigkill

## Found by

Tester of the core.

## Symptom

All agents get SIGTERM while the shared file system returns EIO. The errors end 14 s later, 16 s before Slurm's default
SIGKILL.

Expected: the program writes its restart. Got: status 1 after 10 s, and no restart, so all work since the program's last
restart is lost.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

`decide_termination` (coordinator/outages.rs) ends the job after `TERMINATION_FACTOR` failure timeouts, whatever time
the sender allows.

## Fix

The wait lasts for 12 failure timeouts instead of 5, by default 24 s. See
[termination-design.md](../termination-design.md).

## Cost

See [termination-design.md](../termination-design.md).

## Test

Case `sigterm-ends-outage-wait-before-sigkill`.
