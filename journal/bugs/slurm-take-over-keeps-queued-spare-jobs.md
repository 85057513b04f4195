# Slurm take over keeps queued spare jobs

## Found by

Tester of Slurm.

## Symptom

A job with `--spares-on-demand` loses its batch host, the requested spare is still queued, and a second job takes the
program over.

Expected: no job is left. Got: 5 spare jobs for the 1 missing node stay queued after the program's end. If they start
earlier, they join as surplus spares (8 instead of 3 in one run).

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

Only the old launcher withdraws them (tools/cli/src/run/observer.rs, find_ending_without_job); the `Superseded` branch
of end_agent does not, and the second command cancels only its own name. Each node of the second job also answers the
open request, which is then made again (core/protocol/src/state/membership.rs, admit_candidate).

## Fix

The second command withdraws the spare jobs of all other launches, after the switch and again at the job's end. A node
of a waiting launch answers no request.

## Cost

One `scancel` per earlier launch, twice.

## Test

Case `slurm-take-over-keeps-queued-spare-jobs`.
