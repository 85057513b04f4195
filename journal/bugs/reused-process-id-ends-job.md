# A reused process id ended a job

## Found by
Tester of clients, in jobs without a fault on a busy host with `kernel.pid_max` 32768.

## Symptom
Status 2: "a background process of rank 1 is writing" a file that the rank had never opened. Release 0.3.0 has it too.

## Cause
The agent kept the bare ids of a rank's exited commands. Once the kernel gave one to another rank's thread or to another job, that
process's descriptors counted as the rank's.

## Fix
The set also records each start time, and skips an id whose process has another. The table of file locks still copies bare ids for as
long as a lock is held; it matches descriptors by their file.

## Cost
One read of `/proc/PID/stat` per path request, and per process at a cut. Not measured.

## Test
The case `reused-process-id-ends-job`.
