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
harmless. Later reads in one second, inherited and duplicated descriptors, and files that the job has replaced have their own
entries, journal/bugs/*-misses-user-edit.md.

## Cost

One request to the agent for each second in which a rank reads a working copy; not measured.

## Test

Case `open-descriptor-misses-user-edit`.
