# A spare in a subdirectory was refused for its `--unprotected-directory`

## Found by

A tester, as a lead.

## Symptom

`--join --unprotected-directory ../trace` was refused, although the job had `trace`.

## Cause

The agent resolved the path after it had entered the job's launch directory.

## Fix

The launch record has the job's paths. The agent adopts one that names the same directory as its own, unless it has the
job's spelling.

## Cost

None.

## Test

The case `join-refuses-relative-unprotected-directory`.
