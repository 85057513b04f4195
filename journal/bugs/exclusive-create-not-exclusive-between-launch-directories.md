# Jobs of two launch directories could both create one name

## Found by
The developer of the first fix of `exclusive-create-not-exclusive-between-jobs.md`; reproduced by a tester.

## Symptom
Jobs in `project` and in `project/ensemble` both claimed `ensemble/member-1` with `mkdir`.

## Cause
Existence was tested only in the job's own view.

## Fix
That of `exclusive-create-not-exclusive-between-jobs.md`.

## Cost
See there.

## Test
The case `exclusive-create-not-exclusive-between-launch-directories`.
