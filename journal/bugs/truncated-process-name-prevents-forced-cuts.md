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

`sample_thread` reads the thread's status as bytes. The other strict parsers that the cause names are unchanged.
See [the design](../late-cut-design.md).

## Cost

None.

## Test

Case `truncated-process-name-prevents-forced-cuts`.
