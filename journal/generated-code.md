# Lookups by generated code and through handles of libc

## Problem
After journal/inline-reads.md, three kinds of code still read a job's unstaged files without an error: machine code that
the program generates, functions of glibc that are called through a `dlopen` handle and whose entries were not
redirected, and static tools in an unprotected directory.

## Generated code
Only the last option was built; the others were weighed by argument.

| Option | Finding |
|---|---|
| Search for `0f 05` at `mprotect` | Memory that is writable and executable, or mapped twice, changes later. Telling these apart needs `/proc/self/maps` at each call, and LuaJIT makes two calls for each trace. |
| Move such memory into the range that the first filter traps | `mprotect` comes after the address is chosen, and a compiler may rely on the distance to its own code. |
| Trust only glibc and the loader | A child has them elsewhere, and its loader reads files before a handler exists. |
| A filter for each mapping | All filters together have at most 32,768 instructions. |
| **Filters for ranges that grow** | Chosen; `crates/preload/staging/src/filter/generated_code.rs`. |

`mmap`, `mprotect` and `pkey_mprotect` with `PROT_EXEC` add a range, whether they come from glibc, `syscall` or inline
code. So does `mremap` of a part of a range. `shmat` with `SHM_EXEC` ends the job. A call inside a known range costs a
comparison with each range, and no system call. The first range is aligned to 4 KiB, and the alignment doubles with every
second range, up to 4 GiB. A range never includes glibc, the loader or respare's libraries. An image holds the list.

Children inherit the ranges, and have other code there.

| Code of a child | Answer |
|---|---|
| glibc, which closes files and sets masks while all signals are blocked | These filters trap only calls that take a path. glibc makes those through redirected entries, with the mark. The library's own lookups now carry it too. |
| The loader | A process with ranges starts its children without randomization. Their loader then lies at the top of the mappings, where the parent has its own loader or nothing. |
| respare's library for images, which opens files with all signals blocked | It is preloaded, so it has the same address in a wrapper and in its rank. |
| `ldconfig`, which is static, larger than the loader, and at that top too | It starts with the other of the kernel's two layouts (`ADDR_COMPAT_LAYOUT`). Randomization, the first choice, would hit 256 MiB of ranges in one of 4,000 starts. |

A child can still land in a range: after a change of `ulimit -s`, as another static position-independent tool, or where a
container forbids `personality`. It is then killed by SIGSYS, which ends the job.

With the library preloaded and no agent, LuaJIT had 2 filters in all after 900 compiled loops. Python had 37 after 60 Numba
functions and 20,000 ctypes callbacks, and started 200 children. Nothing was timed.

## Handles of libc
The disassembly of glibc 2.28 and 2.36 gave every site of a call that looks up a path. `faccessat`, `execve`, `execveat`,
the `__xstat` family and `__readlink_chk` now have redirected entries. The child of `posix_spawn` has 32 KiB of stack,
so `execve` does its lookup on a new one, and unmaps that before the call, since the parent shares the memory.

One function below `ftw`, `nftw` and `scandirat` has no exported entry. When the program opens libc or uses
`RTLD_DEEPBIND`, glibc's code therefore becomes a range as above, which also covers `syscall`. Doing that in every process
would add a filter at each `exec`, and turn off randomization for all children.

## Static tools
bugs/reads-escape-staging.md describes how the agent traces them.

## What is not trapped
- Code on an executable stack, or in a writable segment of a library. glibc's own `mprotect` is ignored, because each
  thread of a Fortran program with trampolines would add a range.
- `close` and `getcwd` in generated code or through a handle. Such a reader of an input is checked at cuts, but not at
  its close, and `getcwd` can name the staging directory.
- `ftw`, `nftw`, `scandirat` and `syscall` through the handle of another library, in a process that has never opened libc.
- `inotify_add_watch`, `name_to_handle_at` and `chroot`, which are not staged for any caller.
