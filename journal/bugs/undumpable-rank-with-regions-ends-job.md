# `PR_SET_DUMPABLE` 0 ended a job with regions

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

The job ended with a message that names the flag.

## Cause

The agent may not list such a rank's descriptors. Only the library for images emulated the flag; see undumpable-rank-refused.md.

## Fix

librespare redirects the imports of `prctl` to the same emulation, which applies to the rank from `respare_init` on.
A first version set the real flag with rustix. The library for images builds that on libc, so the call reentered the emulation and cleared
its state, which the case `restore-keeps-events-locks-and-holes` showed.

Left: the Rust API, a static executable, `syscall(SYS_prctl, ...)` and other processes of the job still get the real flag.

## Cost

Other processes of the same user can inspect such a rank, as with images.

## Test

Case `undumpable-rank-with-regions-ends-job`.
