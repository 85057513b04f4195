# The change to blocking mode allocated too early

## Found by

Tester of the data plane.

## Symptom

Workers were fenced for lack of memory at the first blocking commit.

## Cause

The old store was still being freed on another thread.

## Fix

An allocation that lacks memory waits for the pending background drops, and checks again.

The case later failed in 3 of 7 runs. A larger table of the preloaded library had come to span a transparent huge page, which added
2 MiB to the rank and to its image. That table is now small, and the two stacks of the lower half use small pages.
`MADV_NOHUGEPAGE` in the library's constructor did not remove the huge page.

Open: the budget counts only the copies of the state. When a node came within a few MiB of its limit, the kernel killed a rank in a blocking
epoch, and again at each of 16 restores. See repeated-memory-kill-replaces-no-node.md.

## Cost

With the small table, alternating reads of two working copies whose descriptors differ by a multiple of 1,024 take 140 µs each
instead of 0.7 µs.

## Test

The case `blocking-switch-allocates-before-old-store-is-freed`.
