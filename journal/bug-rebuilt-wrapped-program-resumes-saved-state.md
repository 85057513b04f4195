# `rebuilt-wrapped-program-resumes-saved-state` (open)

## Found by

Tester of the command fixes.

## Symptom and cause

- Class: WRONG (silent, status 0). Priority: P0.
- Promises: B11, B12, G2.
- Trigger: `--snapshot regions -- env OMP_NUM_THREADS=1 ./model` (by the code, also numactl or a script). The user rebuilds the model, and one node is killed.
- Expected: final value 0.2074..., or a refusal. Got: status 0 and 0.92..., 0.90...: the new program continues the old state. Images are right.
- Cause: only the command's first word is held (cli/src/options.rs `inspect_program`).
- Possible fix: let the rank report the identity of /proc/self/exe (and its libraries) at respare_init, save it with the snapshot, and refuse another one at a restore.
- Frequency: 2 of 2 on 5d84d05; control 0 of 1. 0ff85c6 has it too: the fix of rebuilt-program-resumes-saved-state is incomplete.
- journal/bug-rebuilt-program-resumes-saved-state.md lists this under "Left"; this script can be its expected-failure test.

## Fix

None has been attempted.

## Test

Case `rebuilt-wrapped-program-resumes-saved-state`, which is expected to fail.
