# `pending-epoll-event-repeats-other-edges` (open)

## Found by

The developer of the parent fix; reproduced by a tester.

## Symptom and cause

- Remainder of edge-triggered-epoll-event-repeated.
- Class: wrong result. Priority: P1. Promise: I24.
- Trigger: An epoll set has a pending event at the cut. A restore must not repeat the consumed edge of another target that
- is still readable. CONTROL=1 consumes both events before the cut.
- Expected one event per pipe; got status 0 and two events of the first.
- Cause: see journal/bug-edge-triggered-epoll-event-repeated.md.
- Frequency: 10 of 10 on 84a14cb. The control passed 3 of 3. Not run on 0ff85c6.

## Fix

None has been attempted.

## Test

Case `pending-epoll-event-repeats-other-edges`, which is expected to fail.
