# Restart files lost empty directories and modes

## Found by
tester of open leads

## Symptom
After a restore a subdirectory was missing, and mode 0700 was 0644.

## Cause
Only names and content were saved.

## Fix
A part's label has the mode, and a directory is an empty part.

Left: A restored directory always grants its owner all permissions, and times are not restored.

## Cost
The label of a restart file in a shard has a new field.

## Test
The case `restart-files-lose-directories-and-modes`.
