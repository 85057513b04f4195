# Seeing a running model

## Problem

NEMO logs to files, so `respare tail` showed nothing, and `time.step` was an interval old. Without `--events` no log remained for
`report`, messages named "node 4" and no host, and the last line counted no failures.

## `tail FILE`

The working copies are on the shared file system, so the command reads them itself, and asks the job only for its generation.
An agent could have served the bytes, as it does stdout, but it would have had to find the writer, and read on its own threads.
A rewritten file is recognized by the 4 KiB before the last position, since `time.step` keeps its length.

## `checkpoint`

A worker could already request an epoch, when another job waits for one of its locks. The command sends that request to worker 0,
so the protocol has no new entry. It sends it once per incarnation, because each repetition would ask for a further epoch.
Publication is not in the job's log, so the command asks each worker.

## The event log

| Option | Result |
|---|---|
| A default for `--events` in the job directory | `respare run` and the agents would write to the shared file system in their event loops, and block in its outages, in jobs that do not today. |
| Keep the log of every job | A job without failures would leave `.respare` in the launch directory, which the manual and the tests exclude. |
| `respare run` holds the events, and writes them at the end if there was a failure or the directory stays | Chosen. It leaves no log if the batch host is lost; that still needs `--events`. |

After a pause of the batch host, one failure was printed twice: by the agent that got no acknowledgement, and later by the launcher.
An agent whose stderr leads to its launcher now prints an event only once that has exited.
