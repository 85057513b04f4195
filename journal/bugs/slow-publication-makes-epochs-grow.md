# A slow file system makes each epoch longer than the one before

## Found by
A developer, who traced a timeout of `second-mount-epochs-grow-without-bound` on a loaded host.

## Symptom
Three ranks each append to a log and replace a status file in every step. At a load of 40 to 55 on ext4, the time between epochs rose from
0.4 s to 4.3 s within 15 epochs, with and without a second mount. On tmpfs at the same load it stayed at 0.4 s. With 5 ms for each rename it grows
about 2.5 times per epoch. No file is wrong; a failure loses more work than `--checkpoint-interval`.

## Cause
One node replays the versions of all ranks in order, and the next epoch waits for that. The limit in `replay.rs` assumes that it replays 2,000 versions per
second. Below the program's rate, the epochs grow until they hold 65,536 versions.

## Fix
The limit follows the measured speed of the file system; see [the limits of a replay](../replay-limits.md).

## Test
The case `slow-publication-makes-epochs-grow`.
