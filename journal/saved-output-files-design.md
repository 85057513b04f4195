# The files of a saved epoch at a job's end

## Problem

A job's end removed `plans/` and `sealed/` even if their epoch was unpublished. The working copies that remained can be from a later
time, at which the program has truncated its restart.

## Design

| The epoch is unpublished because of | The job's end |
|---|---|
| An outage or a full disk | Writes the finished marker if it can, and leaves the staging directory as a kill does. The next command publishes the epoch, or refuses to start. |
| A conflict, or an abandonment | Links or writes the epoch's whole files to `unpublished/epoch-N/`. Patches have no file of their own, and stay only in the working copies. |

Keeping the staging directory after every error was rejected: a permanent one would refuse all later jobs in that directory.
`has_staged_output` is false for a job that has left its epoch to the next command, so the voters leave and `--on-finish` runs.

A late publication abandons an epoch in fewer cases. A removed file to which it only appends is skipped, if another file shows that the user
has not removed all output. A directory that has kept its inode was renamed; then only paths below the outermost ancestor that has
changed its name can have another meaning.
