# A rejoined agent keeps the umask of the worker that it once replaced

## Found by

Tester of the fixes.

## Symptom

One worker's agent has umask 002, and all others 077. A spare replaces that worker, is fenced during a pause, rejoins, and
then replaces the other worker. Expected: that worker's file has mode 0600, as without faults. Got: 0664, with status 0.
It shows every time, and not with equal umasks. It is a regression of 7d64fb3d: neither the build before that nor 4d09dfa5
has it.

## Cause

`Worker::start` (supervisor/src/generation.rs) changes the umask of the agent's process only if
`plan.environment_changes.umask` is set. `Environment::list_changes` computes that against the umask at the agent's start,
so it is `None` although an earlier generation has changed the process's. Each generation has to set the worker's umask.

## Fix

The plan of each generation has the worker's umask.

## Cost

None.

## Test

Case `rejoined-agent-keeps-foreign-umask`.
