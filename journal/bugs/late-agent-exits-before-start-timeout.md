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

The agent gives up after 3 failure timeouts only if every seed and recorded voter has refused it or has no job. Otherwise it waits
for the start timeout. See [discovery-design.md](../discovery-design.md).

## Cost

If the hosts of a killed job are silent, an agent without `--continue` reports that job after 120 s instead of 6 s.

## Test

Case `late-agent-exits-before-start-timeout`. The unit test
`an_agent_that_must_not_bootstrap_gives_up_early_only_if_no_voter_is_silent`.
