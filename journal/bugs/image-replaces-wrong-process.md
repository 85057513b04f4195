# An image replaced another process with the rank's command

## Found by

Tester of images.

## Symptom

A parent that forks the rank lost its post-processing, and a serial phase became the rank.

## Cause

The first process with the rank's executable and arguments was restored before `main`.

## Fix

The agent tells a rank whether an earlier process had its command. Such a rank is restored in `MPI_Init`.

## Cost

Two reads of `/proc` per process of a wrapper script.

## Test

The case `image-replaces-wrong-process`.
