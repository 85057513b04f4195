# A port that drops large packets hung transfers

## Found by

Tester of the data plane.

## Symptom

A recovery never ended, or no epoch was saved.

## Cause

Links were judged by small pings.

## Fix

The pings that test a link carry 9,216 bytes. They block the control connection on such a link, so the rules for silent
nodes and broken links apply.

## Cost

A stalled node sends about 74 kB/s of pings at the default timeout (computed).

## Test

The case `mtu-black-hole-hangs-transfers`.
