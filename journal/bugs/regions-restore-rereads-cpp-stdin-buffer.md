# A restore of regions repeats what C++ has buffered of stdin

## Found by

The developer of an earlier fix, as its remainder; reproduced by a developer.

## Symptom

Steps read an `ifstream` of `/dev/stdin`. After a restore they get the first records again, with status 0.

## Cause

No system call and no public list shows the buffers of C++ or Python.

## Fix

Open; an attempt was undone. A `filebuf` of libstdc++ refills its buffer by a `read` of 8,191 bytes on the descriptor of a stdio stream.
For the job's stdin, the staging library shortened that call to one byte, so that a step's read moved the kernel's position, and the audit stopped the job.
The case passed, but [`readsome` then gave one byte](regions-cpp-readsome-returns-one-byte.md), a wrong result without any fault, and parsing
was 15 times slower. The first refill comes before anything shows whether the stream will stay open. One line or one token per call would miss a step that reads less.

## Test

Case `regions-restore-rereads-cpp-stdin-buffer`, which is expected to fail.
