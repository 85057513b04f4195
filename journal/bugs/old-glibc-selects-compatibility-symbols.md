# Old glibc selects compatibility symbols

## Found by

Tester of outside interfaces and permissions.

## Symptom

glibc before 2.36 (shown with 2.34). The program calls nftw with FTW_ACTIONRETVAL on an unstaged directory, or glob with
the name of a dangling link. No failure.

Expected: nftw=0 entry_count=3 glob=0, as in a plain run. Got: nftw=2 entry_count=2 glob=3 (GLOB_NOMATCH), with status
0. The walk ends at the first FTW_SKIP_SUBTREE.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

rank/interpose/src/definition.rs, resolve_address. Before 2.36, dlsym(RTLD_NEXT) returns the version GLIBC_2.2.5 and not
the default one (inferred from the results; `realpath` has a workaround for it). interpose_lazily! cannot name a
version.

## Fix

A lookup that returns the old definition of a function is repeated with the current version. See [the
design](../preload-design.md).

## Cost

Up to 30 calls of `dlvsym` at the start of a process.

## Test

Case `old-glibc-selects-compatibility-symbols`.
