# Traffic that crossed a cut of regions was not refused

## Found by
journal; reproduced by a tester

## Symptom
A node kill changed the result, with status 0.

## Cause
A late and an early message between two ranks canceled; collectives and windows had no hooks.

## Fix
A message counts with a 64-bit weight from its tag and communicator, so the counts stay one per pair however many tags a program uses. A communicator's id derives from its parent's and its creation index, without communication. A rank refuses a cut with an active collective or partitioned request, or an unsynchronized one-sided operation.

That alone failed: the sender of an early message waited in the cut's barrier for its receiver, so the counts were never compared. A rank now leaves the barrier after a timeout. Its epoch is checked and then aborted, and the timeout grows. Skipping the barrier for programs without windows was rejected, since regions can lie in any shared memory.

Left: Where ranks must wait at a cut (blocking mode, a redirected stdout), an early message prevents epochs instead of ending the job. Crossings stay undetected with a static or late-loaded MPI. See also regions-detect-crossing-on-derived-objects.md.

## Cost
A hash and a map lookup per message under regions, and one aborted epoch per generation if a cut takes more than 5 s; not measured.

## Test
The case `regions-miss-crossing-messages`. `regions-distinguish-communicators` covers communicators, and operations that must be accepted.
