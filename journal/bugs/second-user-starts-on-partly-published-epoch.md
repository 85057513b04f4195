# Second user starts on partly published epoch

## Found by

Tester of the operator's tools.

## Symptom

Two members of a group share a setgid launch directory (umask 002, no `--output-directory`). The first one's job is
killed between a commit and the end of its publication. The second one starts the next segment there.

Expected: The epoch is completed first, as for the same user and as with `--output-directory --continue` for the second
user, or the job is refused with the owner's name. Got: status 0 and no message. The program reads the old `restart`
beside the new `history`, which ends as "1 2 2" in place of "1 2 3". The first user's next command, at any later time,
then publishes the stale rest of that epoch between the second user's newer files (seen: a file of the old epoch
appears, with conflict warnings for the others).

Frequency: 3 of 3; control (same user) 0 of 1. 4d09dfa5 has it too..

## Cause

tools/cli/src/job_directory.rs, complete_killed_publications drops every job directory of another user ("Only its owner
can publish a job's files"). Such a directory has mode 700, so the command cannot even tell that a publication is
pending. docs/known-issues.md lists only files that the group may not read, and other file systems.

## Fix

The second user cannot read the plans, so no right result is possible: the command stops before its program starts, and
names the owner and the remedy. While a job changes files in a launch directory that others can write,
`.respare/NAME.publishing` is a hard link of its lock file. That shows both that an epoch is partly published and
whether the job is alive, so a running job refuses nobody.

A mode bit on the job directory would need no cleanup, but cannot tell a long publication from a dead job. Refusing for
every dead job directory would stop jobs that work today.

## Cost

Until the owner acts, every job of another user in that launch directory is refused, also one that reads none of the files.
Two `lstat` calls per publication, and in a shared launch directory a link and a removal (counted). Another user's start
waits 3 s if it meets a live publication.

## Test

Case `second-user-starts-on-partly-published-epoch`.
