# `respare run` kills the reader of its own stdout

## Symptom

After `exec > >(gzip > log.gz); exec respare run ...` on one host, the log was empty and the status 0. It needs no fault.

## Cause

The launcher adopts the ranks of dead agents, and kills all its children when the job ends. A process that the shell had started before its
`exec` is such a child too.

## Fix

The launcher lists its children when it starts, and leaves those alone. An orphan that such a child leaves is still adopted and killed.

## Test

Case `inherited-reader-of-stdout-killed`.
