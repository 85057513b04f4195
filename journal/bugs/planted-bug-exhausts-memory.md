# A planted bug makes the simulator exhaust the memory

## Found by
CI at 64eb3d45, in which `every_planted_bug_is_caught` grew to 37 GB.

## Symptom
With "a worker is replaced although the voters have lost the file system too", one poll of a leader never returns.

## Cause
The planted bug proposes to fence a worker that the job cannot lose. The state ignores that entry, so the leader proposes it again.
With `--parity 0` the only voter commits at once, and `poll_timers` loops until there is no proposal. Without the planted bug,
`find_worker_without_mount` requires `can_lose`, which implies both conditions of `fence_member` (by reading).

## Fix
A poll makes at most 256 proposals, so that no such mistake can block an agent's event loop. The simulator reports a violation
if the log grows by 10,000 entries without an event.

## Test
`every_planted_bug_is_caught`.
