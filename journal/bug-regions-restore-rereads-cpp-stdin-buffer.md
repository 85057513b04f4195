# A restore of regions repeats what C++ has buffered of stdin

## Found by

The developer of an earlier fix, as its remainder; reproduced by a developer.

## Symptom

Steps read an `ifstream` of `/dev/stdin`. After a restore they get the first records again, with status 0.

## Cause

No system call and no public list shows the buffers of C++ or Python.

## Fix

A `filebuf` of libstdc++ opens a stdio stream, and refills its own buffer by a `read` of 8,191 bytes on that stream's descriptor.
For the job's stdin, the staging library shortens that call to one byte (`descriptors/stdin.rs`). A step's read then moves the
kernel's position, and the audit stops the job, as the manual says. A stream that only the initialization reads still works. One
line or one token per call would miss a step that reads less.

Cost, counted: with regions, one system call per byte that C++ reads from `/dev/stdin`.

Left: a stdin that is still a pipe when the rank starts, and [Python](bug-regions-restore-rereads-python-stdin-buffer.md).

## Test

Case `regions-restore-rereads-cpp-stdin-buffer`.
