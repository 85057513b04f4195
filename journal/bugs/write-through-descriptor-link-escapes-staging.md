# Write through descriptor link escapes staging

## Found by

Review of a fix.

## Symptom

The program holds its own published file open for reading across several epochs, appends to it through `/dev/fd/N`, and
closes it. The line is lost, with status 0.

## Cause

`expand_process_link` (preload/staging/src/process_links.rs) passed the link to a working copy to the kernel, since it
leads to the right file. The agent did not learn of the writer, so the seal took the file for unchanged.

## Fix

A call that can change a regular file through such a link goes to the agent with the working copy's path.

## Cost

Counted: one `stat` and one request per such call.

## Test

Case `write-through-descriptor-link-escapes-staging`.
