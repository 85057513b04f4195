# A superseded command with delayed stdout ignores Ctrl-C and SIGTERM for 30 minutes

## Found by

Tester of the runtime's fixes.

## Symptom

On one host, the disk of the first command's stdout is full at a take-over, and stays full. The second command finishes the job. The first prints
nothing about its wait, and survives SIGINT and two SIGTERMs; only SIGKILL ends it within 30 minutes. docs/running.md: on SIGINT or a second SIGTERM
the job "ends at once". Every time. The control frees the disk. The build before cc1c51ef exits at once.

## Cause

`Printer::finish` (cli/src/run/printer.rs) waits for `UNJOURNALED_RETRY_TIMEOUT` while `run_job` is in `printer.join()`. The runtime has stopped, so its
handlers take the termination signals and nothing reads them. The wait needs a flag like that of `repeat_until_signal`, and a message.

## Fix

A termination signal ends the retries, and a message names the wait. Cost: none.

## Test

The case `superseded-launch-ignores-sigterm`.
