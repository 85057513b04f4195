# `flock` did not exclude other holders

## Found by
Tester of files.

## Symptom
An exclusive lock succeeded although an outside process, a reader or a rank of another node held one.

## Cause
The lock was on a working copy, or on one node's listing of a directory. A reader also lost its locks when its descriptor moved to a
working copy.

## Fix
The process locks its own descriptor, and the agent then takes the locks that `/proc/PID/fdinfo` lists on the published inode. On a
conflict the process undoes its lock. A thread polls for closed descriptors.

A first attempt (a8164f3) was undone, because programs conflicted with the job's own locks: see `closed-directory-keeps-flock.md`,
`output-path-flock-conflicts-with-itself.md` and `flock-follows-replaced-file.md`. Now an agent first locks a file of its
generation and one of the job, so a conflict shows its holder. It waits for an agent that has yet to notice a `close`, and ignores a
fenced one. Only a working copy with the identity of the published file is extended. A second descriptor in the process would not suffice,
since `flock -n 9` exits while its shell keeps the lock.

Left: a lock does not publish the writes that it guards, so a file that another holder changes too ends the job with status 1. Another
process can take a lock during a recovery, and the restored rank then holds it too. A lock through `syscall` is not extended.

## Cost
Each lock call on a working copy is a request to the agent: about 0.2 ms for a lock and its release on a local disk, and several
round trips on NFS (not measured). A file that is locked is updated in place. A nonblocking call takes 2 s to fail if another node
holds a directory, or if a reader of the published file meets the job's writer.

## Test
The cases `file-lock-not-exclusive`, `locks-exclude-ranks-and-other-process`, `held-flock-excludes-other-process`, and, against a
regression, `paused-node-keeps-published-file-locked`.
