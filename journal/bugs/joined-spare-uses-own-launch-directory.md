# A joined spare used its own working directory

## Found by

Tester of the operator's tools.

## Symptom

Its ranks read other inputs, or wrote to the wrong directory, with status 0.

## Cause

Each agent took its current directory for the launch directory.

## Fix

The first agent records the launch directory, the job's directory and the environment in the staging directory, with
mode 600. `--join` changes to the launch directory, and the claim refuses any other agent whose directory differs in
both path and inode.

## Cost

Agents that share an output directory must share the launch directory.

## Test

The case `joined-spare-uses-own-launch-directory`.
