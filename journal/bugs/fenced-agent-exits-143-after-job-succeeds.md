# A fenced agent exited with 143 from a job that succeeded

## Found by

Journal; reproduced by a tester.

## Symptom

`srun respare agent` would fail.

## Cause

An agent that is fenced after SIGTERM exited at once.

## Fix

It asks the job whether the signal was the whole job's, and if so waits for the outcome. The fault harness still accepts
143 from a fenced agent, because of the rest below.

Left: An agent that is cut off, or that leaves before the job has logged the SIGTERM, still exits with 143.

## Cost

None.

## Test

The case `fenced-agent-exits-143-after-job-succeeds`.
