# A Fortran plugin that is found through `RTLD_DEFAULT` crashed

## Found by

Journal; reproduced by a developer.

## Symptom

With Open MPI 4.1, SIGSEGV in 5 generations and status 139, if the plugin's first MPI call is `MPI_Op_create`.

## Cause

Only `dlsym` on a library's handle searched for a Fortran library that was loaded after `MPI_Init`.

## Fix

`dlsym` with `RTLD_DEFAULT` searches too. `RTLD_NEXT` does not, since interposers of `malloc` use it. The test
`first_call_that_precedes_the_redirection_fails_by_name` now reaches its refusal through that.

Left: a plugin that makes this call in its own constructor (`fortran-plugin-constructor-ends-job`).

## Cost

One `dl_iterate_phdr` callback for each such `dlsym` until the library is found; not measured.

## Test

Case `fortran-plugin-in-global-scope-ends-job`.
