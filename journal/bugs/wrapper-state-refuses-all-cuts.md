# Wrapper state refuses all cuts

## Found by

Tester of wrappers and APIs.

## Symptom

a bash wrapper sends a notification through `/dev/tcp` and leaves the service's reply unread; or it runs `exec >> log`,
and the model takes a POSIX lock on that log. No fault is needed.

Expected: a protected job, since a restore resets such a connection anyway. Got: no epoch, and status 2 after 15 s, with
"a connection with unread bytes" or "with a POSIX lock, while its wrapper script holds that file".

Frequency on 4d09dfa5: 3 of 3 for each of the two; control 0 of 1.

## Cause

`kernel-state/src/descriptors/member_socket.rs` `MemberSocket::capture`, and `members.rs`
`MemberFiles::check_reception`.

## Fix

A cut saves up to 32 KiB of a connection's unread bytes with `MSG_PEEK`, and a restored member reads them before the reset. For a
locked file, the rank finds its own descriptor of the member's description with `kcmp`, and never receives a duplicate.

Left: a script that has opened the locked file separately still refuses the cut.

## Cost

None.

## Test

The case `wrapper-state-refuses-all-cuts`.
