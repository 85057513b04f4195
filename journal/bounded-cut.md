# A bound on the delay of a cut

## The problem
Lost work is bounded only if epochs are saved. None was saved while one rank

- was inside a blocking collective that others had not reached, such as the 257th `MPI_Allreduce`,
- had passed a short rooted collective, and waited where it could not offer to repeat it,
- had begun a nonblocking collective before the others, or
- made no MPI call.

The second and third also ended the job after about 50 s, if no useful epoch existed. The cases `waiting-rank-prevents-all-epochs`
and `idle-rank-past-unlogged-collective-saves-no-epoch` showed this.

## Stalls in collectives
A trial under `mpiexec` timed an 8-byte sum, in microseconds:

| | MPICH 4 | MPICH 5 | Open MPI 4 | Open MPI 5 | Intel MPI |
|---|---|---|---|---|---|
| `MPI_Allreduce` | 0.86 | 0.84 | 0.66 | 0.75 | 0.60 |
| `MPI_Iallreduce` | 1.70 | 2.02, with other bits | 1.47 | 1.85 | 1.19 |
| `MPI_Ibarrier`, then `MPI_Allreduce` | 2.14 | 2.40 | 1.55 | 1.80 | 1.60 |

So a barrier before every collective is exact, but too slow for a solver. A rank cannot be taken out of the library's call either
(waiting-in-collectives.md). **The barrier is therefore added on demand, by a rollback.**

| Question | Choice | Rejected |
|---|---|---|
| Who sees a stall? | A rank publishes its blocking collective in its control block. A rank that is behind publishes the one that it has been told of. | MPI messages: a blocked rank sends none. |
| Who decides? | The workers, in allgathers that run only while a cut is late. A paused node blocks them, and so causes no rollback. | The log. It would need new entries and reports, and gains nothing: a lost guard costs only another rollback. |
| What is guarded? | All communicators with the same members, by a hash into 256 limits. One `MPI_Iallreduce` merges them at each start. | One communicator id. A program that duplicates its communicator in each phase would roll back in each. |
| For how long? | Until twice the count at the stall, plus 2^20. A guarded call counts twice. | For ever: one stall in the initialization would slow a whole run. |
| A call that returns in time | No guard. The cut follows it. | A guard without a rollback needs an agreement at every cut. |

A guard deadlocks a program that relies on a sender not waiting. The standard forbids that, but the libraries allow it, and such a program
ran before. So the supervisors release the guards once every rank has waited or polled for a failure timeout. The rank then leaves
its barrier incomplete. A long collective of the other ranks looks the same, so a stall after a release may roll back again, three times,
with a doubled timeout. A rank can also wait for the sender outside MPI; see the tester's findings.

A rank that is behind no longer lets the root decline the cut. The decline ended the job before a long interval had passed.

## Nonblocking collectives
A correct program may rely on the start not waiting, so a guard could block it for hours. Instead the rank offers to count its call as not begun,
and a restore begins it again; that needs no rollback. It works if the input is unchanged and the call cannot complete early. If all members
make the offer, the call can complete during the cut on only some, so no rank tests it after its vote. Only `MPI_Comm_idup` has a guard.

Left: calls in place, senders, the vector and neighborhood forms, several calls on one communicator, and persistent collectives. Except for the
last, they cost one useless rollback. A guard that delays their *completion* and keeps a copy of the input would cover them.

## Ranks without MPI calls
| Option | Verdict |
|---|---|
| A runtime thread, under `MPI_THREAD_SERIALIZED` | It worked in the trial with all five libraries. But with a second thread, glibc takes its locks in `malloc` and stdio in every program. `MPI_THREAD_MULTIPLE` changes MPICH 5's sums. |
| **A signal handler on the rank's own thread** | A cut already assumes that other threads are suspended anywhere, so it takes none of the program's locks. It costs nothing until it is used. |

A forced cut can meet obstacles that no MPI call would, so its refusals never end the job.
At first such a refusal also restarted the count of the others. `removed_file_refuses_cuts` then once ran to its end with warnings and no
useful epoch, where it must stop with status 2: one forced cut within the first 10 s is enough for that. The cause is inferred from the code, since no
event says that a cut was forced. Leaving the count alone is not enough, because after one forced cut all cuts of long steps are forced.
So a forced cut also ends the job if it meets the same obstacle as the unforced ones.

