# A mapping of an input misses the user's edit

## Found by

The developer of an earlier fix, as its remainder.

## Symptom and cause

An `open` with `O_RDWR` gives a working copy. It is compared with its original at a call or a cut, and a read of a mapping is neither.

## Fix

The job stops before it publishes what the rank has read. A cut already did so for a mapping that it found; the check now also runs when a mapping of
a working copy ends. A `read` through a descriptor that is older than its file's publication stops in the same way, if no call has seen the published
inode, since an edit in place cannot then be told from a replacement. A call with the file's path refreshes the copy, and the job then continues.

Two approaches to show the edit were tried outside the product, and failed:

- Polling. A thread added to the case's program refreshed the working copy every millisecond. The mapping was still old in 2 of 10
  runs, and in 7 of 10 if the program did not sleep while it waited. A load from a mapping makes no call, so no interval is exact.
- Mapping the original without write permission, and moving the mapping at the first fault. A write by the kernel raises no signal:
  `read` into such a mapping failed with `EFAULT`, which would break programs that work today. Every process's mapping would also have
  to move at any other process's first write.

## Test

Case `mapping-misses-user-edit`, which expects the stop. It had expected the edit.
