# Lowered descriptor limit refuses all cuts

## Found by

Tester of clients.

## Symptom

The program lowers its soft RLIMIT_NOFILE to 256 after MPI_Init. Limits of 1000 and 1024 work. Open MPI 4, images, no
fault.

Expected: saved epochs and status 0. Got: every cut is refused with "rank 0 holds descriptor 914 (/), but MPI needs
numbers 896 to 1023", and the status is 2. The program has opened no descriptor.

Frequency: 3 of 3; control 0 of 1.

## Cause

Descriptor 914 is one of respare's own placeholders (image-abi/src/placeholders.rs), which
`list_application_descriptors` reports as the program's. Inferred, not traced: the lower half's next descriptor should
replace that placeholder, the replacement fails above the soft limit, and the placeholder's identity is no longer
recorded.

## Fix

A placeholder keeps its record if its replacement fails, and the descriptor stays at its low number, which is safe in a process
that is not about to be restored. The audit's `poll` also stays within the soft limit.

## Cost

None.

## Test

The case `lowered-descriptor-limit-refuses-all-cuts`.
