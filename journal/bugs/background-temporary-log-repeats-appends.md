# `background-temporary-log-repeats-appends`

## Found by

Tester of the fix of `elected-background-process-loses-appends`, from which it is a regression.

## Symptom and cause

- Class: wrong result, with status 0. Promises: B11, G2, O2.
- Trigger: a wrapper's background process appends to a `mktemp` file, and its repetition after a restore does so only after the program's end.
- That append and the process's later ones appeared twice.
- Cause: appends were counted by path, and the file gets the repeated script's name when the rank exits.

## Fix

A rank's appends to all temporary paths share one count (`staging/src/script_processes.rs`).

## Cost

None in time. An append to one temporary file can be taken for the repetition of an append to another, if a repeated
background process does other work than its first run.

## Test

The case `background-temporary-log-repeats-appends`.
