# A lost node's temporary paths stopped the repeated script

## Found by

Tester of images.

## Symptom

`mkdir /tmp/NAME` failed with EEXIST after a node failure.

## Cause

Only the agent that had seen their creation removed the paths from before `MPI_Init`.

## Fix

A launch for images writes undo entries from its start, and drops them if the rank chooses regions.

## Cost

An existing temporary file that a script changes or removes is copied first. Not measured.

## Test

The case `wrapper-scratch-paths-of-lost-node-not-undone`.
