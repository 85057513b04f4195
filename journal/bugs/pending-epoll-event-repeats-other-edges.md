# `pending-epoll-event-repeats-other-edges`

## Found by

The developer of the parent fix; reproduced by a tester.

## Symptom and cause

- Remainder of edge-triggered-epoll-event-repeated.
- Class: wrong result. Priority: P1. Promise: I24.
- Trigger: An epoll set has a pending event at the cut. A restore must not repeat the consumed edge of another target that
- is still readable. CONTROL=1 consumes both events before the cut.
- Expected one event per pipe; got status 0 and two events of the first.
- Cause: see journal/bugs/edge-triggered-epoll-event-repeated.md.
- Frequency: 10 of 10 on 84a14cb. The control passed 3 of 3. Not run on 0ff85c6.

## Fix

If a set has a pending event and a ready edge-triggered target, the cut fetches the events to learn their targets. It then
removes and adds those targets in the order of delivery, which queues the events again. A restore adds them in that order, after it
has consumed the other edges. It also consumes the `EPOLLHUP` of a disabled one-shot target.

The cut is postponed while events cannot be attributed (ready targets with equal `epoll_data`), or while requeuing would be
an edge for another set. Before Linux 6.5, the cut's test of an eventfd's semaphore flag is still an edge.

## Cost

One `poll` per target at each cut, and up to three `epoll_ctl` calls per target of such a set. Not measured.

## Test

Cases `pending-epoll-event-repeats-other-edges` and `restore-keeps-events-locks-and-holes`.
