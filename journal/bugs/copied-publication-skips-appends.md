# A killed publication skipped its appends in a copy

## Found by
A tester of the output.

## Symptom
A job was killed while it published. The next command in a `cp -r` copy of the launch directory published the new restarts, but not
the lines of the history, so the next job continued behind a gap. It also left a temporary file.

## Cause
The publisher knows its files by length and modification time. In the copy each looked like another writer's, and was skipped, also
the sealed files once it had published them.

## Fix
The job's claim shows that the times were reset. A file then counts as the job's if it has an expected length and the epoch keeps all of
its bytes, and the sealed files get their times back. If the epoch would overwrite or remove any other file, the rest of it stays
unpublished, with a warning. The files are then as after a crash of the plain program.

Trusting the length alone was rejected, since it would overwrite a pointer that the user has edited in the copy.

Left: the copy of a job of release 0.3.0 is not recognized.

## Cost
Such a copy lacks the rest of an epoch that overwrites or removes a file.

## Test
The case `copied-publication-skips-appends`.
