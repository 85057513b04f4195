# Brief outage ends appended stdout

## Found by

Tester of the core, in a sweep that fails each file system call of the launcher.

## Symptom

`respare run ... >> job.log`, on a file system that defers write errors. A brief outage covers one write of stdout: the seek to the file's
end fails, the write is accepted, and the sync reports its error.

docs/output.md promises: "If stdout is a file, a write that meets a full disk or an outage is repeated while the job runs."

Expected: all lines and status 0. Got: `job.log` gets no further line for the rest of the job. The program succeeds, and the status is 1:
`cannot write to stdout; the output directory has the ranks' logs: a write has failed, and its offset is unknown`.

Frequency: 5 of 5; control 0. 4d09dfa5 repeats no write at all, and the case times out there.

The sweep had the same result, without that last phrase, after one `EIO` of the `metadata` call of `StdoutWriter::open`. It also lost stdout after a
failed reopening there and a later failed sync. Neither is in the case.

## Cause

`write_part` (crates/tools/cli/src/stdout_writer.rs) keeps the error of its first seek as "offset unknown", and writes nevertheless.
`rewrite_parts` then returns an error that is not temporary, which ends the printer's thread. `StdoutWriter::open` repeats none of its calls.

## Fix

A seek that meets an outage fails the attempt before its write. The launcher also repeats `StdoutWriter::open`, and a rewrite opens the private description
if that is missing; those two were not run under a fault.

Cost: none.

## Test

The case `brief-outage-ends-appended-stdout`.
