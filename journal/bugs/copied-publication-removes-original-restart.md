# A copied job's publication removed the original's restart

## Found by
Tester of the operator's tools.

## Symptom
A job that wrote to `../restarts` was killed while it published. The next job in a `cp -a` copy of the experiment removed the original's
restart, and advanced the copy's pointer to one that only the original got.

## Cause
Plans have absolute paths for outside names, and only a job with remote staging directories was checked for being a copy.

## Fix
If the job's directory is no longer at its path, an epoch with outside names is abandoned with a warning, since a replay leaves a state of the
plain program at each step. Without a replay the command fails. Ending such a job changes no outside directory either.

Left: release 0.3.0 has not recorded the path, so a copy of its job is not recognized.

## Cost
The copy lacks the rest of that epoch.

## Test
The case `copied-publication-removes-original-restart`.
