# The end of a launch

## Problem

A launch can end because its job has ended, because another launch has taken the job over, or with its batch host. Text that
it had accepted was lost in each of these ways: the merger's state existed only in its memory, the printer stopped at the first
error, and `scancel` or SIGKILL reached processes that still held text.

The invariant: the last copy of saved stdout is deleted only after its delivery.

## The stdout journal

The merged text is the same for any order of the updates, so one offset says what has been printed. A launcher in a Slurm allocation
appends each update to `.respare/stdout-JOB` before it acknowledges it, and records the offset after each write to stdout. The next
launch replays the updates, and skips the text before that offset. `run/stdout_journal.rs` lists the files.

| Option | Result |
|---|---|
| Fill the gap from the ranks' logs | The logs lack the steps, so the order is unknown. The user can also edit them. Not built. |
| Let the launcher write to the agents' spool, and replay that from the start | A second copy of all stdout for the whole campaign, read at each take-over. Not built. |
| Updates, and a snapshot of the merger whenever they reach 1 MiB and twice the held text | Chosen. Each byte is written at most about twice, and the size follows the unprinted text. |

One exclusive link, `end-L`, decides between a launcher that hands over and a successor that has waited too long. A launcher that
finds `lost` there prints nothing more. A hand-over uses the same replay as a loss, so every take-over test runs that code.

What remains:

- A crash or a pause between a write to stdout and its record repeats that one batch, of about 1 MiB at most,
  unless the successor [finds it in the file](bugs/slurm-take-over-repeats-last-stdout-batch.md).
- An acknowledgement waits for at most half a failure timeout, since an agent takes a late launcher for lost. A crash during a
  longer stall of the file system, or while the journal cannot be written, leaves a gap. The successor closes it after a timeout and warns.
- Text in a filter's pipe dies with the batch host.
- A launcher on one host keeps no journal, since its agents die with it. It writes one snapshot at a hand-over.

In all of these cases the job directory with the ranks' logs is kept, and the last command names it.

## Errors of stdout

A regular file is written again after a full disk or an outage, for as long as the job runs. NFS accepts a write and reports its failure
later, after dropping the data, so a plain retry would leave zeros with status 0. Each batch is therefore synchronized, and after an error of that call, or any error on NFS,
its parts are written again at their offsets. That uses a second open file description, whose error state a shared stderr cannot consume.

Held text beyond 64 MiB goes to an unlinked file in the job directory, in synchronized blocks of 4 MiB. A block that cannot be written stays in memory.
The job waits for the same disk, which bounds that memory. Reading the text back from the ranks' logs would save this copy, but needs each log's start
offset on the wire, and logs that nobody edits.

## The Slurm job of a superseded launch

A launcher that learns of the switch creates `hand-over-JOB-L`, and later cancels its own job. Its successor tries to create the same file
3 T + 1 s after the switch. If that succeeds, it cancels the first job itself, without waiting for Slurm to set the batch host `DOWN`: a reboot before that would
requeue the script. Otherwise it keeps watching for the loss of that host. Both ignore the steps of their own job, and wait for those of others.
A batch host that is only paused is cancelled too. The journal covers its stdout, and the logs are kept.

Disabling the requeue alone was rejected, since the job would keep its nodes until `SlurmdTimeout`.

## Cost

Counted, not measured: in a Slurm allocation, one `fdatasync` per batch of arriving updates, and one lookup and one `fdatasync` per printed batch.
Everywhere, one `fdatasync` per printed batch if stdout is a regular file. No rank waits for any of them.
