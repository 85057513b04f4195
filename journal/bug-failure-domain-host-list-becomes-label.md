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

Open. The finder proposes: If a line has both a comma and a later blank, and the word after the comma looks like a host
or a range, read a host list or refuse the line. "node01 rack1 u12" likewise gives each node its own domain.

## Test

Case `failure-domain-host-list-becomes-label`, which is expected to fail.
