# A truncated message in `MPI_Waitall` caused four rollbacks

## Found by
Tester of a batch of fixes.

## Symptom
With regions and MPICH, the job ended with the right status and stdout, but only after four rollbacks. Release 0.3.0 ended it at once.

## Cause
`rank-ipc/src/abort_state.rs` saw only the exit status `MPI_ERR_IN_STATUS`, which can also stand for a transport error.

## Fix
MPICH writes the statuses of `MPI_Waitall`, `MPI_Testall`, `MPI_Waitsome` and `MPI_Testsome` to a copy in the control block. The
supervisor classifies their error codes, as does the rank if the call returns. The block stays within one page and only grows at its
end, so `LINK_VERSION` is unchanged. A call with over 192 requests does not fit, and its error still ends the job after four rollbacks.

## Cost
Two copies of 20 bytes per request in these calls; unmeasured.

## Test
The case `regions-truncation-in-waitall-rolls-back`, and the unit test `status_errors_decide_the_class_and_reach_the_program`.
