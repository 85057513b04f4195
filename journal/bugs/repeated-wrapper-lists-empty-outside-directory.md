# A repeated wrapper listed neither the first nor the current files of an outside directory

## Found by
Tester of clients, in a comparison of about 200 job scripts with `mpiexec`.

## Symptom
`restart=$(ls $SCRATCH/restart.* | tail -1)` was empty after a restore if the program had rotated its restarts. Release 0.3.0
listed the current files, so this was a regression.

## Cause
The first listing of an outside directory reaches no agent. The repeated one hid the names that the job had added, and nothing
added those that it had removed.

## Fix
The job's first change of an existing outside name records that name under its directory, and the repeated listing adds it.

## Cost
One symbolic link per existing outside name that the job changes. Not measured.

## Test
The case `repeated-wrapper-lists-empty-outside-directory`.
