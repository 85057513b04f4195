# Two AppendFiles with one first name ended the job

## Found by

The developer of the parent fix.

## Symptom

Status 2 at the first checkpoint, if `create_state` opened and renamed two files under one name.

## Cause

The first name alone identified a held file in a new process.

## Fix

After `create_state`, such files are numbered in the order of their names at that time, which is the same in every process.

Left: a rank is still refused if it opens the second file later, as in a log rotation that keeps the old handle. A new
process has only the handles of `create_state`, and nothing tells which of them a later one has replaced.

## Cost

One `readlink` per held file at the start.

## Test

Case `append-files-with-one-name-end-job`.
