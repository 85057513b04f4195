# The hooks of `respare_init` bypassed a profiling library or a serial stub

## Found by

A tester, in the fix of [the hooks of late objects](regions-late-hooks-bypass-interposer.md). Release 0.3.0 passes the case.

## Symptom and cause

Under regions, a plugin that was loaded before `respare_init` called the MPI library instead of its PMPI library, with status 0. One with
`RTLD_DEEPBIND` and serial stubs crashed. Its imports were skipped at `dlopen`, but `respare_init` redirected those of all objects
without checking their bindings.

## Fix

Every redirection of a shared object's import makes [the same check](regions-second-definition-gives-false-crossing.md).

## Cost

That check for each MPI import at the start; unmeasured.

## Test

Case `regions-init-hooks-bypass-interposer`.
