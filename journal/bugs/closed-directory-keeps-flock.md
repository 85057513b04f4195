# A closed directory kept its `flock`

## Found by

Tester of the file fixes.

## Symptom

After one rank had closed a locked directory, a rank of another node got `EWOULDBLOCK`, or waited forever.

## Cause

The agent released its own lock only at its next poll, and only if its node had no descriptor of the directory.

## Fix

The part of a8164f3 that caused it is undone; no release had it. That reopens
`file-lock-not-exclusive.md`.

## Cost

The reopened bug.

## Test

Case `closed-directory-keeps-flock`.
