# A paused publisher detaches another writer beyond the job's end

## Found by

Review of the code; reproduced by a developer.

## Symptom

The publishing node pauses on another host while it appends to a file that another process holds open. That process's write after
the job's end does not reach the file.

## Cause

The successor gives the name to a copy, since the paused node can still write the old inode.

## Fix

Open. Two remedies were built and run.

- Giving the name back at the job's end passes the case. A publisher that was stopped just before its `write`, and continued once the name was back, then left
  `header job_line job_line` with status 0. Nothing revokes its descriptor, so that trades a lost line for a wrong result.
- Keeping the old inode in `unpublished` still fails the case, since the line is not under the file's name. A network file system reveals no writer, so each
  such failure would also leave a stale copy of the whole file.

## Cost

None.

## Test

The case `paused-publisher-detaches-writer-after-job`, which is expected to fail.
