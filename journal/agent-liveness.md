# Liveness of the agent

All timings are from a 32-core host that other work kept at a load of 15 to 65. They are not reportable.

## False fencing
`--ranks 128 --failure-timeout 300ms --checkpoint-interval 20ms` with 16 MiB per rank on 4 CPUs had
fenced up to 14 live nodes. One 30 s run of each version, sampling the kernel stacks of all control threads:

| Longest wait of a control thread | Before | After |
|---|---|---|
| `mmap_lock` in a page fault | 0.98 s | not seen |
| `brk` | 0.26 s | not seen |
| futex | 0.12 s | not seen |
| Nodes fenced | 0 | 0 |

So the waits were reproduced, the fencing was not. The changes were measured only together:

- Ranks start with `clone(CLONE_VM | CLONE_VFORK)`. `fork` also write-protected every page of the agent,
  so the control thread faulted afterwards. `posix_spawn` cannot set limits or a parent death signal,
  and a trampoline executable would need a second `exec` and a channel for errors.
- A dispatcher thread starts all temporary threads, since a new stack needs the write lock.
- The control thread's heap is extended at the start and not trimmed. `M_TOP_PAD` was rejected: it
  applies to every arena, where transparent huge pages would turn it into resident memory.
- `MADV_POPULATE_READ` runs in 2 MiB calls.
- stderr goes through a bounded queue.

Before Linux 6.4 any page fault still takes the lock. A separate heartbeat process would avoid that,
but would vouch for a control thread that hangs.

## Panics
A panic in any thread kills the agent. Reporting a node fault instead would need the control thread, the
pool's mutex and the state after the panic to be sound, and the job already survives a crash.

## From a kill to the fence
A redial that raced with the closing listener stayed established, because the server spoke first. Now the
client does, and up to three TCP probes accompany a redial. `respare-bench fencing`, 2,000 kills each:

| ms | Before: median, p99, worst | After |
|---|---|---|
| A member that does not lead | 10.5, 28.0, 2,000.7 | 9.3, 24.4, 34.7 |
| The leader | 41.0, 73.2, 78.7 | 35.6, 61.9, 76.0 |

The leader's redial also hung at the end of a job, in the backlog of voters that waited for it. A job
of 10 steps under `respare agent --failure-timeout 5s` took 5.68 s, and now takes 0.26 s.

## MPI that the program hides
Ranks get both `PMI_FD` and the address of a loopback socket for PMIx. The server process starts at the
first connection, loads the library in the rank's memory map, and relays. Starting a server for every
program would cost a process per node and guess the library; relaunching after detection would run a
wrapper script twice. MPICH 5 aborts when it sees both interfaces, unless `MPIR_CVAR_PMI_VERSION` is set.
`PMIX_MCA_ptl_tcp_handshake_wait_time`, which PMIx 3.2 reads, makes PMIx 4 print a warning, so it is not set.

## Descendants of a rank
They were found by `/proc/PID/environ`, which a restored image replaces with that of an older generation.
An inherited descriptor does not survive Python's `subprocess`. The tag is now the soft `RLIMIT_LOCKS`.
