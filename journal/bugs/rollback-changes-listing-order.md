# A rollback changed the order of a listing

## Found by

Tester of fixes.

## Symptom

A program that lists a directory while it adds files printed another order of `readdir` after a kill, with status 0.

## Cause

The views had just moved to tmpfs, which lists entries by their age. A view only got its new entries, so its order depended on
earlier listings.

## Fix

A view has its entries in the order of their names; see [staging-footprint-design.md](../staging-footprint-design.md).

## Cost

A listing with a new name that is not the last one creates all entries again. Counted.

## Test

Case `rollback-changes-listing-order`.
