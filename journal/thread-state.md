# Binding, tile registers and pending signals

## Binding
With `OMP_PROC_BIND`, all threads shared one CPU after a restore. A restore translates each thread's CPUs
by their index among those with which the process started, and that set was read in respare's constructor.
libgomp's constructor runs earlier and binds the main thread, so the set had one CPU. Any other thread
was then outside of it, and fell back to that CPU.

| Source of the initial CPUs | Verdict |
|---|---|
| The constructor | Too late. |
| `-z initfirst` | The loader honours it for one library, and libpthread has it before glibc 2.34. |
| A variable from the agent | Misses what `numactl` or `taskset` in a wrapper script chooses on the new host. |
| The resolver of an indirect function | Chosen. It runs during relocation, and makes one system call. |

CPUs outside the initial set now keep their numbers. CPU numbers that the program has stored are not
translated, which matters only if a spare gives the rank other CPUs and the program binds again.

## AMX
Read in Linux's `fpu/signal.c`, `fpu/xstate.c` and `selftests/x86/amx.c`; no processor with AMX was available,
and QEMU does not emulate it.

| Option | Verdict |
|---|---|
| Refuse a process that has the permission | BLAS libraries can request it without being asked to, so ordinary programs could be refused. |
| Request the permission at the restore | Not enough. The kernel enlarges a thread's buffer only at its first use of the tiles, and `sigreturn` from a larger frame silently clears the upper halves of the vector registers. |
| Also load zeros into the tiles on each thread | Chosen. `xrstor` raises the same fault as a tile instruction; the kernel's own test relies on that. |

The thread that takes the cut has no signal frame. The ABI lets a call clobber the tiles, but a library
can keep its tile configuration across calls, so that thread saves both with `xsave`. A unit test runs this
code with the AVX-512 mask registers. The test `threads_keep_their_vector_and_tile_registers` checks the
tiles only on a processor that has them.

Since that code cannot run here, it verifies itself:

| Option | Verdict |
|---|---|
| Compare the size of the saved frame with that of a new one | It repeats the kernel's rule, and so shares any misreading of it. |
| Return from a copy of the frame with `rt_sigreturn`, run `xsave`, and compare | Chosen. It runs on every processor and at every restore, so the suite exercises it. |
| Do the same with a pattern on a new thread at the first cut | Chosen for processes with the permission, so that a failure is a refusal, not a lost job. |

A frame that declares 64 bytes more than the thread's buffer is what a frame with tiles is to a new thread. The kernel here
accepted it without an error and cleared the upper halves of the vector registers, as its source says; two unit tests expect that to be detected.
With the component numbers changed by hand to two of AVX-512, for which every process has the permission, the whole path ran
inside real jobs: the trial at the first cut, the request and the comparisons. 10 tests passed.

## Attributes that a restore lost

One program set or read about 40 attributes, killed itself, and printed them again. 20 differed.

| Result | Attributes |
|---|---|
| Now restored | `MADV_WIPEONFORK`, `MADV_DONTFORK`, the `membarrier` registration (the barrier failed), personality, parent-death signal, `PR_SET_KEEPCAPS`, I/O priority, OOM score, `SO_RCVLOWAT`, `ru_maxrss`, the inode and time of a temporary directory |
| Now refused | A dropped capability, `F_SETOWN` (which `F_NOTIFY` also sets), a scratch file's extended attributes |
| Left | `mlock`, holes, `F_SETSIG` without an owner, `st_ctime` of an output, the time of a staged directory |

Reading the code added process groups, the other counters of `getrusage`, `SO_PEEK_OFF`, protection keys and namespaces.
Only `smaps` shows advice, and reading it walks all page
tables, so a cut does so only after the program has given advice about `fork`. `mlock` is common in libraries, and would have put that walk into their stalls.

## Periodic timers
A cut blocks all signals, so a timer of 1 ms was pending at every cut, and `/proc` shows neither the
sender nor the value of a pending signal. That refused every cut.

| Option | Verdict |
|---|---|
| Stop the timers before the cut | Leaves a program that blocks the signal and polls for it without epochs. |
| Dequeue, and queue again with `rt_sigqueueinfo` | Exact for other senders. A periodic timer then believes that its signal was delivered, so a blocked one would gain a signal at every cut. |
| Move the timer's expiry back by the missed periods | Chosen for periodic timers. It signals at once, with the same overrun count and phase. |

The timers were also read before the pending signals, so a single expiry between the two reads was saved
twice. The reads now repeat until no timer has expired during them.
