# Messages in flight under regions

Regions have no MPI wrappers. A message that crossed a checkpoint call was lost in a restore: a polled
receive gave a wrong result with exit status 0, and a blocking one hung.

## Options
1. A barrier and a probe at the cut. It sees only the communicators that it knows, misses a posted
   receive, and a barrier does not promise delivery. Rejected.
2. A preloaded counting library. With `--snapshot auto` the kind is known only inside the rank, so it
   would also sit under every program with images. Rejected.
3. librespare rewrites the relocated addresses of `MPI_*` and `PMPI_*` in the loaded objects. It needs
   no link order, covers the Fortran bindings, and never runs under images. Chosen.

The counts go to the check that the Rust communicator already has, so no rank waits for another. One
total would let a late message cancel an early one, so the key is the pair of ranks within the
communicator, which needs no translation. A receive counts when it completes, unless it was cancelled.

Not counted: partitioned and one-sided communication, nonblocking collectives, a static MPI, and objects
that are loaded after `respare_init`. A late and an early message between the same two numbers still
cancel. The cost per call (a mutex, a map and `MPI_Comm_rank`) is not measured.

bugs/regions-miss-crossing-messages.md has since closed the gaps other than a static or late MPI, and
bugs/regions-miss-crossing-in-late-library.md the latter.

The test first hung with MPICH 5.0.2. Its UCX module loses messages to `MPI_ANY_SOURCE` under plain
`mpiexec` too (3 of 3 runs, and 0 of 3 with libfabric), so the test selects libfabric there.

With libfabric it then hung before the first checkpoint in 3 of 3 runs, as did Intel MPI: one rank waited for
its agent while MPI still held a message that another rank needed to get there. A waiting rank now
probes every millisecond, as the lower half does under images.

## Hooks in the library's symbols
Option 3 redirected each caller, and so had to predict how the loader binds it. Six bugs came from that, and five were left: `dlsym`, callers without
`_init` or under `-pg`, `RTLD_DEEPBIND` outside x86-64, a profiler's skipped import, and a `MPI_Finalize` that only some ranks hooked.

| Option | Verdict |
|---|---|
| **Replace the values of the library's dynamic symbols, and each word that already holds one of them** | Chosen. The loader and `dlsym` then give every later caller the hook, behind any profiler. It needs no machine code, and `bindings.rs` is gone. |
| A jump at each function's entry | It also covers stored addresses, but only on x86-64, and cannot exempt the direct calls within Open MPI, whose `MPI_Sendrecv_replace` calls `PMPI_Sendrecv`. |

The library's own imports and those of Open MPI's components are bound to the real functions. With one hook per call, calls from callbacks now count too.
A profiler can have stored an address from `dlsym` before librespare is loaded, so the data segments of shared objects that define MPI functions are searched for such addresses.

## Jumps at the entries as well

That left an address which other code has stored before librespare's constructor, and an MPI that a `-pg` executable loads after `respare_init`.
Both let a crossing message pass with status 0.

| Option for stored addresses | Verdict |
|---|---|
| Search all writable memory | It reads gigabytes of a model's arrays, and misses registers and generated code. |
| **A jump at each entry, on x86-64** | Chosen. Its first rejection was wrong: five instructions exempt the calls whose return address is in the library. |

A tail call, or a static library, hides that a call is the library's own. In the source of Open MPI 4.1.4, outside ROMIO, only `MPI_Sendrecv_replace` calls
another function that transfers a message. So a nested call with its caller's operation and first arguments is only forwarded, and calls from callbacks still count.

A `-pg` executable defines `__gmon_start__`, through which the preloaded library learns of new objects. Its dynamic symbol is now redirected to the preloaded definition; the
executable calls its own directly.

The cost is one more jump per call, and private copies of the pages that hold the entries; neither is measured.
Left: stored addresses and a static MPI on other architectures, on which respare has never run.
The cases are `regions-miss-crossing-through-dlsym` and `regions-miss-crossing-in-late-library`.
