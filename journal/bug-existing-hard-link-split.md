# A write split an existing hard link

## Found by
Tester of files.

## Symptom
After a rewrite, the file's other name kept the old content. Appends through both names ended the job.

## Cause
Working copies are per name, and a rewrite was published by a rename.

## Fix
A file with several links is updated in place. An open of another of its names is redirected to the working copy that was first
written.

Left: If the program renames one of the names, or writes and removes it within one epoch, the other name keeps the old content; if
it wrote both, the job fails.

## Cost
Such a file is written twice, by worker 0; not measured.

## Test
The case `existing-hard-link-split`.
