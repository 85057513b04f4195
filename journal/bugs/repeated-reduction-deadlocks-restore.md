# `repeated-reduction-deadlocks-restore`

The program relies on the sender of a short `MPI_Reduce` not waiting: an idle rank passes the reduction, and waits in a barrier
of another communicator, which the others enter before their reduction. Open MPI 5 makes all members wait in a communicator's
first reduction across nodes, where it creates subcommunicators. A restore recreates the communicator, so the next reduction was a
first one again. Class: hang after one failure. That had two forms.

## The restore repeats the reduction

A tester found this regression of the fix of `idle-rank-past-final-reduce-ends-job`. Now a rank that waits in a collective offers to
repeat only calls on that communicator, which all members make in one order (`replay.rs`).

## The program makes the reduction after the restore

The first fix treated the repeated call as the cause, and left this form. The case hung in one CI run, and in none of 30 runs
under load (8 of which were starved of CPU beyond the timeout). It needs the last epoch to fall between the idle rank's two reductions, which
are microseconds apart. With 0.7 s of `MPI_Iprobe` between them, it hung at the first attempt that reached the kill.

Each communicator now records which kinds of blocking collective it has run. A restore runs one broadcast, reduction, gather or
scatter for each recorded kind, before the program continues (`lazy_setup.rs`).

| Option | Verdict |
|---|---|
| Turn off Open MPI's `han` | It changes the order of sums, and leaves the other libraries. |
| Run all four on every communicator | It creates subcommunicators and shared memory that the program never needed. |
| **Run the recorded kinds** | One small `MPI_Iallreduce` per used communicator, and the setup that the next call would have done. |

Left: a setup that a library does only for some message sizes, and intercommunicators.

## Test

The case, and `mpi-tests/tests/eager_senders.rs`, in which every epoch precedes such a call.
