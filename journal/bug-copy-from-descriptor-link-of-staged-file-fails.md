# Copy from descriptor link of staged file fails

## Found by

Tester of fixes.

## Symptom

No fault. 'cp /dev/stdin copy < source' or 'install /dev/fd/3 copy 3< source', where the job has written source.

Expected: A copy. Got 'skipping file /dev/stdin, as it was replaced while being copied', status 1 of that command, and
no file.

Frequency: 4 of 4; control 0 of 1. 4d09dfa5 and test-core have it too..

## Cause

From reading: stat through /dev/stdin or /dev/fd/N gives the logical identity or the working copy's, and fstat of the
opened descriptor the other one; cp compares them. By name, the same comparison succeeds.

## Fix

Open. The finder proposes: Give stat of a descriptor link the identity that the following open and fstat report.

## Test

Case `copy-from-descriptor-link-of-staged-file-fails`, which is expected to fail.
