# Slurm full disk at take over omits stdout

## Found by

Tester of operator's tools.

## Symptom

The job's disk is full from the copy of a take-over until the first command ends. Both batch hosts are alive, and stdout
is on another disk.

Expected: all 40,000 lines in the two jobs' stdout. Got: 36,000 lines with status 0 and a false warning that the
previous command is lost; the second command then removes the ranks' logs. A variant without periodic epochs repeated
100 of 1,000 lines (1 run).

Frequency: 4 of 4; control 0 of 1.

## Cause

cli/src/run/printer.rs: `PrinterInput::Suspend` takes the merger's state and writes it once. After an error the first
command only warns and exits, so the held text is gone; `wait_for_state` gives up after 15 s + the exit timeout. EIO at
the switch fails the same write.

## Fix

The held text is in the stdout journal before the switch, so the hand-over needs no large write. The first command
repeats its last records for up to 15 s, and the successor cannot take it for lost while the disk is
full. If they still fail, the successor continues from the journal, and keeps the ranks' logs. See
[launch-end-design.md](../launch-end-design.md).

## Cost

The first job ends up to 15 s later on a full disk.

## Test

Case `slurm-full-disk-at-take-over-omits-stdout`.
