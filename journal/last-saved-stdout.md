# The stdout of the last saved epoch

## Problem

A job that is interrupted or cannot recover publishes its last saved epoch. Three parts of it could be missing:

- After SIGINT during a publication, the text was in the logs and was not printed (`interruption-omits-saved-stdout`). The
  workers' publishers stop, and the process that completes the publication has no stdout.
- An epoch without file changes stored no stdout, so a worker's text was lost with it.
- Only a process that knew of the commit could publish the prepared plans of dead workers.

## Options

The merged order needs every worker's text, and its watermark even if it printed nothing.

| Option | Result |
|---|---|
| An agent finishes its publication before it exits | The signal can precede its knowledge of the commit, and it can be dead. |
| Print all saved text, without watermarks | The stdout of a failed job would not be a prefix of a successful one's. |
| Every worker writes a file in every epoch | A silent job of 1,000 workers would create 1,000 files per epoch. |
| The watermarks are part of the commit | The log and the manifests change, and the launcher reads neither. |
| **A worker with text stores it, and every worker sends its watermark at the seal** | Chosen. |

These were compared by argument. The cost is one message per worker and epoch, and one synced file for each worker that has
printed; it was not measured. If that file cannot be written, the epoch is saved anyway, since the record has the text too. The
merger applies no watermark beyond a gap, so the printed text stays a prefix.

The file now stays until the text has left the node, not only until the logs have it. Whoever completes the logs moves it to
`unprinted-JOB`, from where `respare run` prints it. Its format is unchanged.

One committed plan proves the commit, so the next command commits the others.

## A job that is killed between the commit and the first rename

The files were then those of the epoch before, although `epoch_saved` had been reported. These options were compared by argument:

| Option | Result |
|---|---|
| Write a marker before the event | A file system that blocks would hold back all later events, including those about its outage. |
| The next command publishes a complete epoch, and ends the old job | An unrelated command would end a job that is only cut off from the file system, during any transfer. |
| **The next command publishes a complete epoch; a marker per generation decides against a rollback** | Chosen. A job that only seemed dead stops only if it must roll back behind those files. |

The earlier conclusion that the file system would have to be part of the commit was wrong. No plan exists before every worker has sealed, so
a complete set of plans is a state of the program whether or not it was committed; only a rollback can contradict it. A job that is killed
during a transfer now leaves that epoch's files too. The cost is one listing and one marker per generation, on one worker.

An epoch that changes no file has no plan, so at first its stdout was still missing from the logs after such a kill. Its stdout files now name
their generation, and count as a complete epoch for the same marker. One such file suffices, since no worker writes it before all have sealed.
A file whose text is already in the logs does not count: the next command would otherwise wait 3 s for the agents of any live job that prints.

## Tests

The cases `killed-job-omits-saved-epoch`, `interruption-omits-saved-stdout` and `interruption-during-recovery-loses-saved-stdout`, and
`publisher/tests/last_epoch.rs`.
