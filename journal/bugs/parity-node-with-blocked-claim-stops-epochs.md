# Parity node with blocked claim stops epochs

## Found by

Tester of the core.

## Symptom

An agent joins, from a host that can read the shared file system but whose changes of it block, while a parity slot is
vacant. A healthy spare joins afterwards.

Expected: that node is replaced, and epochs continue. Got: no epoch for as long as the fault lasts (120 failure timeouts
here), with no outage and no fence.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

The node gets its role on admission, but `reconcile_node` (node/membership/reporting.rs) starts no transfer without its
claim. The pending repair keeps `can_open_epoch` false, and `find_worker_without_mount` considers only workers.

## Fix

A parity node starts its transfers without a claim, since it needs no file system. See [admission-design.md](../admission-design.md).

## Cost

None.

## Test

Case `parity-node-with-blocked-claim-stops-epochs`. Its first form blocked every change of that host. All hosts of a test share
one kernel, so the blocked probe kept the lock of the staging directory, and the case failed for an outage of all nodes, with the
fix too. It now blocks the claim's `open` of the lock file, from before the agent can join.
