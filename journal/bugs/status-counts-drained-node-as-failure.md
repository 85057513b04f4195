# `status` counts a drained node as a failure

## Found by

A tester, as a lead.

## Symptom

After one crash and one drain, the line `Failures` had 2 fenced nodes.

## Cause

It counted every incarnation that has left.

## Fix

That line omits drained nodes. The JSON field and the metric keep their meaning.

## Cost

None.

## Test

Case `status-counts-drained-node-as-failure`.
