# Sigterm withheld after restart without epochs

## Found by

Tester of the core.

## Symptom

With `--checkpoint-interval never`, a worker dies after 1 s, and the program, which has no handler, starts again. It
gets SIGTERM once it has run five times as far as before the failure.

Expected: status 143 at once, as without the failure (the control). Got: `signal_forwarded`, but the ranks compute on,
for the case's 30 s and by the code until one hour after their start. So a scheduler's SIGKILL ends a job that has
published nothing. docs/running.md admits a wait of two checkpoint intervals after a return to the first epoch, but
names none for `never`.

Frequency: 3 of 3; control 0 of 1.

## Cause

`create_signal_command` (protocol/src/state/signals.rs) sets `has_restarted` for good, since `saved_epoch_count` stays
0, and takes `UNPROTECTED_INTERVAL` (30 minutes) for the interval, although `lost_time` is 1 s. `queue_signal` also
gives that timeout to ranks that are known to have had no handler.

## Fix

See [the same bug after a take-over](take-over-withholds-forwarded-sigterm.md).

## Cost

None.

## Test

Case `sigterm-withheld-after-restart-without-epochs`.
