# A name from `mktemp` or `$$` is published twice (open)

## Found by

The developer of an earlier fix, as its remainder.

## Symptom and cause

If a wrapper stores the name both before and after the program, a job with a restore leaves the first name and a symbolic
link with the new one. No content is lost, and both stored names lead to it.

## Fix

Open; nothing was built. Published output has the first name and the repeated shell's memory the new one, so either alone leaves a
dangling reference. A fix must repeat the shell's process id, clock and random bytes, or save the shell itself.

## Test

Case `repeated-random-name-published-twice`, which is expected to fail.
