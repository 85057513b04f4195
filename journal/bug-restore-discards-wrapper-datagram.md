# A restore discards a wrapper's unread datagram

## Found by

A review of the manual, which admitted the loss; reproduced by a developer.

## Symptom

A wrapper has one unread UDP datagram at the cut, and a worker dies. After the restore its socket is empty. The job has status 0, and
prints no warning. Frequency: 10 of 10; control 0 of 2.

## Cause

`kernel-state/src/descriptors/member_socket.rs` saves the socket's address, peer and options, but not its receive queue.

## Fix

Open, and not attempted.

## Test

Case `restore-discards-wrapper-datagram`, which is expected to fail.
