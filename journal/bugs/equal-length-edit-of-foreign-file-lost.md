# An edit of another user's file was overwritten

## Found by
Journal; reproduced by a tester.

## Symptom
An outside edit that kept the length was lost, with status 0.

## Cause
The job cannot set the time of another user's file, so it compared only lengths.

## Fix
The publisher records the revision that the file really has. Publishers and working copies compare with that.

## Cost
A marker per update of another user's file.

## Test
The case `equal-length-edit-of-foreign-file-lost`.
