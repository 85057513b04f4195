# Truncated process name prevents forced cuts

## Found by

Tester of outside interfaces and permissions.

## Symptom

the executable's name is valid UTF-8, with a multibyte character across its 15th byte, such as "simulation_maré". The
rank computes for 12 s without an MPI call.

Expected: forced cuts, as with the name "simulation_mare". Got: no epoch during the 12 s.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

node/supervisor/src/late_cut/rank_thread.rs, sample_thread. Linux truncates the name to 15 bytes, procfs's status()
rejects the invalid UTF-8, and the rank then never counts as silent (inferred). classify_activity treats it as busy, so
its hang would not be detected either.

## Fix

Open. The finder proposes: parse /proc as bytes. Other strict parsers: mountinfo() in
core/shard/src/available_memory.rs, where one mount point that is not UTF-8 hides all cgroup limits; maps() in
supervisor/src/interception.rs and staging's saved_progress.rs; status() in tools/cli/src/run.

## Test

Case `truncated-process-name-prevents-forced-cuts`, which is expected to fail.
