# The OOM killer ended a rank at every restore

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

Near the memory limit of one node, the job failed after 16 restarts, with an idle spare.

## Cause

The budget counts the copies of the state, and cannot know the program's peak between two cuts. A killed rank was always
restarted on its node.

## Fix

After three SIGKILLs without a newly saved epoch, each with a rise of `oom_kill` in `/proc/vmstat`, the node reports a
lack of memory and leaves. If no node has enough, the status is 2 and the message names the cause.

## Cost

One read of `/proc/vmstat` per generation.

## Test

The case `repeated-memory-kill-replaces-no-node`, which emulates the kills and their count. It was not tried under a
real limit.
