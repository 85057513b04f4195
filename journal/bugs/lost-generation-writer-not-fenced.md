# A thread or child of a lost generation acted in the next one

## Found by
tester of the C, Fortran and Rust APIs

## Symptom
A writer thread's record appeared twice; a child process ended the job with status 2 after a recovery.

## Cause
A Rust rank rolled back in place whatever else ran in its process.

## Fix
The rank asks for a new process if it has a child, a staged descriptor that cannot be reopened, or any other thread. Comparing the threads with those at the cut was rejected: a persistent I/O thread can have lost work in its queue.

## Cost
A Rust rank with a thread pool no longer rolls back in place, and repeats create_state; not measured.

## Test
The case `lost-generation-writer-not-fenced`.
