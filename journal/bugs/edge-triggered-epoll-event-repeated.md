# An edge-triggered epoll event is repeated

## Found by

Tester of open leads.

## Symptom

A descriptor that stays readable gave extra events: an eventfd at each cut, a pipe after each restore.

## Cause

A cut wrote to each eventfd to learn whether it is a semaphore, and a restore added ready targets, which queues an
event.

## Fix

The semaphore flag comes from `fdinfo`. If a set has no pending event at the cut, its ready edge-triggered targets are
added first at a restore, and their events are consumed. Before Linux 6.5, `fdinfo` lacks the flag and the
write remains. So the cut captures the epoll sets first, and afterwards takes the events that its writes have queued. For a set with a pending event, see pending-epoll-event-repeats-other-edges.md.

## Cost

One `poll` per epoll set and edge-triggered target at a cut.

## Test

Case `edge-triggered-epoll-event-repeated`.
