# The start of a site launcher has no timeout

## Found by

Tester of site launchers.

## Symptom

A link outage of 1 s while Hydra started again hung the job.

## Cause

Hydra waits forever for a daemon that cannot connect back, and the agent waited forever for its proxies.

## Fix

A worker reports a crash if its proxies are missing after 15 failure timeouts. Each expiry doubles the timeout on all
workers, for the rest of the job.

## Cost

One allgather per start. A launcher that needs over 30 s with default options is started again, and one that needs over
480 s fails the job.

## Test

Case `mpi-launcher-start-has-no-timeout`.
