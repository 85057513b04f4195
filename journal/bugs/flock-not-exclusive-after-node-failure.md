# `flock` did not exclude other processes after a node failure

## Found by
The developer of the first fix of `file-lock-not-exclusive.md`; reproduced by a tester.

## Symptom
After a node was killed with a lock, a rank got that lock while another process held it.

## Cause
The first fix recognized the job's own locks by a marker, which outlived a killed agent.

## Fix
That of `file-lock-not-exclusive.md`, which recognizes them by a lock that ends with the agent.

## Cost
See there.

## Test
The case `flock-not-exclusive-after-node-failure`.
