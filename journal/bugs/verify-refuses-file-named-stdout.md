# `respare verify` fails a program that writes a file named `stdout`

## Found by
Tester of the operator's tools.

## Symptom
Trigger: `respare verify` of a program or wrapper that writes `stdout`, or `stdout/NAME`, in its launch directory. No fault.

Promise: "`respare verify`, in place of `run`, runs a program with and without restores and compares all output" (docs/verify.md), which even names
`stdout` as a word of a log's name.

Expected: `OK`, since `respare run` publishes that file. Got: the program's `fopen` fails with `EACCES`, and `verify` exits with 1.
A program that ignores the error is verified without that file.

Frequency: every run. Control: the name `output` passes. 4d09dfa5 has it.

## Cause
The runs of `verify` (verify/src/kills.rs, `start_captured_job`) have an output directory, in which `OutputDirectory::check_not_reserved`
(publisher/src/directory.rs) reserves `stdout` for the ranks' logs. It shares that with `output-directory-drops-file-named-stdout`, but a refusal does not fix this case.

## Fix
A run of `verify` keeps the ranks' logs in `.respare/stdout`. After its end they move to `stdout`, or to `(stdout)` if the program has that name.

## Test
The case `verify-refuses-file-named-stdout`.
