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

Open. The finder proposes: Keep a marker that all users of the launch directory can see, such as
`.respare/pending-NAME`, while a committed plan is unpublished, with a lock that shows whether the job is alive. Refuse
with status 2 if it belongs to another user's dead job, and name the command that its owner must run.

## Test

Case `second-user-starts-on-partly-published-epoch`, which is expected to fail.
