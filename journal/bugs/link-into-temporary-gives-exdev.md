# `link-into-temporary-gives-exdev`

## Found by

The developer of the parent fix; reproduced by a tester.

## Symptom and cause

- Remainder of outside-paths-wrong-errno.
- Class: loud failure. Priority: P2. Promise: the behaviour of mpiexec.
- Trigger: link() from the launch directory into a temporary directory of the same file system must succeed. The launch
- directory's parent is temporary. CONTROL=1 links within the launch directory.
- Expected success; got EXDEV. A link of a regular file out of a temporary directory, which the journal names, succeeded
- on s2.
- Cause: see journal/bugs/outside-paths-wrong-errno.md.
- Frequency: 10 of 10 on 84a14cb. The control passed 3 of 3. Not run on 0ff85c6.

## Fix

The target gets a copy, as for a link between staged names.

## Cost

That copy; not measured.

## Test

Case `link-into-temporary-gives-exdev`.
