# A repeated wrapper's descriptors miss the rank's earlier steps

## Found by

A tester of wrapper scripts.

## Symptom and cause

With `{ echo started; ./model; echo finished; } > log` and a model that prints and then reopens its stdout, the wrapper's last line
overwrites the model's after a restore, with status 0. If the model renames the log, that line goes to a new file with the old name.
If it renames the working directory, the wrapper's next write fails. Release 0.3.0 has these bugs too.

An image had only the rank's descriptors, and a restore shared a description with the wrapper only under its inherited number.

## Fix

A cut saves the offsets and staged names of the files and working directories that the rank's ancestors have held since `MPI_Init`, and which
descriptor of the rank shares each description. Before the reset, a restore repeats each rename or removal of such a file, and
makes the agent rename the handle of such a directory. It then sets the offsets, and shares the descriptions again.

A file whose first name another one has taken gets a temporary name first; without that, an exchange of two logs unlinked one.

Renaming the directory itself during the restore failed with `ENOTEMPTY`, because the resumed epoch already has the target.

Left: a rename before `MPI_Init`, or in a temporary directory; a descriptor of a directory; the working directory of a script that has removed
and created it, if the rank then renames it and creates another with that name; and ranks with regions.

## Cost

Per cut, a few reads in `/proc` for each such handle, and one request to the agent for a working directory below the launch directory.
Unmeasured. Nothing for a rank without a wrapper.

## Test

Cases `wrapper-descriptor-misses-earlier-steps` and `wrapper-handles-follow-earlier-steps`.
