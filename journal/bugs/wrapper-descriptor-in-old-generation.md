# A wrapper wrote to a lost generation's file

## Found by
tester of the C, Fortran and Rust APIs

## Symptom
What a script printed after its Rust program was missing on the surviving ranks.

## Cause
A rollback in place moved only the rank's own descriptors.

## Fix
The supervisor relaunches a rank whose process is not the one that it started.

## Cost
Such a rank is relaunched, so it repeats create_state at each recovery; not measured.

## Test
The case `wrapper-descriptor-in-old-generation`.
