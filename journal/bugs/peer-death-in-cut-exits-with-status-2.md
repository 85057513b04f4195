# The death of a peer during a cut ended the job

## Found by

Tester of the control plane.

## Symptom

With MPICH over TCP, one lost worker ended the job with status 2: "got error ... from the runtime's own call of
MPI_Issend".

## Cause

Every error of the runtime's own MPI calls was reported as an unsupported program, or as an abort in the lower half.

## Fix

Both halves report such an error with `Greeting::Crashed`. The coordinator probes the workers and rolls back. A kind of
lower precedence than an error exit was rejected: the rank's exit makes its peers abort, and their aborts would then end
the job.

## Cost

An error that repeats ends the job with status 1 after 4 rollbacks, not with status 2 at once.

## Test

The case `peer-death-in-cut-exits-with-status-2`.
