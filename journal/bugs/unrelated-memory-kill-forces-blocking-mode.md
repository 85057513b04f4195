# An OOM kill in another cgroup puts the job into blocking mode for good

## Found by

Tester of the core.

## Symptom

- **Trigger:** any process of the host, such as another user's job, is killed at its own cgroup's limit. At any later time of that generation, which can
  last for hours, a rank gets SIGKILL. By the code, a crash behind a wrapper, or a rank that respare kills because it was stopped, does the same.
- **Promise:** docs/data-plane.md: `auto` chooses the first mode that fits, anew for each epoch, and packs from then on only if "the OOM killer ends a rank".
- **Expected:** background epochs, as the state takes 4 of 300 MiB, and the job's cgroups have had no OOM kill.
- **Got:** every later epoch is blocking and packed, so the ranks stand still for each whole encoding, and no epoch is incremental. No message says why.
  By the code, three such kills without a new epoch also replace the worker or end the job with "not enough memory".
- **Frequency:** every time.
- **Control:** without the other process, the job stays in background mode.
- **4d09dfa5** has the bug.

## Cause

`MemoryKillMonitor::record_event` (agent/src/memory_kills.rs) compares the host's `oom_kill` of `/proc/vmstat` with its value at the start of the generation. It
uses neither the count of the agent's own cgroup nor a recent sample. The log then keeps `memory_kill_epoch_count` for ever.
journal/bugs/memory-kill-behind-wrapper-counts-as-crash.md gives the cost of such a mistake as one packed epoch.

## Fix

The monitor reads `oom_kill` of the agent's own memory cgroup, which its ranks inherit, and which also counts the kills of the host's
OOM killer. Only an agent without such a file, as in the root cgroup, still uses the host's count. A rank that a wrapper moves to a cgroup
outside the agent's counts as killed, not as out of memory.

## Test

The case `unrelated-memory-kill-forces-blocking-mode`.
