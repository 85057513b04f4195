# Restarted voters ran a job a second time

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

Without a shared file system, a restarted and partitioned seed started the job again once the voters that it knew were
replaced.

## Cause

It asked only those voters, although any member can become one.

## Fix

Agents record all members. The job counts as dead only if, in addition, fewer of them are silent than it has workers, or
at most one.

Left: a job that has moved to nodes which joined after the seed's death. To the seed, that job looks exactly like a
killed one, which the next job must be able to replace. A node normally joins through a seed, so requiring all seeds after an unfinished job would nearly
close the gap. It would also refuse the ordinary job that follows the crash of a seed, and the two runs share no file.

No rule at the seed can close it. Take a job whose recorded members are all gone except one silent host X. In one history X has crashed, the job is
dead, and the restart must run. In the other X is cut off, has admitted new nodes, and the job runs on them. The seed's disk and every message that it
gets are the same in both. A rule at the old job would have to refuse new nodes once most seeds are dead, and so end a job that is within its tolerance.

## Cost

After a kill, as many unreachable hosts as the job had workers make the next job exit with status 2 until the user
removes the named file.

## Test

The case `restarted-voters-run-job-twice`.

## Format

The record `voters-JOB` is now in postcard instead of text. No release has written it. A tester found that agents refuse the text
record of a killed job of an earlier development build as damaged, with status 2; remove that file.
