# `respare stop` reports success for a program that cannot see it

## Found by

A trial of NEMO with XIOS, as a new user would run it.

## Symptom

`respare stop` printed "The program is asked to stop" and exited with 0, and the unmodified program ran on. The stop margin of a Slurm job
printed a similar line. The time limit then discarded the saved epoch, and no message had said so.

## Cause

Without a signal, a request only sets the flag of the API. Nothing outside the rank knew whether it has that API.

## Fix

At each cut, a rank records whether it has loaded librespare, and the epoch's statistics carry that. If no rank has, `respare stop` without
`--signal` sets nothing, names the alternatives and exits with 2. For the job's own requests, at the stop margin, at `--min-extra-nodes`
and after a shortage of memory, worker 0 warns once when it saves that epoch, unless the ranks have got a signal.

The existing `has_stop_flag` was not used: it is false until `respare_init`, which can follow the first epoch. Sending SIGTERM by default was
rejected, because it would end a program that can still finish in the margin or be taken over.

Left: before the first epoch, and for a program that has the API and never tests the flag, the command only says that the flag is set.
A program that loads librespare with `dlopen` after its last epoch is refused until the next one.

## Test

Case `stop-succeeds-for-unmodified-program`.
