# The copy of respare into RAM exceeds `ulimit -f`

## Found by

Tester of the runtime's fixes.

## Symptom

respare is installed on a network or FUSE file system, and the job has a soft `ulimit -f` of 32 MiB, which none of its files or snapshots reaches.
`respare run` dies at once of SIGXFSZ (status 153), without a message; expected is status 0. Every time. With respare on a local disk (the control),
and with the build before 99fd4db1, the job succeeds. docs/known-issues.md excepts only a hard limit below a snapshot's size.

## Cause

`open_copy` (cli/src/resident_code.rs) writes 37 MiB to a memfd, to which `RLIMIT_FSIZE` applies, before anything ignores SIGXFSZ or raises the
soft limit. The warning "cannot copy respare into RAM" is never reached. It should check or raise the limit first.

## Fix

Under such a limit the mappings are copied to anonymous memory, which costs 38 MB for each process instead of each launcher.

## Test

The case `installed-respare-exceeds-file-size-limit`.
