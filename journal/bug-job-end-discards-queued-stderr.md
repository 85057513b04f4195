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

Open. The finder proposes: Wait for each running agent's exit while its flush makes progress. `queue_text`
(node/agent/src/diagnostics.rs) also drops text above 16 MiB in place of blocking the rank: 4 ranks of 500,000 lines
lost 40 MB to a regular file, with the notice "stderr was blocked". That limit is not documented.

## Test

Case `job-end-discards-queued-stderr`, which is expected to fail.
