# Regions did not count the messages of a library that is loaded after `respare_init`

## Found by

Journal; reproduced by a developer.

## Symptom and cause

A plugin's message crosses every checkpoint call, and the job is not ended, so a restore loses it. The hooks are
installed only in the objects that are loaded at `respare_init`.

## Failed attempt

`dlopen` cannot be wrapped, since glibc searches the `RUNPATH` of its return address. So c0e8612 hooked `dlsym`, and installed the hooks in
any new object at a lookup on a handle. That missed a plugin that registers itself from a constructor
(`regions-miss-crossing-in-self-registering-plugin`), and ended a correct job in which only some ranks make a lookup
(`regions-false-crossing-after-dlsym-on-one-rank`). It was undone, because it broke a program that follows the manual.

Redirecting the MPI library's own dynamic symbols was not built. It cannot help if MPI itself is loaded late, and would also count the
calls of Open MPI's components.

## Fix

The `_init` function of every object calls `__gmon_start__` if that is defined. The preloaded library defines it and passes the caller to
librespare, which installs the hooks in that object before its constructors run. This depends on nothing that a rank does afterwards.
An object that does not depend on MPI is hooked once a later object's dependencies provide the functions. The program can still unload
a plugin, but not its MPI library.

Left: an executable that is linked with `-pg` defines the symbol itself, and an object that is linked with `-nostartfiles` does not call it.
Calls through the result of `dlsym` are not counted, as before. If the executable exports a static MPI, later objects are not hooked.
The hooks prefer a global MPI library, also in an object that `RTLD_DEEPBIND` would bind to another one.

## Cost

Under regions, one pass over the relocations of each loaded object; unmeasured. The MPI calls of late objects now cost what others do.

## Test

Cases `regions-miss-crossing-in-late-library`, `regions-miss-crossing-in-self-registering-plugin` and `regions-count-plugin-dependencies`.
