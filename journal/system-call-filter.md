# Calls that bypass staging

## Problem
Staging replaces glibc's functions, so inline system calls, a handle of libc, glibc's internal calls and
unwrapped functions such as `mknod` changed the launch directory directly, and the job exited 0. Release 0.2
scanned executable mappings at each cut (journal/write-log.md). That found only calls whose number and flags
it could trace, exempted glibc, the sanitizers, every program with `librespare.a` and all of regions, never
looked at children, and refused after the file had changed.

## Options
All were weighed by argument and by reading the kernel's and glibc's behaviour; only the last was built.

| Option | Finding |
|---|---|
| Landlock, syscall user dispatch, seccomp user notification | Linux 5.13, 5.11 and 5.0. The target is 4.18. User notification would be the best of all: no signal, and it serves static children. |
| A read-only bind mount | It needs user namespaces, which many sites turn off. |
| A filter that allows the addresses of libc | A child inherits it, and has libc elsewhere. |
| A filter that allows paths in a fixed buffer | glibc copies the paths of `posix_spawn` actions, `ftruncate` has no path, and the sanitizers' shadow takes any convenient address. |
| Trap all of libc's calls too | The kernel kills a thread that has SIGSYS blocked. glibc blocks all signals in the child of `posix_spawn` and in timer threads, and gdb stops at every `fopen`. |
| **A mark in an unused argument, and glibc's entries redirected** | Chosen; `programs.rs`, `signals.rs` and `libc_entries.rs` in `crates/preload/staging/src/filter`. |

The filter traps 46 system calls unless the unused upper half of one argument holds a constant. No rule names
an address of one process, so the first process of a rank installs it and all descendants keep it. It guards
against accidents: any code could set the mark. 42 functions of libc that are one system call each get a jump
to a function that stages the path, if no wrapper has, and sets the mark. So ordinary calls raise no signal, and
`tmpfile`, `shm_open`, `ctypes` and `RTLD_DEEPBIND` are staged exactly, reads included.

## What a trap does
The handler asks the agent as any wrapper does. A call on an unstaged path proceeds, so sanitizers and respare's
own Rust code need no exemption. A call on a staged name ends the job before anything has changed.

Staging that call would have been easy, and at first wrong. Most reads could not be trapped: the loader of a child opens
libraries with the same flags before any handler exists. Code that writes inline would probably read inline too,
and silently get the old file.

## Inline reads
A rule on the instruction pointer could trap reads, but it must hold in every descendant.

| Trapped range | Finding |
|---|---|
| All but the parent's loader and libc | A child has them elsewhere, even without randomization, and its loader would be killed. |
| The first 4 GiB, for executables with fixed addresses | Static tools lie there too, and have no handler. |
| From `ELF_ET_DYN_BASE` on | Chosen. The kernel loads only position-independent executables that have a loader there, in every address layout, and their code runs after the handler is installed. |

Such a read is staged exactly, and a read-only shared mapping is logged. journal/inline-reads.md extends this to
libraries and to other executables, and to runtimes that set signal masks inline.

## Side effects
| Concern | Answer |
|---|---|
| Setuid helpers | An unprivileged filter needs `no_new_privs`. Such a helper would run without its privileges, and a script might ignore its failure, so `exec` of one ends the job. Before, it ran without the preloaded library, which was a bypass itself. |
| `posix_spawn` | Its child blocks all signals and resets their handlers. Its opens use a redirected entry, and the filter turns any `rt_sigaction` on SIGSYS into a no-op. |
| Blocked SIGSYS | The wrappers of `sigprocmask`, `pthread_sigmask` and `sigaction` drop it from masks. So does the handler, for inline calls. An inline call under a mask from `syscall` or from glibc itself kills the process, still before the call. |
| The program's own handler | libgfortran and bash install one. It is kept aside, and gets every SIGSYS that is not the filter's. |
| Children before their constructors | Another library's constructor can run first. The handler is therefore installed by the resolver of an indirect function, during relocation. An `LD_AUDIT` library runs even earlier, and dies if it writes a file. |
| Children without the library | A static tool dies when it opens a file for writing. The `wait` functions see SIGSYS and end the job. This narrows what a static tool in an unprotected directory may do. Valgrind is such a tool. A ptrace helper could pass its calls, and was not built. |
| The lower half | It runs with signals blocked and another thread pointer, and patches its libc itself. Its address window is the same in every process, so the filter exempts it, but only where addresses are not randomized. MPI's inline calls are thus trusted; its calls of libc are staged as before. |
| Images | The filter exists before the first audit of kernel state, so it is no change. Linux 4.18 does not show the number of filters, so a filter of the program is noticed by trapping `seccomp` and `prctl`. |
| Speculation | Kernels before 5.16 turn on SSBD and STIBP for a process with a filter. `SECCOMP_FILTER_FLAG_SPEC_ALLOW` (4.17) prevents that. |
| io_uring, new system calls | They change paths unseen, so they fail with `ENOSYS`, as on 4.18. |

## Cost
These are counts from `strace`; the machine was too loaded to time anything.

| | Before | With the filter |
|---|---|---|
| System calls of `/bin/true` with the library | 52 | 105 |
| Instructions of the filter | | 105 |
| Traps in a script with a redirection, `cp -p`, `tar`, Python and `rm` | | 2, both `utimensat` |

From Linux 5.11 on, the kernel skips the filter for a call that has no rule, such as `read`, `write` or `futex`. On
4.18 such a call runs about 55 compiled comparisons. The agent no longer decodes libraries, and three
dependencies are gone. Libraries with inline calls, Intel MPI's among them, no longer force whole-file comparisons.

## What went wrong
- Trapping every shared file mapping killed the static `ldconfig -p`, which Python runs: it maps glibc's
  conversion cache. Only writable mappings trap now. A child from an inline `clone` that nobody waits for escapes
  the write log.
- With glibc 2.28, `pthread_sigmask` exists only if libpthread is loaded, and the wrapper jumped to address 0.

Nothing here has run on Linux 4.18 itself. Other architectures have no filter, and always compare whole files.

## Cray's spool directory
Cray's PMI writes in `$PALS_SPOOL_DIR`, which the launcher makes for each generation, so no option can name it. The
agent reads the variable from the rank's environment. Flux sets it to the job's `TMPDIR`, where the program's own
scratch files must still be saved, so a spool directory that contains `TMPDIR` or a staged directory is not exempt.
Only a stand-in was tested.

## Guards that failed open
| Guard | Fault | Now |
|---|---|---|
| Mapped inputs | The check ran only when the same process made the first copy, so `chmod`, a rename or another process passed. A mapped path that is not UTF-8 made the parser fail, which counted as no mapping. | Mappings are checked like read-only descriptors: at cuts, at `munmap` and at exit. Markers follow renames. |
| Links in `/proc` | No path in `/proc` or `/dev` was sent to the agent, so `/dev/fd/3` and `/proc/self/cwd/NAME` changed inputs. | `process_links.rs` follows them first. |
| `/proc/PID/fd` | An unreadable list counted as empty. | Only for a process that has exited. |
| Dependencies of `dlopen` | Checked at the next call of the loader, perhaps after wrong results were published. | Also at each cut and in `_exit`. |
| Undo log | Any error of `lstat` counted as absent, so a rollback deleted the file. | `path_status.rs` lists the errors that mean something. |
| Its lock | After 10 s the agent went on, and a paused holder could later overwrite the new generation's files. | Waiting forever, or failing, would let one paused agent stop the job. Each agent now works through its own link to `/`, and a successor removes that link. |
