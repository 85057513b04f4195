# Verify without staging overwrites restart

## Found by

Tester of upgrades and verify.

## Symptom

`respare verify --no-stage-relative-paths` in a run directory whose program reads and replaces `restart`.

Expected: `restart` is unchanged, or the option is refused. Got: each of 5 runs overwrites it, no copy is kept, nothing
warns, and the correct program fails as nondeterministic.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

tools/cli/src/verify.rs, list_run_arguments and create_supervisor_config pass the option on. Without the preloaded
library, node/staging/src/originals.rs, save_originals is never called.

## Fix

With that option the runs use a copy of the launch directory (tools/verify/src/launch_copy.rs). After each run, the
files that it has changed move to its output, and are copied again. Read-only files and the neighbors of the directory
are symbolic links.

A refusal was rejected, since static programs have no other way to verify. So was a run in place with a restore
afterwards, which would also undo other writes in that directory, such as those to Slurm's output file.

A write by an absolute path, through a link, or to an existing neighbor still reaches the user's file. `verify` says so
at its start.

## Cost

One copy of the writable files of the launch directory. `verify` refuses if that needs over half of the free space.

## Test

Case `verify-without-staging-overwrites-restart`.
