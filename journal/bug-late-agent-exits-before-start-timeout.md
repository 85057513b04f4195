# Late agent exits before start timeout

## Found by

Tester of the core.

## Symptom

An agent with `--seeds` starts after its job, as after a reboot, and sees the job directory, but reaches no member for
12 s.

Expected: it waits for up to 120 s, and becomes a spare. Got: it exits with status 2 after 6 s, and says that the job
"is still running".

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

`Discovery::find_failure` (protocol/src/node/discovery.rs) returns `bootstrap_error` after 3 failure timeouts of
silence, and a running job always sets that error (`UnfinishedJob`).

## Fix

Open. The finder proposes: Give up early only if every seed and recorded voter refuses connections, or the job's locks
are free.

## Test

Case `late-agent-exits-before-start-timeout`, which is expected to fail.
