# A replacement ignores a variable that the launcher sets

## Found by

Tester of the fixes.

## Symptom

`--mpi-launcher` sets a variable, as in `mpiexec -x MODEL_INCREMENT=100` or `env OMP_NUM_THREADS=4 srun`. Agents with
`--seeds` start before the job and have different values of that variable. The worker dies. Expected: the rank gets the
launcher's value again, and the result is 20000. Got: it gets the value of the first worker's agent, which no rank had
before, and the result is about 2500, with status 0. It shows every time, and not without the kill. It is a regression of
7d64fb3d: neither the build before that nor 4d09dfa5 has it.

## Cause

`build_command` (supervisor/src/launch.rs) applies `environment_changes` with `Command::env`. `Proxies::apply_variables`
(process-manager/src/launcher/mod.rs) takes each variable that is set so for one of respare's or of the application, and
skips the launcher's value. The changes stand for the inherited environment, so the launcher's values must override them.
`replace_inherited_libraries` likewise compares `LD_PRELOAD` with the agent's own value, not with the changed one.

## Fix

`apply_variables` counts the values of the changes as inherited, also for `LD_PRELOAD`.

## Cost

None.

## Test

Case `replacement-ignores-launcher-variable`.
