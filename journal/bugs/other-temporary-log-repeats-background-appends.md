# `other-temporary-log-repeats-background-appends`

## Found by

A tester of the fix of `background-temporary-log-repeats-appends`.

## Symptom

A wrapper's background process appends twice after a restore if another one has logged more lines to another temporary file
than in its first run. Release 0.3.0 repeats such appends too.

## Cause

That fix gives all temporary paths one count in `script_processes.rs`, so the other log uses up the count of the result.

## Fix

Each temporary path has its own count. A path without a saved count can be the new name of any other, so its limit is the
saved total of all temporary paths.

Left: once a process exceeds a count, its later appends to other files are kept too, since it may be doing new work.

## Cost

Temporary paths now count toward the 4,096 paths per rank. Not measured.

## Test

Case `other-temporary-log-repeats-background-appends`.
