# A working copy brought back a removed file

## Found by

Tester of files.

## Symptom

Of 200 files that one node removed while another opened them, 150 to 185 remained. Two renames of one file could both
succeed.

## Cause

The lookup and the copy were not atomic against another node's whiteout, and a working copy takes precedence.

## Fix

Copying, removing and renaming hold the name's lock (`name_locks.rs`), and repeat the lookup under it before their first
journal event.

## Cost

Two more file server round trips for each removal, rename and first copy; not measured.

## Test

Case `copy-up-resurrects-removed-file`.
