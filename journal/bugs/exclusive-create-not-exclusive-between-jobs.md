# Two jobs could both create one name exclusively

## Found by
Tester of open leads.

## Symptom
Two jobs claimed the same ensemble member with `mkdir` or `O_EXCL`.

## Cause
Existence was tested only in the job's own view.

## Fix
An exclusive creation looks into the staging directories of the user's other jobs. If one has created or removed the name, the call requests
an epoch from that job, and waits until the change is published. It then sees the name, and all that was written before it. A marker
decides between simultaneous calls.

A first attempt (a8164f3) answered `EEXIST` for an unpublished name, which `stat` and `open` then missed. It was undone; see
`other-job-hides-existing-file.md` and `other-job-removes-working-directory.md`.

Left: the call continues after 15 s, with a warning, since two jobs that run `mkdir -p out` must not fail or deadlock. It does not wait
after a lookup has found the name absent, since `cp` and `[ -d out ] || mkdir out` rely on that answer. It finds only jobs without
`--output-directory` that were launched in its own launch directory or in an ancestor of the name.

## Cost
Each exclusive creation lists `.respare` in the name's ancestors, and makes several lookups for each other job; not measured. A contended one
costs the other job an epoch, and takes 0.5 to 15 s. Worker 0 looks for a request twice per second.

## Test
The cases `exclusive-create-not-exclusive-between-jobs` and `simultaneous-jobs-claim-each-task-once`.
