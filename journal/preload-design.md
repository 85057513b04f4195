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

## Not done

The stack use of a staged call, and a cancellation inside one; see their cases. The image cases run on glibc 2.36, 2.39 and 2.41.
With 2.28 and 2.34 only staging is tested, since the agent and the MPI libraries of the test host need a newer one.
