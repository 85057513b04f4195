# Static tool through exec misses unpublished file

## Found by

Design review, then a tester.

## Symptom

A wrapper ends with `exec` of a static tool in an `--unprotected-directory`, which reads the file that the program has
rewritten.

Expected: the new content, as when the tool is a child, or a stop. Got: the old content and status 0.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

`trace_process` in staging/src/static_tools.rs skips the agent's own child.

## Fix

The agent's own child is traced too. Both the supervisor and the tracer look at an event with `WNOWAIT` first: the supervisor
takes only the exit, and the tracer all else.

## Cost

Counted: a second `waitid` per stop of a traced tool.

## Test

The case `static-tool-through-exec-misses-unpublished-file`.
