# Some reads escaped staging

## Found by

Journal; reproduced by a tester.

## Symptom

Nine ways to look up a file missed the job's unpublished files.

## Cause

The calls were not staged, or their code was not trapped.

## Fix

`inotify_add_watch`, `name_to_handle_at` and `scandirat` have redirected entries, writable code segments are trapped as
ranges, and ranges trap `getcwd`. That fixes five variants. The wrappers of `ftw` and `syscall` call glibc's functions,
so those entries cannot be redirected. With images, `dlsym` on any handle now returns the wrappers in their place.

With regions nothing replaces `dlsym`. The first `dlopen` of a process therefore changes libc's symbols `ftw`, `nftw` and `syscall`, so that
every later lookup finds a staging function (`handle_symbols.rs`). Trapping libc's code at each `dlopen` would have turned off address
randomization for the children of every MPI program.

A static tool has no handler for a trap, so the agent traces it (`static_tools.rs`).

| Option | Finding |
|---|---|
| Seccomp user notification | Linux 4.18 lacks it, and it cannot replace a path. |
| A helper process as the tracer | Yama's scope 1 allows only an ancestor, and a helper between the caller and the tool would change the tool's process id. |
| Stop the job if a lookup would differ | Each listing of the launch directory differs, so tools that work would stop. |
| **A thread of the agent replaces each path** | Chosen. The path goes to a page that an injected `mmap` creates, since a goroutine's stack has no room. |

Open: a tool that replaces a rank's first process through `exec` is not traced, because the supervisor's `waitpid` would get its stops.
A traced tool sees the kernel's inode numbers, and its `inotify_add_watch` and `name_to_handle_at` are not staged.

Open, after an attempt: code on an executable stack is not trapped. Trapping the top 8 MiB of the main thread's stack as a range made that
variant right. It was discarded, since many gfortran programs have such a stack, only for trampolines. With regions, their children would
lose address randomization, and would inherit a range at a random address that can cover their loader, whose first `openat` would kill
them. That risk follows from the address layout, and was not measured. The attempt also missed the stacks of other threads.

## Cost

Two stops for each system call of a static tool; not measured.

## Test

Case `reads-escape-staging`.
