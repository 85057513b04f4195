# `respare run` kills an orphan of its stdout's reader

## Found by

The remainder of an earlier fix.

## Symptom

After `exec > >(command); exec respare run`, a background process that the command had left was killed with its text,
and the status was 0.

## Cause

The launcher is a subreaper, and killed every child that it did not have at its start.

## Fix

A launcher that has inherited children also leaves alone those in its own process group, which no agent or rank is in.
An orphan that has changed its group is still killed.

## Cost

None.

## Test

Case `orphan-of-stdout-reader-killed`.
