# With regions, a directory had no placeholder beside thousands of other files

## Found by

The list of known issues.

## Symptom

By reading: a worker has over 4,096 temporary files of earlier steps. After its loss, the copy of a directory with few of them succeeds without them.

## Cause

The saved paths were the first 4,096 by checksum.

## Fix

They are taken in turn from each directory and extension. Cost: one sort per seal. Left: a selection by another pattern, and a directory from `mktemp`.

## Test

The unit test `each_directory_keeps_a_path_beyond_the_limit`.
