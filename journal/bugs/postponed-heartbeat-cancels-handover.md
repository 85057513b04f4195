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

## A defect of the model with long steps

Thirteen other seeds of that focus reported "the job does not end". In 3100006188 the job was finalizing at the deadline, and in 3100022841
up to 200 epochs were saved at one step. A rank of the model left a call in which a cut had held it only at its next turn, a whole step later, and
by then the next epoch could hold it again. With long steps it now leaves at its release. `check_deadline` is unchanged.
A first attempt allowed one more turn for each held step, and still failed in 3100022841.
