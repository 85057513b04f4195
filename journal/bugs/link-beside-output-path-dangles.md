# A link to an output path dangled

## Found by

Tester of the parent fix.

## Symptom

The published link had the segment's internal name as its target.

## Cause

Only the link's own path was converted.

## Fix

The agent converts the target of a new link at the next call or seal.

Left: a listing of the path's directory omits the files beside the name.

## Cost

One lookup per call while a new link is pending. Not measured.

## Test

Case `link-beside-output-path-dangles`.
