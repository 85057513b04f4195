# Lock directory of last epoch is merged

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

The program and another process both create one directory as a lock, in the job's last epoch or between a checkpoint and its
publication. Both succeed.

## Cause

A directory appears only with its epoch. A lock and the common directory of an ensemble cause the same calls, so the publisher
merges them.

## Fix

Open; the publisher warns, with the name, unless `mkdir -p` has made the call. Two remedies were built, run and undone.

Creating the directory at the seal broke the order of files: after `echo line >> data; mkdir ready`, `ready` existed while the
line was unpublished. A killed job would also leave a lock that nobody holds.

A rollback of the last epoch made this case pass, but leaves the time between a checkpoint and its publication. By reading, it can
cost the members of an ensemble their restarts if all create one directory at their time limit, and a model that stops by its own
clock gets no signal that would tell.

## Cost

None.

## Test

Case `lock-directory-of-last-epoch-is-merged`, which is expected to fail.
