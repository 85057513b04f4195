# Mpi launcher variables are overridden

## Found by

Tester of clients.

## Symptom

The command of `--mpi-launcher` sets a variable that respare also sets: `-x LD_PRELOAD=...` or `-genv LD_PRELOAD ...`,
`--mca btl ...`, `--mca btl_tcp_if_include ...`. No fault.

Expected: the result of the same mpiexec command (result=9 btl=self,tcp). Got: status 0 and no warning, without the
preloaded library and with respare's defaults (result=2 btl=^ofi,openib,uct,usnic). The launcher's `-wdir` is ignored
too (not in the case).

Frequency: 3 of 3; control 0 of 1.

## Cause

`Proxies::configure_rank` (node/process-manager/src/launcher/mod.rs) drops every handed-over variable that the command
already has. These include respare's own LD_PRELOAD and all results of `set_default`, which has seen only the agent's
environment.

## Fix

`Proxies::apply_variables` runs before respare sets any default, so the launcher's variables count as the user's. Its
`LD_PRELOAD` replaces the inherited list, and respare's libraries follow it.

The launcher's `-wdir` is still ignored, and is a known issue: a proxy's directory does not show whether the user or the
launcher's fallback has chosen it.

## Cost

None.

## Test

Case `mpi-launcher-variables-are-overridden`.
