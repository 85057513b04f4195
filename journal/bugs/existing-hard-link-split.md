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

For renames and removals, see journal/bugs/renamed-hard-link-keeps-old-content.md.

## Cost
Such a file is written twice, by worker 0; not measured.

## Test
The case `existing-hard-link-split`.
