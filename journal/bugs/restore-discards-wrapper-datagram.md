# A restore discards a wrapper's unread datagram

## Found by

A review of the manual, which admitted the loss; reproduced by a developer.

## Symptom

A wrapper has one unread UDP datagram at the cut, and a worker dies. After the restore its socket is empty. The job has status 0, and
prints no warning. Frequency: 10 of 10; control 0 of 2.

## Cause

`kernel-state/src/descriptors/member_socket.rs` saves the socket's address, peer and options, but not its receive queue.

## Fix

A cut peeks the queue of a UDP or Unix datagram socket with `SO_PEEK_OFF`, and a restore sends it to the new socket from the same
host (`member_socket/datagrams.rs`). If the socket's address belongs to the first host, it is bound to the wildcard address
instead. Postponing the cut was rejected, since a wrapper that never reads its queue would leave the job unprotected.

A restore warns if a datagram gets another source address, or if the queue is of another protocol or behind a pending error.
Ancillary data is not kept. Linux shows an empty datagram at a peek offset only once, so only one at the head of the queue is kept
reliably.

Cost: one `recvfrom` per unread datagram and cut. The format of images changes.

## Test

Cases `restore-discards-wrapper-datagram` and `restore-keeps-wrapper-datagram-queues`.
