# Glibc 2 39 loader refuses images

## Found by

Tester of outside interfaces and permissions.

## Symptom

any unmodified MPI program on a host with glibc 2.39 or later. Shown with the real glibc 2.39 of conda's sysroot and
with Debian 13's 2.41.

Expected: the result of mpiexec. Got: status 2 at the start, "rank 0 cannot be split for images: its dynamic loader has
2 mmap calls; expected 1". No image job runs there.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

rank/image/src/loader_mappings.rs, redirect_mappings, requires exactly one `mov eax, 9; syscall`. Since 2.39 the loader
has a second, inline one, in _dl_tunable_set_plt_rewrite (symbol seen in the 2.39 binary). No test uses a glibc after
2.36.

## Fix

Each site gets its own trampoline, with its own return address and the shared next hint.

## Cost

None.

## Test

Case `glibc-2-39-loader-refuses-images`.
