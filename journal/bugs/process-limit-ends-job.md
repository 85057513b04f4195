# Process limit ends job

## Found by

Tester of scale.

## Symptom

An unprivileged user reaches `ulimit -u` for a moment while a job runs. In the case, another process of that user holds
the free tasks for 3 s. It also happened by itself, at the first epoch of 640 Open MPI ranks on 128 local workers with
`ulimit -u 4096`, after all ranks had started (1 of 1).

Expected: the epoch is repeated and the job finishes, since the program starts no process or thread. Got: three agents
panic with "OS can't spawn worker thread", and the job ends with status 3, "cannot recover". The large job ended with
status 1, "cannot start a thread to publish output".

Frequency on 4d09dfa5: 4 of 4; control 0 of 2.

## Cause

`allocate` (node/transfer/src/engine.rs:159) calls `spawn_blocking`, which panics on `EAGAIN`, and a panic kills the
agent. node/staging/src/background.rs:252 starts a thread for each publication task, and makes its failure a fatal
`OutputError`.

## Fix

Work for which no thread can start runs on a thread that exists. See [resource-limits-design.md](../resource-limits-design.md).

## Cost

An agent keeps its idle helper threads, at most one per rank and a few more, and a spare or parity node has one more thread.

## Test

The case `process-limit-ends-job`.
