# A removed working copy was taken for one that was never written

## Found by
Tester of the operator's tools.

## Symptom
`find . -exec gzip` during a job reached the working copies. The job succeeded without those files.

## Cause
A name with neither working copy nor whiteout is also what a failed `open` leaves, so the sealer reported no change.

## Fix
Workers record the names whose working copy they have seen with changes. The seal fails if such a name, or a sealed one, has
neither copy nor whiteout, or if the program has created it again. The call itself does not fail the job, since a fenced node
loses its working copies too.

## Cost
One lookup per written name and epoch; not measured.

## Test
The case `vanished-working-copy-is-ignored`.
