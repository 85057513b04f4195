# A restore exchanged a wrapper's scratch files

## Found by

Tester of images.

## Symptom

Result files had each other's content, with status 0.

## Cause

Names of equal length were paired by birth time and inode number.

## Fix

An argument or a variable decides first, then the similarity of the names, and then the order in which the
agent saw their creation. Left: names of one template that concurrent processes create, and that are not
passed to the rank.

## Cost

None known.

## Test

The case `wrapper-scratch-files-paired-wrongly`.
