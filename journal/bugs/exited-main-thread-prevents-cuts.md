# `exited-main-thread-prevents-cuts`

## Found by

Tester of clients and connectors.

## Symptom and cause

- Class: PROMISE (lost protection, and stalls; the output is right). Priority: P2. Promises: B14, I27, M14. I6 allows a refusal, but the message does not name the cause.
- Trigger (plain use, no fault): the main thread calls `pthread_exit`, and another thread continues the model.
- Expected: epochs are saved. Got: none for the rest of the job (17.5 s for 1.5 s of work). Each cut holds the ranks for 5 s, and is aborted with "has a thread that did not stop within 5s".
- Cause (inferred): the exited thread stays in /proc/PID/task as a zombie, and rank/image/src/suspension.rs waits for it.
- Frequency: 3 of 3. Control (`pthread_join`): right, 2 of 2. 0ff85c6: not run separately.

## Fix

With images, the main thread waits in the last iteration of its key destructors, with the program's signals blocked, until
the program's other threads have exited. Until then it is saved and restored like any other thread, and `/proc/PID` stays complete.

A join of it returns the recorded argument of its `pthread_exit` once it waits, without glibc's join. At first a join made it exit,
which refused all later cuts. It still exits at once if it holds a robust mutex, because only the kernel can release that.
Each later cut is then refused at once, with that cause. Clearing the thread id for the joiner was rejected: the joiner frees the
thread's TLS, which the exit handlers would then use.

## Cost

One pthread key per process. The process exits up to 20 ms after its last thread.

## Test

Cases `exited-main-thread-prevents-cuts` and `restore-keeps-events-locks-and-holes`.
