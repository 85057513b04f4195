# Concurrent long `MPI_Gatherv` calls hang

## Found by

Tester of recent fixes.

## Symptom

With 32 threads on their own communicators, a job hung without any failure.

## Cause

A regression of the fix for `wait-in-gatherv-prevents-cuts`. It hashed communicators to 4,095 tags, and one thread
discarded another's message as surplus.

## Fix

The message holds a 64-bit key. Any thread records it in a set, from which only its own call removes it.

## Cost

One set entry per communicator whose root expects more than is sent. Not measured.

## Test

Case `concurrent-gatherv-threads-hang`.
