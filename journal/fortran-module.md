# Passing Fortran arrays of any type and rank

## Problem

`respare_protect` keeps an address. If the compiler passes a temporary copy, the program saves freed
memory and restores nothing, without an error.

## Options, with gfortran 12.2

| Dummy argument | `cells%depth` (8 of every 16 bytes) | Other results |
|---|---|---|
| `type(*), dimension(..), target` | A contiguous **temporary**; `is_contiguous` is true | Also for substrings and strided pointers |
| `class(*), dimension(..), target` | `is_contiguous` is true after passing it on | `storage_size` of `character(7)` is 1 byte |
| `class(*), dimension(..), pointer, intent(in)` | Does not compile for ordinary arguments | |
| `type(*), dimension(..), target` in a `bind(c)` function (chosen) | The real address; `is_contiguous` is false | |

An assumed type has no `storage_size`, so the library reads the element length from the C
descriptor. The standard fixes the order of its first members, so no compiler's header is needed.

## Other failures

- `procedure(interface), bind(c, name=...)` lost the `value` attribute: the library received the
  address of the step. The first run under `respare run` showed it as ranks at different steps.
  Functions with `value` arguments have explicit interface blocks.
- `_gfortran_flush_i4(NULL)` skips `NEWUNIT=` units. The example's `log.txt` then differed from the
  `mpiexec` run after a kill. The output client now flushes those units one by one.
- `character(len=*)` in a `bind(c)` function draws a false `-Wuninitialized` warning, so the name is
  passed by descriptor too.

A call of `respare_checkpoint` with no epoch due takes 23-24 ns from C and 23-26 ns from Fortran on
a quiet 32-core AMD EPYC host (`crates/rank/ffi/benches`), with the mutex and `catch_unwind`. The target is
100 ns, so the mutex stays.
