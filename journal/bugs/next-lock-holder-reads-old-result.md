# The next holder of a lock read the old result

## Found by
Tester of the lock fixes.

## Symptom
A postprocessor that waited for the job's lock got it before the results were published.

## Cause
The agent released its lock when the rank exited.

## Fix
An exclusive lock of a whole file that ends with a rank's exit, or by a close after it, excludes other processes until the last epoch is published. The job's own
processes ignore it.

Left: a lock that the program releases earlier does not wait for its epoch, which could take a whole interval.

## Cost
Other processes wait for the last publication.

## Test
The case `next-lock-holder-reads-old-result`.
