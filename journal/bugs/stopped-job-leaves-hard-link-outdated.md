# A job that stopped early left a hard link outdated

## Found by

The developer of [the fix for hard links](lost-publisher-truncates-other-links.md).

## Symptom

The publishing node was lost while it updated a file with a hard link that no search found. The job was later interrupted or
killed, and that link kept its old or partial content.

## Cause

Only the last epoch completed displaced files. The end of the job removed them, also with what another process had appended since
the last publication.

## Fix

`complete_displaced_files` makes that last check when a job ends without complete output, and when the next command finds it
dead. A marker keeps later commands from repeating it.

Left: such a link is partial until then.

## Cost

One more lookup per job directory and command.

## Test

The case `stopped-job-leaves-hard-link-outdated`.
