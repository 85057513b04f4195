# A postponed heartbeat makes a healthy node a suspect

## Found by
The simulator: `--focus long-step-take-over --seed 3100070382`, before this round's changes of the protocol.

## Symptom
Long after the last fault, two handovers in a row are cancelled with "a node fails or shuts down". Each costs another epoch.

## Cause
A member without a vote asked for its next poll after a whole heartbeat interval, wherever its timer stood. After a poll just before
the timer was due, two intervals passed between heartbeats, which is the suspicion timeout. An agent polls at least every 500 ms, so
this needs a `--failure-timeout` of about 2 s or less.

## Fix
Such a member asks for a poll when its heartbeat is due. That costs at most one more poll per heartbeat.

## Test
The protocol's `an_input_just_before_a_heartbeat_does_not_postpone_it`.

## The simulator's deadline for long steps

Thirteen other seeds of that focus reported "the job does not end". In the one that was traced, 3100006188, the job saved epochs to the end and was
finalizing at the deadline. A rank of the model leaves a call in which a cut has held it only at its next turn, a whole step later,
which a real rank does not. `check_deadline` now allows one more turn for each step at which a rank was in fact held, and is unchanged otherwise.
