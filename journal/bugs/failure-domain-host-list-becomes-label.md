# Failure domain host list becomes label

## Found by

Tester of upgrades and verify.

## Symptom

A line lists hosts with a comma, as `sinfo` prints them: "node[01-04],gpu[01-02] rack1".

Expected: the label "rack1", or an error. Got: the first hosts silently get the label "gpu[01-02] rack1", so they count
as another domain than the other hosts of rack1. Only a listed host after the comma would get an error.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

tools/cli/src/domains.rs, find_host_label ends the host column at the first comma outside brackets, and a label may
contain blanks.

## Fix

A comma continues the list of hosts if the next word has a digit, the line has no quotes, and a label follows.
`node01,rack 2` and `node01,rack2` remain a host and its label.

## Cost

`node01,rack1 u12` now gives the label `u12`; quote such a label.

## Test

Case `failure-domain-host-list-becomes-label`. The unit test `reads_lines_as_typed` has further lines.
