# Regions reopened stdin starts at first byte

## Found by

Tester of clients.

## Symptom

With regions, and a stdin that has ended before the start, rank 0 or its wrapper opens /dev/stdin a second time.

Expected: it continues at the next byte, as under mpiexec. Got: the first byte again, with status 0.

Frequency: every run.

## Cause

Stdin is then a file. A pipe was tried, and refused programs that read /dev/stdin once; see
bug-regions-refuse-input-from-dev-stdin.md.

## Fix

Open. The finder proposes: Use a pipe, and let the audit know which bytes were read through descriptor 0.

## Test

Case `regions-reopened-stdin-starts-at-first-byte`, which is expected to fail.
