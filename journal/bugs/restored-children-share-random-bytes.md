# Children of a restored rank got equal random bytes

## Found by

Tester of outside interfaces and permissions, behind [glibc-2-39-loader-refuses-images](glibc-2-39-loader-refuses-images.md).

## Symptom

With glibc 2.41 on Linux 6.11 or later, two children that a restored rank forked got equal bytes from `getrandom`.

## Cause

glibc keeps the state of the vDSO's generator in a `MAP_DROPPABLE` mapping, which `fork` wipes. A cut read the mappings'
flags only after the program's own `madvise` or `mlock`, so the restore made an ordinary mapping of it.

## Fix

With glibc 2.41 or later, every cut reads the flags, and the restore gives the mapping `MADV_WIPEONFORK`. Replacing
`getrandom` to read them only after its first call was rejected: glibc also calls it internally, as in `mkstemp`.

## Cost

With those releases, one read of `smaps` per cut, which walks the page tables. Not measured.

## Test

Case `restored-children-share-random-bytes`.
