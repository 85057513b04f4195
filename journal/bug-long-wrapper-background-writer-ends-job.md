# `long-wrapper-background-writer-ends-job` (open)

## Found by

The developer of the parent fix; reproduced by a tester.

## Symptom and cause

- Remainder of wrapper-background-process-not-refused.
- Class: loud failure. Priority: P2. Promise: the behaviour of mpiexec.
- Trigger: A background process of the wrapper appends to a log for as long as the program runs, which is 14 s. The job
- must succeed. With CONTROL=1 the program runs for 1 s.
- Expected status 0; got status 2 after 10 s.
- Cause: see journal/bug-wrapper-background-process-not-refused.md.
- Frequency: 10 of 10 on 84a14cb. The control passed 3 of 3. Not run on 0ff85c6.

## Fix

A background writer now postpones cuts for at most 5 s, so the case usually passes. It is marked as a race, because the job
still ends if the staged file is open at a cut (`check_background_files`), as with 0.3.0.

## Test

Case `long-wrapper-background-writer-ends-job`, which is expected to fail.
