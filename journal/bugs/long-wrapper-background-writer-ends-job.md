# `long-wrapper-background-writer-ends-job`

## Found by

The developer of the parent fix; reproduced by a tester.

## Symptom and cause

- Remainder of wrapper-background-process-not-refused.
- Class: loud failure. Priority: P2. Promise: the behaviour of mpiexec.
- Trigger: A background process of the wrapper appends to a log for as long as the program runs, which is 14 s. The job
- must succeed. With CONTROL=1 the program runs for 1 s.
- Expected status 0; got status 2 after 10 s.
- Cause: see journal/bugs/wrapper-background-process-not-refused.md.
- Frequency: 10 of 10 on 84a14cb. The control passed 3 of 3. Not run on 0ff85c6.

## Fix

A cut is refused while a script's background writer holds a staged file open. If it opens one after the cut, the seal waits up to 2 s
for the close. A process that holds its file permanently still ends the job, now after 10 s, since a restore would damage that file.

## Cost

A seal can stall for as long as one write of the monitor takes.

## Test

The case `long-wrapper-background-writer-ends-job`.
