# After a pause of the ranks, an outage of the file system never ends

## Found by

Tester of the core.

## Symptom

- **Trigger:** workers are cut off for over 6 failure timeouts (12 s by default), so that their agents stop their ranks, and the shared file
  system returns `EIO` at that time. That is what an outage of a switch does to a soft NFS mount or to Lustre. Both then work again.
- **Promise:** docs/operations.md: when such an outage ends, "the job rolls back, and publication resumes". G16, F7, F8.
- **Expected:** `outage_ended`, one rollback, and the output of `mpiexec`.
- **Got:** the workers report "NO FILE SYSTEM" for ever, although every call succeeds. The ranks stay stopped. After
  `--unrecoverable-timeout` (30 minutes) the job ends with status 1.
- **Frequency:** every time. Seeds 7310001 and 7310072 of the `promises` campaign hit it, although the errors had ended over 3 s before the network returned.
- **Control:** the same errors without the outage of the network pass.
- **4d09dfa5:** has the bug.

## Cause

After a pause, `request_rollback_after_pause` (supervisor/src/pause.rs) emits `RankFailed` at every tick of the watchdog. For each, `on_event` in
`spawn_supervisor` (agent/src/components.rs) calls `MountProbe::probe_before_error` (agent/src/mount_probe.rs). That renews `retained_until` by 5
failure timeouts whenever the *retained* `state.fault` is `Failed`, even if its own probe has just succeeded, and `report_fault` cannot clear a
retained fault. So the fault renews itself. The rollback that would end the repeated event waits for the end of the outage (`is_failure_postponed`).

## Fix

An error renews the retention only if its own probe has found a fault, or has not returned. It costs nothing.

## Test

The case `file-system-outage-never-ends-after-pause`.
