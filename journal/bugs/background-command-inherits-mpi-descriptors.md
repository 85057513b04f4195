# Background command inherits mpi descriptors

## Found by

Tester of public reports.

## Symptom

with Open MPI, on over one node and behind a wrapper script, a rank leaves a command in the background, as in
`system("gzip restart &")`. The command opens no socket. No fault is needed.

Expected: epochs continue, and a restore continues the command, as with MPICH. Got: every cut is refused while it runs,
with "(bash) that holds descriptor 914 (socket:...), a connection with unread bytes". A failure loses all work since the
command started, and commands that overlap leave the job without epochs.

Frequency on 4d09dfa5: 7 of 7 (Open MPI 4 and 5); control 0 of 2; MPICH 4 and 5 0 of 2.

## Cause

the TCP sockets of Open MPI's lower half lack `FD_CLOEXEC` (inferred from the number and the control), so the command
inherits them. `kernel-state/src/descriptors/member_socket.rs` takes each for a member's own connection to a service,
and the cut's own messages are unread in it.

## Fix

Every descriptor that is recorded as the lower half's gets `FD_CLOEXEC`.

The first version also set the flag during MPI's initialization. A singleton of Open MPI then could not pass its pipes to `orted`,
which `wrong_kind_fails_the_job::open_mpi` showed in every run. Those descriptors now get it when the initialization ends.

## Cost

Counted: one `fcntl` per descriptor that MPI creates.

## Test

The case `background-command-inherits-mpi-descriptors`.
