# Nfs squashed user skips killed publication

## Found by

Tester of the operator's tools.

## Symptom

The file system maps the user to another id: root on an NFS export with the default `root_squash`, or by the code any
user with `all_squash`. A job without `--output-directory` is killed between a commit and the end of its publication.
The same user starts the next segment.

Expected: history / restart "1 2 3 / 3". Got: "1 2 2 / 2", status 0, no message. No later command ever publishes that
saved epoch.

Frequency: 3 of 3; control (an unprivileged user) 0 of 2.

## Cause

tools/cli/src/job_directory.rs, complete_killed_publications keeps only the job directories whose owner equals
geteuid(). has_other_owner in the same file already handles a mapped id, but is not used there.
second-user-starts-on-partly-published-epoch is another effect of that line, and needs a larger fix.

## Fix

`complete_killed_publications` uses `has_other_owner`, which finds a mapped id through a new file.

## Cost

One temporary file per job directory whose owner is not the user's id.

## Test

Case `nfs-squashed-user-skips-killed-publication`.
