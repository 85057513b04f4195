# A descriptor does not follow a temporary directory into the launch directory

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

A rank holds a descriptor of a temporary directory that the job renames to a staged name. Every cut was refused, and the
job ended with status 2.

## Cause

The rename removes the real directory. Only a working directory followed it.

## Fix

A path that starts at a removed directory's descriptor goes to the agent, which also lists such descriptors at a rename.
An image saves the resolved name.

## Cost

One request per call at a removed directory.

## Test

Case `descriptor-of-moved-temporary-directory-is-lost`.
