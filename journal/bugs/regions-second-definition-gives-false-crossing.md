# A second definition of an MPI function made a correct job fail with "a message is in flight"

## Found by

A tester, in the fix of [the hooks of late objects](regions-late-hooks-bypass-interposer.md). No release has it.

## Symptom and cause

Under regions, a lazy import of a late plugin got no hook if any other loaded object defined its name, even an unrelated local library
with serial stubs. `MPI_Isend` was then counted and `MPI_Waitall` was not, and the job ended with status 1.

## Fix

The loader itself resolves a lazy import. `dlsym` with `RTLD_DEFAULT` searches the scopes of the object that contains its return address,
so on x86-64 librespare lets it return through a `ret` instruction of the importing object. The import is skipped only if the result is
another object's definition than the hook's target. Two more causes of partial counts are removed:

- A skipped import that is still unbound is checked again at each later `dlopen`, since Open MPI's `MPI_Init` makes its library global.
- An import that reaches MPI directly, while the hook of its name leads to a profiling library, gets the hook of its `PMPI_` name.

Left, from reading the code: other architectures take the global definition, or else the first loaded one, so a lazy import with
`RTLD_DEEPBIND` bypasses its local definition there. A local profiling library that reaches MPI through `dlsym` is not counted.

## Cost

One more `dlsym` for each lazy MPI import; unmeasured.

## Test

Case `regions-second-definition-gives-false-crossing`, with an unrelated stub, a stub that the plugin depends on, and a profiling library
that the plugin bypasses.
