# A wrapper's `kill 0` rolled back a finished job

## Found by

Tester of the core fixes.

## Symptom

Each node that ran that wrapper left the job.

## Cause

The ranks share their agent's process group, so the signal looked like a shutdown of the host, which now withholds the
final epoch.

## Fix

The agent's handler records whether the sender is in its process group and has the tag of a rank. Such a SIGTERM is the
program's own business. The order of the signal and the rank's exit cannot tell, since a handler may exit at once.

Left: A sender that another process has already reaped counts as a shutdown, which costs a rollback and that node.

## Cost

None.

## Test

The case `wrapper-group-sigterm-rolls-back-finished-job`.
