# `late-wrapper-background-writer-repeats-writes`

## Found by

The developer of the parent fix; reproduced by a tester.

## Symptom and cause

- Remainder of wrapper-background-process-not-refused.
- Class: wrong result. Priority: P1. Promise: B11.
- Trigger: A background process of the wrapper appends one line to a log once it gets a lock. In the repeated wrapper, it
- gets the lock only after the restore. The log must have one line. CONTROL=1 kills no node.
- Expected one line; got status 0 and two.
- Cause: see journal/bugs/wrapper-background-process-not-refused.md.
- Frequency: 10 of 10 on 84a14cb. The control passed 3 of 3. Not run on 0ff85c6.

## Fix

An image holds the number of the script's background processes. A restore waits up to 5 s until no more run. If there was none,
those that still run repeat completed work, so their opens that append to an existing file lead to `/dev/null`.

Left: after that time, writes through a held descriptor and updates of a counter are repeated, as are appends beside a monitor
or by an orphaned process.

## Cost

One request per rank and cut, and up to 5 s per restore of such a script.

## Test

The case `late-wrapper-background-writer-repeats-writes`.
