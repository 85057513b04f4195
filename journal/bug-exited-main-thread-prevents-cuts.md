# `exited-main-thread-prevents-cuts` (open)

## Found by

Tester of clients and connectors.

## Symptom and cause

- Class: PROMISE (lost protection, and stalls; the output is right). Priority: P2. Promises: B14, I27, M14. I6 allows a refusal, but the message does not name the cause.
- Trigger (plain use, no fault): the main thread calls `pthread_exit`, and another thread continues the model.
- Expected: epochs are saved. Got: none for the rest of the job (17.5 s for 1.5 s of work). Each cut holds the ranks for 5 s, and is aborted with "has a thread that did not stop within 5s".
- Cause (inferred): the exited thread stays in /proc/PID/task as a zombie, and rank/image/src/suspension.rs waits for it.
- Frequency: 3 of 3. Control (`pthread_join`): right, 2 of 2. 0ff85c6: not run separately.
- Possible fix: skip a zombie leader, or refuse at once and by name (then adapt run.sh). Caution: /proc/PID/fd and /proc/PID/maps of a zombie leader list nothing, so allowing the cut would drop the rank's open files from the seal (K62, staging/src/client.rs `collect_usages`); run.sh compares those files.

## Fix

None has been attempted.

## Test

Case `exited-main-thread-prevents-cuts`, which is expected to fail.
