# Slurm superseded agents exit with zero

## Found by

Tester of Slurm.

## Symptom

The first job starts its agents with its own `srun ... respare agent`, as in docs/slurm.md, and a second job runs
`respare run --take-over`. No fault.

Expected: the first script does not continue as after a success, or the take-over is refused. Got: every agent and
`srun` exit with 0, the script's next line processes the unfinished output, and the job is `COMPLETED`. With the
manual's segment script, that would move the running model's files and submit the next segment.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

tools/cli/src/agent/ending.rs, end_agent treats `AgentExit::Superseded` as a drain, and only a launcher calls
end_superseded_launch.

## Fix

A superseded agent exits with 75, unless a launcher has started it or it has joined as a spare.

## Cost

A script that starts its agents itself gets 75 in place of 0.

## Test

Case `slurm-superseded-agents-exit-with-zero`.
