# The preloaded libraries in Rust

## Problem

respare is a Rust project, but the libraries that are preloaded into ranks were 6,400 lines of C: staging, the segment and
listener markers, the UCX hooks, the PMIx peer check and the loader's audit library. The image library had its own macro
for replacing libc's functions, and the C had two more.

This code runs in signal handlers, after `vfork`, during relocation and in every child process. It cannot allocate, take a
lock or call the loader at those times, and some callers have 16 KiB of stack.

## Options

| Option | Result |
|---|---|
| A `cdylib` with `std`, like the image library | Not built. `thread_local!` in a shared object calls `__tls_get_addr`, which can allocate, and the audit library must not load libc at all. |
| A `cdylib` without `std` | Not built. Its version script hides every function of a linked C file, and `execl` needs one. |
| A static archive without `std`, linked by the C compiler | Chosen. `respare-preload-build` runs a nested Cargo with the profile `preload`. |
| One C file at a time, linked with the rest | Dropped. Nearly every file uses `struct message` and the macros of `wrap.h`, so each step would have needed bindings in both directions. Staging moved in one step. |

`respare-interpose` has what all libraries share: the macros that export a function and find the next definition, `errno`,
strings in fixed buffers and the loader's list.

About 100 lines of C remain in `crates/preload/staging/c`, each part with its reason: thread-local variables, arrays of
variable length, weak references, one indirect function, return addresses, and `execl` and `dprintf`. `open`, `fcntl`, `ioctl`
and `syscall` are variadic too, but have a bounded number of integer arguments, and are declared with fixed ones.

## What Rust does differently

- **It touches every page of a frame.** A C function could reserve 8 KiB for a rare branch at no cost. Each such buffer now
  lies in a function that is never inlined. The largest frame has 12.9 KiB, and no buffer is cleared or copied when it is created.
- **It calls `memcpy` where the source does not.** The first filter is installed during relocation, when a sanitizer's `memcpy`
  is not relocated yet, and the audit library has no libc. Each library therefore has private versions of six such functions.
- **It inlines its own exported functions.** In C, `remove` called the first `unlink` of the process, which can be that of the
  markers. Exported functions are `#[inline(never)]`, which keeps that.
- **The image library's macro looks up every next definition at the start.** Staging has about 200, so it looks most of them up
  at their first use, as the C did.

## Numbers

Microseconds, the minimum of 100 batches (300 starts), in three alternating runs on a loaded host. The library is preloaded into a
small C program with staged directories, but without an agent, so the calls are those that need none.

| | C | Rust, `opt-level = 3` (chosen) | Rust, `opt-level = "s"` |
|---|---|---|---|
| `stat` of a system header | 4.66-4.84 | 3.72-3.90 | 4.29-4.69 |
| `open` and `close` of it | 9.25-9.58 | 7.78-8.20 | 9.12-9.55 |
| `fstat` | 0.16-0.20 | 0.13-0.15 | 0.17-0.22 |
| `pwrite` of 1 byte | 0.73-0.75 | 0.65-0.71 | 0.76-1.33 |
| `posix_spawn` of `/bin/true`, and `waitpid` | 991-999 | 984-1,013 | 987-1,050 |
| Size of the staging library, in KiB | 175 | 288 | 240 |

## Checks against the C

- Staging's three libraries export the same symbols.
- The first seccomp filter has 171 instructions instead of 173. An interpreter gave the same action for both on 705,000 inputs:
  1,500 random sets of arguments and addresses for each of 470 call numbers. The four later filters of a Python process have the same
  instructions, apart from their addresses.
- The code for other architectures passes Clippy for aarch64, but has not run there.

## Wrong guesses

Both were found by reading the port against the C, before any test had run.

- The first version looked up the next definition on entry. A signal handler's first `unlink` of a staged file would then have called
  `dlsym`, which the C never did when the agent served the call.
- It took the name of `dlopen`'s caller from the loader's list. For the executable that name is empty, while `dladdr` gives its first
  argument, by which the lower half is recognized as respare's own code.

## A bug of the shared macros
With a preloaded `clock_gettime` that makes a file call, every rank overflowed its stack. The image library's `send` reads the clock, and staging sends
a request for each file call. The compiler had inlined the library's own `clock_gettime` there; the shared macros forbid that, so the call went to the user's
definition. `read_clock` now calls the next definition itself. `panic_of_an_agent_thread_fences_only_its_node` failed before and passes now.