A forced cut would save a hang for good; hang-detection.md has the rule for a rank that the job waits for. While the others
communicate, a rank is a suspect only if its thread has not run at all. After one rollback for such a suspect the job suspects no other.

## The size classes and the count of 256 stay
The plan was to delete them with `replay.rs`, about 750 lines. They no longer decide whether a program gets epochs, only whether
it pays a rollback first. Without them, every rank that waits long in `MPI_Bcast` or a final `MPI_Reduce` would cause a rollback that it does not
cause now. Tests such as `idle-rank-is-restored-in-its-wait` require that it does not. The deletion was not built. It would halve the latency of short reductions, gathers and scatters, by estimate.

## Cost for a program that never stalls
`call_cost.c`, one rank, Open MPI 4.1, in ns per call; three alternating runs on a loaded Emerald Rapids host:

| | Before | After |
|---|---|---|
| `MPI_Allreduce` | 74.6, 71.7, 71.7 | 73.4, 73.3, 70.8 |
| `MPI_Iallreduce`, `MPI_Wait` | 85.6, 82.5, 84.5 | 86.4, 83.1, 82.7 |
| `MPI_Bcast` | 358, 341, 341 | 325, 325, 313 |
| `MPI_Iprobe` | 58.9, 58.8, 59.1 | 59.0, 57.2, 57.0 |
| `MPI_Sendrecv` | 179, 178, 185 | 194, 196, 188 |

The difference in `MPI_Sendrecv` is not explained.

## Wrong guesses
- A guard seemed to be a flag of the communicator. But a restored rank can be ahead of the cut, and repeats its calls without barriers. So a guard
  is a range of counts, which begins after the member that is furthest ahead.
- One signal per 250 ms, with 200 ms in the handler, seemed enough. A Python program that renames a file every 10 ms then saved 7 epochs in 40 s on a loaded host, since
  a rank ignores the signal in such calls. Now signals come every 10 ms, and a rank stays until the attempt ends.
- Attempts to force a cut were 5 s apart. The variant `no_mpi_call` then had an epoch age of 4.9 s in one run at a load of 200, which did not
  recur. One failed attempt would explain that, so the second now follows at once. The search also found that a rank which had caught up, and then
  made no MPI call, still reported a stall.
- The first tests compared sums on two nodes with `mpiexec` on one, and 10 of 37 failed. The order of a sum depends on that grouping.

## Tests
`mpi-tests/tests/stalls.rs`, the unit tests of `late_cut/policy.rs`, and the two cases.

## An independent tester's findings
A model that had not written the code tested it. Forced cuts held: 32 variants with Open MPI 4 and about 115 node kills all equalled `mpiexec`.
Three variants that loop over `popen` or `system` got no forced epoch. **The rollback broke programs that work without it, with no fault.**
The case `late-cut-rollback-breaks-program` has the first three.

| Symptom | Cause | State |
|---|---|---|
| Status 2, "cannot restore descriptor 3", after the user had rewritten an open input during a stall (2 of 2 runs) | The rollback kills the live ranks before anything knows that the restore works. So every limit of a restore applies without a failure. | See below (`rewritten_input`). |
| A log has 746 lines instead of 600 in an `--unprotected-directory`, and 804 with `--no-stage-relative-paths` | The rollback repeats writes that are not staged. | Such a job no longer rolls back for a late cut. |
| A silent hang: the root polls for a file that the sender creates after its guarded `MPI_Reduce` (2 of 2 runs) | The release needed all ranks in MPI. | Guards are also released after three intervals and 30 s without communication. A longer silent phase of a correct program can thus use up the three releases. |
| A `sleep(36)` is rolled back after 30 s, so the job takes 80 s instead of 50 | It is a suspect. | By design |

The wrong guess was that a rollback only costs time. That is true only within the limits of a restore, which a user accepts as the price of a failure.

