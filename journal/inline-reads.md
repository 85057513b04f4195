# Inline reads of libraries, and Go

## Problem
The first filter (journal/system-call-filter.md) trapped inline reads only in position-independent executables. A shared
library or a `-no-pie` executable that opened, listed or inspected a file inline saw the unstaged one, and the job
exited 0. Code that blocked SIGSYS with an inline `SIG_SETMASK`, as Go does, was killed without an explanation.

The obstacle is inheritance. A filter stays through `exec`, where the next loader opens libraries before any handler
exists, at an address that nobody can predict.

## Options
Only the last was built; the others were weighed by argument.

| Option | Finding |
|---|---|
| User notification, syscall user dispatch | Linux 5.0 and 5.11. Dispatch would also trap every `futex` of libgomp. |
| Trap all reads, except at the page offsets of the loader's calls | It kills every child with another loader, as in Gentoo Prefix or Nix, and one site in 4096 passes by chance. |
| Turn off randomization, and allow the loader's addresses | They depend on `ulimit -s`. |
| Trap the address ranges of the process's libraries | A child's loader lands there now and then. Static children always overlap a `-no-pie` parent. |
| **Trap the single addresses that follow the bytes `0f 05`** | Chosen; `crates/preload/staging/src/filter/call_sites.rs`. |

This searches code, as release 0.2 did, but it decides nothing. The old scanner had to trace a call's number and flags,
and missed what it could not trace. Every `syscall` instruction contains these two bytes, and the kernel reads the number.
Bytes that are no instruction never trap. In 819 libraries with 656 MB of code, 162 had any, 4,349 in all. Dropping
pairs that look like a displacement would have left 57 libraries, but is a guess, so all are kept.

- The search runs during relocation, before any constructor. For `dlopen`, the empty function that the loader calls
  for debuggers (`r_brk`) gets a jump to it. If that fails, as under a debugger's breakpoint, a new library with a site ends the job.
- Each search that finds new sites adds a filter, for all threads. An image holds the sites, and a restore installs them
  again. The audit of kernel state therefore ignores the number of filters while staging is on.
- A mapping with more than 1,024 sites is mostly data, and is trapped as a range. A child whose loader lands there is
  killed, which ends the job with a message. So does the kernel's limit of 32,768 instructions in all filters.
- glibc, the loader, respare's libraries and the lower half are not searched. Neither is anonymous memory;
  journal/generated-code.md covers that, handles of libc and static tools.

## Runtimes
Go 1.26 was run from `system` and from a wrapper script. The tool read, listed and inspected files that the job had
changed, entered a staged directory, ran a staged script with an empty environment, and read 1,600 times on 16 goroutines
during garbage collections.

| Build | Reads | A write to a job's file |
|---|---|---|
| Static | refused before `exec` | the same |
| `-buildmode=pie` without cgo | refused at its first trapped call | the same |
| cgo, with and without `-buildmode=pie`; external linker; `c-shared` | stdout equals that of `mpiexec` | refused before the call |

| Habit of Go | Answer in `crates/preload/staging/src/filter/inline_calls.rs` |
|---|---|
| It blocks all signals inline, also in the masks of handlers. | `rt_sigprocmask` and `rt_sigaction` are trapped, and SIGSYS is removed. |
| A goroutine's stack has no room for a signal frame, and a library never asks for `SA_ONSTACK`. | The handler always has that flag. |
| Its signal stack has 32 KiB, and staging `execve` needs about that. | The call is served on a new stack. The signal stack shrinks to its free part meanwhile, or a preemption signal would overwrite the frame. |
| Without cgo it has its own thread pointer, so `errno` would overwrite its data. | The handler checks the pointer, and refuses with the first thread's. |
| `execve`, `getcwd` and `close` are inline too. | They are trapped and served like glibc's functions. |

SIGSYS can still be blocked through `syscall`, or by glibc in a timer thread. The kernel then kills the process at a trap,
and the parent or the agent names the cause.

## Cost
These are counts from `strace`, with the library preloaded and no agent. No call of glibc raises a signal.

| | System calls before | After | Filters after |
|---|---|---|---|
| `/bin/true` | 105 | 128 | 1 |
| 1,000 rounds of `open`, `read`, `stat` and `close`, beyond the start | 4,000 | 4,000 | 1 |
| An MPICH program that only initializes | 6,095 | 6,229 | 4 |
| Python with numpy | 2,946 | 3,014 | 4 |

A call without a rule passes 24 comparisons in each further filter, and none from Linux 5.11 on. The search reads all
code of the loaded libraries once per process, 37 MB for Debian's MPICH. Its time was not measured.

## What went wrong
glibc was first exempted as the mapping that holds one of its functions. UCX splits that mapping with `mprotect`, so the
next `dlopen` trapped glibc's own calls, and the first `close` with blocked signals killed the rank. The tests without MPI
all passed.

## Linux 4.18
No kernel older than 6.1 was available as a package, so nothing has run on 4.18. The features were checked by reading.

| Feature | Source |
|---|---|
| `SECCOMP_FILTER_FLAG_TSYNC`, `SECCOMP_FILTER_FLAG_SPEC_ALLOW`, `SECCOMP_RET_TRAP`, `SECCOMP_RET_ERRNO`, `execveat`, `statx`, 4,096 instructions in a filter | The headers of RHEL 8's kernel 4.18; seccomp(2) dates `SPEC_ALLOW` to 4.17 |
| The instructions that the filters use; the instruction pointer and all 64 bits of the arguments; the data of a trap in `si_errno`; `ERRNO` with 0 as a success; `TRAP` before `ERRNO`; both flags together; the limit of all filters | `kernel/seccomp.c` of a vendor's 4.19 tree |
| `Seccomp_filters` (5.9), the cache of allowed calls (5.11), `openat2`, `faccessat2` | Not needed |
