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

Open. The finder proposes: save the unread bytes with `MSG_PEEK`, and deliver them before the reset. For the lock,
compare the member's descriptor with the rank's by `kcmp` instead of receiving a duplicate whose `close` releases the
lock.

## Test

Case `wrapper-state-refuses-all-cuts`, which is expected to fail.
