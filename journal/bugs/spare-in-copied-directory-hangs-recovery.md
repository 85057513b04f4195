# A spare in a copied directory hung the recovery

## Found by

Tester of the operator's tools.

## Symptom

It waited for plans that appeared only in the original.

## Cause

A copy has the token of the claim too.

## Fix

The first agent records the launch directory, the job's directory and the environment in the staging directory, with
mode 600. A directory that differs in both path and inode is a copy, and is refused.

## Cost

None.

## Test

The case `spare-in-copied-directory-hangs-recovery`.