## No rollback into a restore that fails
| Option | Verdict |
|---|---|
| **Each rank reports the versions of its open inputs and mapped files with its image. Before a rollback, each worker compares them with the file system.** | Chosen. These are the values that a restore compares. It is stricter than a restore, which also accepts a held first version of the program. |
| The supervisor lists `/proc/PID/fd` at each cut | It would lengthen the stall, and cannot tell the program's descriptors from MPI's. |
| Stop the old ranks, and kill them only once the new ones have resumed | Exact for failed restores. But it doubles the memory, the restore undoes files that the old ranks need, and a program can observe SIGSTOP. |
| Guard without a rollback, at the cut that follows a stall which has ended by itself | Always safe, but it does not cover a rank that is idle for the whole run. |
| Cancel the collective: the absent members run a dummy one with the published arguments, and the blocked rank discards the result and tries again behind a guard | It needs no rollback, and would remove the count of 256. It works only for calls that no member can leave early, and needs a copy of each input in place. Not built. |

Left: a change in the moment between the check and the restore; a removed directory that a rank holds open; and an input that the lost
steps have read and closed, and that someone has changed or removed since. The program then sees what it would after a failure.

## A sender that was held while its receivers waited for it
`sender_before_barrier` with MPICH 5 once saved no epoch for 58 s. A sender's hold timed out, so it passed one collective. Its peers were then
behind, but could catch up only after it had passed all the following ones. It held before each of them, and each hold doubled its timeout and its cooldown.

The model of the negotiation reproduces that with 40 seeds of 12 steps of up to 1 s:

| Change | Longest delay of a cut | Seeds above 10 s |
|---|---|---|
| None | 16.3 s, which is the whole run | 26 |
| A rank in its cooldown settles while it waits in MPI. This was the first guess. | 16.3 s | 27 |
| After each timeout, a rank runs for as long as it has waited | 11.2 s | 2 |
| **Both** | 7.4 s | 0 |

## A forced cut between a file and its line
`interruption-during-recovery-loses-saved-stdout` failed once under load, with 1,113 files and 1,111 lines. Its two ranks write 2,000 files without
an MPI call, so only a forced cut can have published a part, and each rank can then have created a file whose line it has not printed. That is an
inference from the counts. The case now passes `--step-timeout`, under which no cut is forced, and keeps its exact comparison.

## A rank that was held while another waited for it in `MPI_Comm_create_group`
`queries::intel` failed in CI, before the bounded cut: one epoch took 28 s, and later all ranks waited in MPI for 30 s, also after a rollback.
Without any kill, 4 of 5 runs of its program on 4 loaded CPUs had an epoch of over 2.5 s, one of 8 s, and one run then saved none in its last 20 s. In such a wait, three ranks were held before
`MPI_Comm_dup(MPI_COMM_SELF)`, and the fourth was in the library.

`MPI_Comm_create_group` belonged to no sequence, so a member entered it without an announcement. The other member was held until its timeout, and
ran during its cooldown. By then the first one could be held in the next step. Each timeout doubled the next, up to 120 s, and the image kept that value.
The library only decided the timing. The first guess, that a restore had made Intel MPI slow, was wrong.

The rule is that **no rank enters a blocking call before all ranks that it waits for are told to continue**. Of the callers of `run_blocking_call`, two broke it:

| Call | Fix |
|---|---|
| `MPI_Comm_create_group` | The members wait for each other in a tree of messages that a cut can save, so a long wait allows cuts too. Then they announce the call in a sequence that votes omit. A permanent sequence per group and tag would never be freed. |
| `MPI_Intercomm_create`, which each group announced only to itself | Once the leaders have met, each announces the two remaining collectives of its group. This one was found by reading, and not reproduced. |

The id of a communicator from `MPI_Comm_create_group` now includes its parent. Two threads may use one group and tag on different parents, and timing then decided their ids.

A cut of that program still takes up to four steps, since its ranks make no MPI call for most of a step. The test is `cuts rank_in_group_constructor`.

## A guard on an intercommunicator
An independent tester found that any stall ended a correct job that had an intercommunicator with the same members. The restore agreed on the guard's first count
by `MPI_Iallreduce` in place, which an intercommunicator forbids, and which would give only the other group's maximum. It now takes two rounds there.
The test is `stalls rank_in_intercommunicator`.
