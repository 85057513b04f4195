# `MPI_Op_create` as the first call of a Fortran plugin crashed

## Found by

Journal (K28); reproduced by a tester.

## Symptom

With Open MPI 4.1, SIGSEGV in 5 generations and status 139.

## Cause

Only a handle conversion searched for a Fortran library that was loaded after `MPI_Init`, and this binding converts none first.

## Fix

`dlsym` on a library's handle searches too. `dlopen` cannot: glibc resolves its search path by the return address, so no
code can run after it.

Left: a plugin that is reached only through `RTLD_DEFAULT` or from its own constructor. The test
`first_call_that_precedes_the_redirection_fails_by_name` uses `RTLD_DEFAULT`, since the lookup by handle no longer needs that refusal.

## Cost

One `dl_iterate_phdr` callback for each such `dlsym` until the library is found; not measured.

## Test

The case `late-fortran-op-create-faults`.
