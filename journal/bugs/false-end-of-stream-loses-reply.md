# A false end of stream loses the agent's reply

## Found by

CI: `kill_fifty_nodes_in_a_row::blocking` ended once with "the agent's output service closed the connection", 15 s after its last fault.

## Cause

The agent replies and closes at once. A blocking `recv` on a Unix `SOCK_SEQPACKET` socket can then return 0 although the reply is queued. A client and
a server without respare showed that once in 263,554 exchanges on a loaded host, and a second `recv` returned the reply. That this ended the job is an inference.

## Fix

Both clients of the output service receive once more after a result of 0. At a real end of stream, that returns at once.

## Test

None, since the kernel's window cannot be widened from outside.
