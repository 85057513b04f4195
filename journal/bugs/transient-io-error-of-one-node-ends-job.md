# One transient error ended the job

## Found by
Tester of clients and connectors.

## Symptom
A single `EIO` of an agent gave status 1.

## Cause
Only contention was retried.

## Fix
A publication and the job's end are tried 4 times, and each attempt writes its bytes again. An `EIO` in a seal causes a rollback.
One in a call of the program is still that call's result.

## Cost
None.

## Test
The cases `transient-io-error-of-one-node-ends-job` and `transient-io-error-in-seal`, and
`one_io_error_does_not_fail_a_publication`.
