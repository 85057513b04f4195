# Mapping at hinted address is not saved

## Found by

Tester of memory.

## Symptom

The program or its allocator passes mmap an address hint between 8 and 16 TiB, without MAP_FIXED, and one worker is
killed. The manual names no reserved addresses.

Expected: one recovery, or a refused cut. Got: epochs are saved without that memory and without a warning. Every
restored rank dies of SIGSEGV, nodes are replaced, and the job ends with status 139.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

`WINDOW` (image-abi/src/layout.rs) is not reserved, so the kernel honors the hint. lower-half/src/memory/capture.rs
`capture_memory` takes every mapping in it for the lower half's.

## Fix

`mmap` is redirected before `main`, and drops a hint between 7 and 16 TiB. A fixed mapping there, or a hint that `syscall` passes,
refuses all cuts and names the cause. Reserving the range with `PROT_NONE` was rejected, since it would count against `ulimit -v`.

The first version also refused the runtime's own fixed mapping for a shared window of one rank, which `conformance shared_windows` showed.
That mapping now bypasses libc.

## Cost

Counted: one more redirected function at the start of each process.

## Test

The case `mapping-at-hinted-address-is-not-saved`.
