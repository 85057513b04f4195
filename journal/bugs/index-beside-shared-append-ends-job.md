# `PATH.idx` beside a shared `APPEND` path ends the job

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

The job ends with status 1: "the program has created ... beside the path".

## Cause

`adopt_segment_neighbors` adopts no file beside a shared name before the last cut, since other nodes may still use its path; see
`shared-output-sibling-ends-job.md`.

## Fix

Each call on `PATH.idx` now leads to a segment of `NAME.idx` with the same call and index, so nothing is left to adopt. Rejected: a path to
`NAME.idx` itself, which a truncating open would replace; a link at one node's cut, or a move during the seal, which race with slower nodes.

Replacing all segments with ordinary staged paths was not built. The released `APPEND` path is an empty file that a program may open with
`O_TRUNC`, ranks at different steps may share a `CREATE`, and both work without the preloaded library. A staged path has none of these properties.

## Test

The case `index-beside-shared-append-ends-job`.
