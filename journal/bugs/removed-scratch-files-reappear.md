# Removed scratch files existed again after a restore

## Found by

Tester of images.

## Symptom

Finished tasks were processed twice.

## Cause

The agent forgot all but 256 removed paths, although the repeated script creates them again.

## Fix

Paths that a script has changed stay listed, also under the name that a restore gives them.

## Cost

Each image lists those paths.

## Test

The case `removed-scratch-files-reappear`.
