# The next command does not complete a rename to a name that the previous epoch has removed

## Found by

The random test of killed publications, with several unpublished epochs.

## Symptom

One epoch removes or renames a file. Before that is published, the program renames another file to that name, and the job is later
killed during the next publication. The next command takes the name's absence for a removal from outside, and leaves the epoch unpublished.

## Cause

The rename recorded the published file, which the program could no longer see, as the one that it discards.

## Fix

A rename records none while the name's removal is sealed and unpublished. A `RESPARE_OUTPUT_CREATE` path in that time still does.

## Cost

Up to two lookups for a rename over a published file.

## Test

`next_command_completes_a_rename_to_a_name_whose_removal_was_unpublished` in `respare-staging`.
