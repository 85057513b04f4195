# Forked child deadlocks in exit

## Found by

Tester of outside interfaces and permissions.

## Symptom

a rank forks a child that calls only _exit, while another thread is in dlopen or dlclose. No failure.

Expected: all 200 children exit, as under mpiexec. Got: a child blocks in _exit until the case's alarm kills it after 5
s; without that alarm the rank would wait in waitpid.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

preload/staging/src/mappings.rs, _exit, calls libraries::check_new_libraries and so dl_iterate_phdr, whose lock fork
does not reset (seen in the backtrace of the child). check_new_objects widens the race, since it makes requests to the
agent under that lock.

## Fix

A child of `fork` checks no libraries until it calls `dlopen` itself, also in `exit`. The parent checks those that the
child has inherited.

## Cost

One fork handler.

## Test

Case `forked-child-deadlocks-in-exit`.
