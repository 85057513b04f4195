# Traffic that crossed a cut of regions was not refused

## Found by
journal; reproduced by a tester

## Symptom
A node kill changed the result, with status 0.

## Cause
A late and an early message between two ranks canceled; collectives and windows had no hooks.

## Fix
A message counts with a 64-bit weight from its tag and communicator, so the counts stay one per pair however many tags a program uses. A communicator's id derives from its parent's and its creation index, without communication. A rank refuses a cut with an active collective or partitioned request, or an unsynchronized one-sided operation.

Left: Crossings stay undetected with a static or late-loaded MPI, for an open exposure epoch, and between equal tags on communicators from MPI_Comm_idup, MPI_Comm_create_group or MPI_Intercomm_create.

## Cost
A hash and a map lookup per message under regions; not measured.

## Test
The case `regions-miss-crossing-messages`. `regions-distinguish-communicators` covers communicators, and operations that must be accepted.
