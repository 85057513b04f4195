# Freed restart files stayed resident

## Found by

Tester of the core.

## Symptom

After node crashes, a surviving worker's agent held up to 4.16 copies of its restart files. The budget allows for two.

## Cause

`into_parts` read the files into the heap on any background thread. With the agent's raised `M_MMAP_THRESHOLD`, freed
files stayed resident in that thread's arena.

## Fix

The files of one rank and epoch share an anonymous mapping, which is unmapped in the background when the shard is dropped.
Its length is not checked against the available memory: each file is removed once it is read, so the check would refuse
jobs that fit.

## Cost

Every epoch touches new pages for these files, off the stall; not measured.

## Test

The case `freed-restart-files-stay-resident`.
