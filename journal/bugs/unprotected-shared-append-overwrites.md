# A shared APPEND overwrote the file under mpiexec

## Found by

Tester of the C, Fortran and Rust APIs.

## Symptom

A history had 16 of 320 bytes.

## Cause

Without an agent, every shared request returned the name itself.

## Fix

Each step's record gets a file of its own, which the last rank to leave the step appends.
For a shared CREATE and late ranks, see unprotected-shared-create-keeps-old-tail.md.

## Cost

Outside respare, a shared APPEND needs `flock`.

## Test

The case `unprotected-shared-append-overwrites`.
