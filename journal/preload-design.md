# A replaced function calls no loader

## Problem

The staging and marker libraries looked up the hidden definition of a function at its first call, to keep the start of a
process short. `dlsym` takes the loader's lock, frees the pending message of `dlerror`, and before glibc 2.36 returns the
oldest version of a symbol with `RTLD_NEXT`. That gave a deadlock, a log with freed memory in it, and wrong results of `nftw`
and `glob`.

## Decision

`interpose!` and `declare_next!` have one form, which adds a constructor for each lookup. A lookup at a call remains only where no
other is possible: in the constructor of a library that runs earlier, and for a function that is missing at the start, since
`dlopen` can add librt.

One table in `definition.rs` lists the replaced functions that glibc defines twice. It comes from comparing the libraries'
exports with `nm -D` of glibc 2.28 and 2.34, and replaces the `version` argument of the macro and a workaround in `realpath`.

## Rejected

- `dlvsym` alone for those functions. It skips a definition without a version, such as a profiler's. So `dlsym` comes first, and
  its result is replaced only if it is the old definition.
- `LinkMap::find_symbol`, which takes no lock. It resolves no indirect function.

## Small stacks

A staged call held a message of 8 KiB and two paths of 4 KiB on its caller's stack. They now come from 64 static slots with a bit mask, and
beyond that from `mmap`. The calls of `file-calls-use-little-stack` need less than 3 KiB, glibc's frames included.

| Rejected | Reason |
|---|---|
| Switch to another stack | A second signal would overwrite the frames on a `sigaltstack`, and a collector that scans stacks would get a foreign stack pointer. |
| Enlarge stacks in `pthread_create` | It misses the program's own stacks, coroutines and signal stacks. |
| A buffer per thread | A signal handler needs another, and static thread storage comes out of the thread's stack. |

`exec` keeps its buffers on the stack, since after `vfork` nobody would return them to the pool.

## Cancellation

The exchange with the agent is no cancellation point. The program's own `open` is one, and neither a cancellation nor a `siglongjmp` runs
destructors, so the count of active calls stayed above 0 and refused all cuts. `call_with_cleanup` uses `_pthread_cleanup_push`, whose
handlers glibc runs in both cases. Those of `pthread_cleanup_push` do not run at a `longjmp`.

## Not done

The image cases run on glibc 2.36, 2.39 and 2.41.
With 2.28 and 2.34 only staging is tested, since the agent and the MPI libraries of the test host need a newer one.
