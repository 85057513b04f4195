# A restore of regions repeats what C++ has buffered of stdin

## Found by

The developer of an earlier fix, as its remainder; reproduced by a developer.

## Symptom

Steps read an `ifstream` of `/dev/stdin`. After a restore they get the first records again, with status 0.

## Cause

No system call and no public list shows the buffers of C++ or Python.

## Fix

Open. A stop at every such open stream would end the programs that read it only in their initialization. See [the fix for
stdio](bug-regions-restore-loses-stdin-position.md).

## Test

Case `regions-restore-rereads-cpp-stdin-buffer`, which is expected to fail.
