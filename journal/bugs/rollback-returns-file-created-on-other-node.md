# A rollback returned a file that another node had created

## Found by

The list of known issues.

## Symptom

One rank creates a file in an unprotected directory by an append, another node's rank renames it into the launch directory, and a node dies. The file has its content twice.

## Cause

Each worker knew only its own creations, so the rollback moved the file back.

## Fix

`imports.rs` records creations in unprotected directories in the generation's directory. Cost, counted: one marker per such file, and one lookup per removal and import.

## Test

The case `rollback-returns-file-created-on-other-node`.
