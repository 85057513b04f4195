# A guard page crashes the cut

## Found by

Tester of images.

## Symptom

A page of `MADV_GUARD_INSTALL`, which glibc 2.42 puts in every thread stack, gave a SIGSEGV at each cut.

## Cause

The page map shows such a page as swapped, so the image copied it.

## Fix

Guard pages are recognized by bit 58, left out of the extents, and installed again by a restore. Linux 6.13 and 6.14
lack the bit; there a swapped page that `/proc/self/mem` cannot read is a guard. That branch has not run on such a
kernel. A guard in an untouched mapping of over 16 GiB is not installed again.

## Cost

The page map is also read for shared mappings. Not measured.

## Test

Case `guard-region-crashes-cut`.
