# Restarted agents ran a job a second time

## Found by

Tester of open leads.

## Symptom

Without a shared file system, a restarted and partitioned seed started the running job again.

## Cause

A free lock on the host's own disk counted as the death of all agents.

## Fix

Without a shared file system, every agent records the voters' addresses. Its successor releases the job only if none of
them is still in it and most of them answer or refuse the connection. Requiring all seeds was rejected, since the job
survives the loss of all seeds.

## Cost

If most of a killed job's voters are unreachable, the next job in that directory exits with status 2 until the user
removes the named file.

## Test

The case `restarted-seed-runs-job-twice`.
