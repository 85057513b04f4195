# A time limit loses a restart beside an open history file

## Found by

A review of reports about models whose history file grows throughout a run (E3SM#8347, BOUT-dev#2878).

## Symptom

The model has closed a restart since the last epoch, and holds a large history file open. It gets SIGTERM, and SIGKILL before that
history can be read. The restart is never published.

## Cause

The write log ends with its rank, so the last seal compared each open file whole, and stored no plan until then.

## Fix

The last seal links a large file instead of comparing it; see [the design](../large-files.md). A file with several hard links, another
user's file, and one that was opened with `O_APPEND`, are still compared.

## Cost

None.

## Test

The case `time-limit-loses-restart-beside-open-history`.
