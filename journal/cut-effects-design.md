# A cut must not change what the program computes

The invariant: a cut changes no result and runs no code of the program in a signal handler. One that does not fit into
memory is postponed, and that never ends the job.

## The memory of a drain
A drain copied every unmatched message into its receiver. In a serial gather, that is the state of all ranks.

| Option | Verdict |
|---|---|
| Discard the messages and send them again | Each cut would send the whole state through one node. |
| Stop the drain at a limit | A match cannot be undone. The notices of synchronous sends count from the last message of an envelope, and are wrong after a partial drain. |
| A fixed limit | It would end the epochs of programs that always have large sends pending, and have the memory. |
| **The senders state their sizes before the drain** | Nothing has changed when the cut is declined. |

A receiver needs the incomplete sends to it, less its posted receives, plus what it has buffered at earlier cuts. Up to
16 MiB always pass. Above that, three times the amount must fit into its share of the node's available memory, and into its
own `RLIMIT_DATA` and `RLIMIT_AS`: the heap, two snapshots and a margin. These numbers are choices, not measurements.

## Forced cuts
The handler starts in the default floating-point mode, so it loads the interrupted one. It does nothing while the library
could call a user operation. Calls that the kernel shortens at any signal are continued.

## Open
`fatal-signal-in-cut-is-saved`. Two ideas were rejected on paper. Refusing every cut with a pending fatal signal would also
refuse programs that keep one blocked, and the capture does not know the program's masks. Discarding it at the restore could
lose a signal with which the program ends itself.
