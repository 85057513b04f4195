# A lost port that the job does not use ends it at the second crash of a rank

## Found by

The developer, with [the same bug for a killed rank](unused-lost-port-ends-job-at-second-failure.md).

## Symptom

An unused network is down on several workers, and a rank crashes twice within one interval. The job restarts once, and ends with
status 3 at `--unrecoverable-timeout`.

## Cause

Only a newly saved step ends the outage after its one restart, and the next epoch was a whole interval away.

## Fix

An epoch is due one failure timeout after that restart (`choose_purpose`). It costs one further epoch. A crash before it is saved
cannot be told from one that the network has caused, and still waits for the network.

## Test

The case `unused-lost-port-ends-job-at-second-crash`.
