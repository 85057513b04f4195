# Freopen with null path escapes staging

## Found by

Tester of outside interfaces and permissions.

## Symptom

the program opens a file for reading, and changes the stream's mode with freopen(NULL, "a", stream) to append a line,
once per step. No failure is needed.

Expected: 240 lines, 2,057 bytes. Got: status 0 and no warning, but only the about 20 lines that precede the first
epoch. With a kill, another 20 or so follow the restore.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

preload/staging/src/functions/opening.rs, freopen. A null path is not forwarded, and glibc's own open of /proc/self/fd/N
passes unstaged, because the thread is inside a ForwardedCall. The agent therefore never learns of the writer
(inferred).

## Fix

A null path is staged as an open of `/proc/self/fd/N`, which is what glibc opens. That needed the fix of
[write-through-descriptor-link-escapes-staging.md](write-through-descriptor-link-escapes-staging.md) too.

## Cost

Counted: one request per such call.

## Test

Case `freopen-with-null-path-escapes-staging`.
