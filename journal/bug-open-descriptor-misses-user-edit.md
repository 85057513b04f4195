# An open descriptor missed the user's edit

## Found by

Journal; reproduced by a tester.

## Symptom

A rank that had opened an input for reading and writing read its old content after an edit.

## Cause

A working copy was compared with its original only at a call with its path, and at a cut.

## Fix

The first `read`, `pread` or stream read after an `open`, and the first in each later second, lets the agent update an
unchanged copy in place. Ending the job at `close` was rejected, since an edit between the read and the close is
harmless. Open: A descriptor still reads old content until the next checkpoint if it was read earlier in the same
second, is inherited or duplicated, or belongs to a file that the job itself has replaced.

## Cost

One request to the agent for each second in which a rank reads a working copy; not measured.

## Test

Case `open-descriptor-misses-user-edit`.
