# A pointer names a mix of two restarts during a publication

## Found by

A test of alternating restarts without pauses, which compared the published files with their pointer.

## Symptom

One epoch overwrites restart B in place, then A, and ends during the next overwrite of B. The pointer names A before and after that epoch. While the files of A are
replaced one by one, a reader finds some of the old restart and some of the new. The files are right once the epoch is published.

## Cause

In the program, the pointer has named B meanwhile. That version of B no longer exists, and its last content can be torn, so the pointer [must not name it](../replay-limits.md).

## Fix

Open. It needs the overwritten bytes of B, or the removal of the pointer for that time.

## Test

The case `pointer-names-mixed-restart`, an expected failure.
