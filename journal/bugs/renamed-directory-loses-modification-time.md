# A renamed directory loses its modification time

## Found by

The developer of an earlier fix, as its remainder.

## Symptom and cause

A rename creates the directories of a tree anew. 0ff85c6 lost their times within the launch directory, and kept them
across a temporary directory only because `mv` copied the tree after `EXDEV`.

## Fix

Each new directory gets the old one's time. The publisher applies such a time at the job's end, so it now drops it when
a later epoch creates, replaces or removes an entry of that directory.

## Cost

One `utimensat` per moved directory, and one marker lookup per changed directory and epoch; not measured.

## Test

Case `renamed-directory-loses-modification-time`.
