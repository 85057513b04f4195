# A port that drops large packets hung the ranks

## Found by

Tester of the control plane.

## Symptom

No node was fenced, and the job made no progress.

## Cause

Links were judged by small pings.

## Fix

The pings that test a link carry 9,216 bytes. They block the control connection on such a link, so the rules for silent
nodes and broken links apply.

## Cost

A stalled node sends about 74 kB/s of pings at the default timeout (computed).

## Test

The case `mtu-black-hole-fences-no-node`.
