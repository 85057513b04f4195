# The seccomp filter kills legal programs

## Found by

Journal; reproduced by a tester.

## Symptom

Three kinds of child process die of `SIGSYS`, and a program with AddressSanitizer does not start.

## Cause

Children inherit filters, and their loader or audit library runs before any handler exists. AddressSanitizer refuses to
follow a preloaded library.

## Fix

The preloaded library now turns off that check of AddressSanitizer. With images the rank then fails with "cannot be
split for images: File exists". The other variants need traps that another process serves, which was not attempted.
Open: A child of a process with executable memory after `ulimit -s` or as a large static PIE, an LD_AUDIT library that
writes, and AddressSanitizer under images end the job with status 2.

## Cost

None.

## Test

Case `seccomp-filter-kills-legal-programs`.
