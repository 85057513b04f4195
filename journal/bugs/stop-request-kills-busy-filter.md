# A stop request killed a busy compressor

## Found by

The remainder of an earlier fix; reproduced by a developer.

## Symptom

After `respare stop --signal TERM`, a background process that was still writing an archive was killed. The job succeeded with a truncated file and a warning.

## Cause

Every SIGTERM limited the wait for such processes to 2 failure timeouts, so that the final epoch precedes the sender's SIGKILL. No SIGKILL follows a stop request.

## Fix

After a stop request, only idle time counts. A SIGTERM that reaches the worker's agent restores the limit.

Cost: a process that never idles holds a stopped job, as it holds any other.
A later SIGTERM to `respare run` was [a regression](sigterm-after-stop-request-loses-restart.md).

## Test

The case `stop-request-kills-busy-filter`.
