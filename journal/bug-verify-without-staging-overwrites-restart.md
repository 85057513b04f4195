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

Open. The finder proposes: With this option, give each run its own copy of the launch directory, or refuse it before the
first run.

## Test

Case `verify-without-staging-overwrites-restart`, which is expected to fail.
