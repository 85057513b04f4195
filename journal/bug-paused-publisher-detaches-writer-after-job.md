# A paused publisher detaches another writer beyond the job's end

## Found by

Review of the code; reproduced by its fixer.

## Symptom

The publishing node pauses on another host while it appends to a file that another process holds open. That process's write after
the job's end does not reach the file.

## Cause

The successor gives the name to a copy, since the paused node can still write the old inode.

## Fix

Open. Giving the name back would let that node's pending append or truncation damage the result, and nothing revokes its
descriptor. Keeping the old inode under another name was rejected by argument: a network file system reveals no writer, so each
such failure would leave a stale copy of the whole file, and the line would still be missing under the right name.

## Cost

None.

## Test

The case `paused-publisher-detaches-writer-after-job`, which is expected to fail.
