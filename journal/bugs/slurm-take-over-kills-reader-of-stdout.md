# Slurm take over kills reader of stdout

## Found by

Tester of Slurm.

## Symptom

The script pipes `respare run` to a filter that needs a moment for its last input, here a shell loop that adds a time to
each line, and a second job takes the program over. No fault. The take-over's own epoch releases a whole interval's
stdout just before the switch.

Expected: 7,500 lines, as without the take-over. Got: about 3,790 lines, since the whole content of the pipe is lost, no
warning, and status 0. The ranks' logs are removed at the end, so the lines are in no file.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

tools/cli/src/run/take_over.rs, end_superseded_launch closes stdout and calls `scancel` at once. The shell dies of
SIGTERM, respare exits, and Slurm kills the filter with unread text in its pipe.

## Fix

`close_output_pipes` (run/pipeline.rs) closes stdout and stderr where they are pipes, finds their readers and those
readers' own readers in `/proc`, and waits for their exit before `scancel`. It stops waiting once they have been
inactive for 30 s, or for 2 s if the pipe is empty and has another writer, as after `exec > >(tee log)`, and after 30
minutes in any case. The ranks' logs are then kept.

## Cost

The two jobs overlap for as long as the filter needs.

## Test

Case `slurm-take-over-kills-reader-of-stdout`.
