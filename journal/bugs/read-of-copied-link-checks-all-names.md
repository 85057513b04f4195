# Read of copied link checks all names

## Found by

Tester of fixes.

## Symptom

The program makes N hard links of one file, and reads each once. No fault.

Expected: linear cost, as on 4d09dfa5: 527 and 2,027 operations on markers for 10 and 40 links. Got: 2,312 and 27,152.
On a loaded local disk, one run each: 250 links take 7.4 s instead of 3.4 s, and 1,000 links were killed after 25 s
instead of taking 5.3 s.

Frequency: 10 of 10, with equal counts; control 0 of 1; 4d09dfa5 0 of 2.

## Cause

Merge 3eb0f292, staging/src/copied_links.rs. `check_copied_link_read` calls `list_members` at every open for reading.
Without any read, the count is still quadratic (982 and 8,632), by reading because `check_member` no longer returns
early for an unwritten member at a seal.

## Fix

A member is marked when it is opened for writing, and so is the source of the first link, which can be open already. A
read checks only the marked members. A seal compares one changed member with its group, since equality is transitive.
The case counts 800 and 3,050 operations.

A program that opens all N names for reading and writing, as Fortran does by default, still causes N squared lookups.

## Cost

Counted: one marker per member that is opened for writing.

## Test

Case `read-of-copied-link-checks-all-names`.
