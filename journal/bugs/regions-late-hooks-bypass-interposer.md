# The hooks of a late object bypassed a profiling library or a serial stub

## Found by

A tester, in the fix of [the messages of late libraries](regions-miss-crossing-in-late-library.md). No release has it.

## Symptom and cause

Under regions, a plugin that was loaded after `respare_init` called the MPI library instead of its PMPI library, with status 0. One with
`RTLD_DEEPBIND` and serial stubs crashed. The hook's target came from a lookup in the global scope and the object's own dependencies.
The loader also searches the dependencies of the object that `dlopen` was called for.

## Fix

An import of a late object is redirected only if the loader has bound it to the object of the hook's target. A lazy import is redirected
only if no other loaded object defines its name, apart from the MPI library behind a global profiling library. Any other import is left
to the loader. The `PMPI_` imports of a profiling library are hooked, so its messages still count.

The rule for lazy imports [gave false crossings](regions-second-definition-gives-false-crossing.md) and is replaced.
[`respare_init` lacked the check](regions-init-hooks-bypass-interposer.md).

## Cost

One pass over the symbols of all loaded objects for each late object with a lazy MPI import; unmeasured.

## Test

Case `regions-late-hooks-bypass-interposer`, with immediate and lazy binding.
