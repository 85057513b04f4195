# Ranks saw the stop flag in different steps

## Found by
tester of open leads

## Symptom
Restart files of different steps, or a hang.

## Cause
The commit of an epoch set the flag, also for a cut in an MPI call.

## Fix
Once the workers agree on the cut of a stop epoch, each writes its call, which no rank has passed, to the control blocks. A rank sets its flag in that call. An image saves the remaining number of calls.

## Cost
The log entry of a cut and the control block have a new field. A program without checkpoint calls never sees the flag.

## Test
The case `stop-flag-set-in-mpi-call`. `stop-flag-survives-restore` adds a node kill.
