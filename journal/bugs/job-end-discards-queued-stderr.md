# Job end discards queued stderr

## Found by

Tester of scale.

## Symptom

A job on one host succeeds while an agent still has stderr in its queue. The case prints 0.9 MB, and the reader takes 80
KB/s without a stall. With stderr in a regular file, 4 ranks that print 50,000 lines each at their end also lost 9% and
23% (2 of 2).

Expected: all lines, as under `mpiexec`. Got: status 0, about 1,500 of 20,000 lines, no last message, and no notice.

Frequency on 4d09dfa5: 6 of 6; control (fast reader) 0 of 3.

## Cause

`is_job_over` (tools/cli/src/run/launcher.rs) is true at the first agent's `Succeeded`, and `kill_processes` then kills
the workers' agents before `flush_diagnostics` has ended. Inferred from the code.

## Fix

Before it kills its agents or its `srun` processes, `respare run` waits for their exit while their write counters in
`/proc` advance (run/stderr_writers.rs). Those of an agent are the counters of its stderr thread.

The limit of 16 MiB dropped text also for a reader that was merely slow. The supervisor now stops reading a rank's pipe
while 8 MiB are queued and stderr has taken anything in the last 10 s. Only a blocked stderr, which can lead to a dead
host, still loses text, with the notice.

## Cost

A slow reader slows the ranks and the end of the job down, as under `mpiexec`. A worker's agent that hangs at the end
delays it by one failure timeout.

## Test

Case `job-end-discards-queued-stderr`. `slurm-job-end-discards-queued-stderr` covers `srun`, and
`slow-reader-loses-stderr` the limit.
