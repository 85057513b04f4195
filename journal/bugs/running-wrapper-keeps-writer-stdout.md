# A restart writer's stdout is kept behind a running wrapper

## Found by

Tester of the fixes.

## Symptom

With regions, behind a wrapper without an image, the program prints through a second descriptor of stdout: a `dup`, or an
open of `/dev/stdout`. docs/integration.md promises "The writer's stdout and a redirected stderr are discarded". Expected:
no line of the writer. Got: one per epoch, so stdout depends on the epochs. It shows every time, and not without the
wrapper. It is a regression of 832335e0: neither the build before that nor 4d09dfa5 has it.

## Cause

With `has_running_wrapper`, `discard_stdout` (output-client/src/regions/mod.rs) redirects only descriptors 1 and 2 to
`/dev/null`, and `keep_stdout` then keeps all that has entered the pipe through any other descriptor of the rank.

## Fix

Every other descriptor of the pipe leads to a memfd while the writer runs (`stdout_duplicates.rs`). Only those that still lead there
are put back, since the writer can close one and reuse its number.

## Cost

One listing of the rank's descriptors per epoch, behind such a wrapper only. Not measured.

## Test

Case `running-wrapper-keeps-writer-stdout`.
