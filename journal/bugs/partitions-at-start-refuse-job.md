# Short partitions could refuse a start, and the simulator had become lenient

## Found by

The simulator (seed 8588708), and a review of changed tests.

## Symptom

"only 4 agents joined", although enough had been members within the timeout.

## Cause

The leader counted only simultaneous members. The seed replays another schedule since the scenarios changed; `--focus
partitioned-start` reproduces its fault.

## Fix

The leader waits a second timeout if enough addresses have been members within the last one. In that focus alone, the
checker accepts a refusal if faults have left the missing hosts no two failure timeouts of contact within the
unrecoverable timeout. Refusals fell from 23 of 1,500 schedules to 25 of 3,000.

The limit between commits is now the smaller of the old fixed limit and the one from the measured lead. Only a lead of
over 40 steps that exists during injected faults raises it, as in seed 94045812, where no protocol could keep the fixed
one. Delays that count as no fault excuse only their own duration, and no longer a recovery.

## Cost

A start with agents that come and go can take twice `--unrecoverable-timeout` to fail.

## Test

`a_job_starts_although_constant_partitions_keep_its_agents_apart` in the simulator.
