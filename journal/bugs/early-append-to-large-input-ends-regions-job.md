# An early append to a large input ends a job with regions

## Found by
A developer, who traced a failure of `changed-large-input-ends-job` under load.

## Symptom
A wrapper reads an input of 300 MiB, the user appends to it before the agent has read it after the first cut, and a node dies. The restore ends the job
with status 2, although appends are permitted.

## Cause
Such a file has no copy, and only its checksum tells an append from an edit. A thread computes that after the first cut, and discards it if the file has changed.

## Fix
Open, and not attempted. The checksum would have to precede the first read, which delays each start by a read of all large inputs.
`changed-large-input-ends-job` waits for the checksum, and this case has the other order.

## Test
The case `early-append-to-large-input-ends-regions-job`, an expected failure.
