# A shared APPEND overwrote the file under mpiexec

## Found by

Tester of the C, Fortran and Rust APIs.

## Symptom

A history had 16 of 320 bytes.

## Cause

Without an agent, every shared request returned the name itself.

## Fix

Each step's record gets a file of its own, which the last rank to leave the step appends. Left: an
unprotected shared CREATE keeps the tail of a longer, older file.

Also left: a record is split if one rank finalizes before another first asks for the name. A barrier in
`respare_finalize` prevented that, but deadlocked programs that communicate after that call.

## Cost

Outside respare, a shared APPEND needs `flock`.

## Test

The case `unprotected-shared-append-overwrites`.
