# Restoring an image under another kernel build

## Problem

An image holds pointers into the vDSO: glibc's table of its functions, the resolved `time` and `gettimeofday`, and the loader's link map.
Another build has other code and other sizes, and without address space randomization its mappings overlap those of the image. So a host
with another vDSO was refused when it joined. That hit 3 of 135 machines in one run, and took all spares.

## Decision

The launch record holds the checksum of the first vDSO. If a host has another one, each new process of the tree does this:

1. Before its lower half starts, it moves the vDSO and its data to a slot below the lower half's window, and corrects the kernel's auxiliary vector.
   The slot follows from the checksum, so one build always has the same addresses.
2. After its memory is restored, it maps a *stub* at the saved vDSO's addresses: the saved bytes, with a jump to the new vDSO at each of five
   functions, and zeros for the data. Every later restore points all stubs at the current vDSO, so no chain of jumps grows.
3. A thread that the cut has interrupted inside the vDSO finishes that call in an unchanged copy. It finds zeros there, and so makes the system call.
   `time` and the coarse clocks would return the zero, so their callers repeat a call that a restore has interrupted.

A job on one build does none of this, apart from saving the vDSO's 8 KiB. The code is `image-abi/src/vdso.rs`.

## Options

| Rejected, by reasoning | Why |
|---|---|
| Rewrite the pointers in the image | No list of them exists. Go and rustix keep their own. |
| Start ranks without a vDSO | Every clock reading of every job becomes a system call. |
| Keep the old code, with zeros for its data | `time` and the coarse clocks return 0. |
| Move the vDSO at every restore | One path less, but jobs on one build would depend on `mremap` of the vDSO. |
| Never suspend a thread inside the vDSO | The cut would have to repeat its signal until a thread that polls a clock is outside. |

## Measurement

Two QEMU guests ran Debian's 6.1.0-61 and 6.12.124, joined by a virtual network. Rank 1 of an MPICH program ran behind bash, Python, `cat` and a
monitor that reads the time each second, and had a thread that calls `clock_gettime`, `gettimeofday`, `time` and `sched_getcpu` without a
pause and checks them. Its agent was killed four times, which moved the tree from 6.12 to 6.1, 6.12, 6.1 and 6.12. Each restore succeeded at its
first attempt, no check failed, and the results equalled those of `mpiexec`. This was one run, by hand.

## What failed first

The move ran with all signals blocked, and the seccomp filter that guards staging killed the process at its `ftruncate`.

## Test

`mpi-tests/tests/vdso.rs` forces the move with `RESPARE_MOVES_VDSO`, on one kernel.
