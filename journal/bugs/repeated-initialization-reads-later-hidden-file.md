# Repeated initialization reads later hidden file

## Found by

Design review, then a tester.

## Symptom

With regions, the initialization reads a hidden file of 2 MiB with mode 600 outside the launch directory. A step appends
to it, and a worker dies.

Expected: the first length, as for a name without a dot, or a stop. Got: the later length and status 0.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

The filter `is_input` of `record_outside_input` (staging/src/initialization/outside_inputs.rs) drops the read, so no
original is kept.

## Fix

The read of a large private file sets its flag in the initial record, without a state or a copy. The state is written before the job's first change
(`add_private_input`), which then keeps the content with its mode. The user's own changes of such a file, as of credentials, stay visible and stop nothing.

## Cost

Counted: one `lstat` per changed outside name and seal, and one copy of such a file.

## Test

Case `repeated-initialization-reads-later-hidden-file`. It no longer accepts a stop.
