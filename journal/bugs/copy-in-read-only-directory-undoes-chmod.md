# An agent's copy in a read-only directory undoes a rank's `chmod`

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

A rank makes a read-only directory writable while another worker's agent copies a file in it. The directory ends read-only.

## Cause

`change_staged_entry` adds the write permission for one call, and then sets the mode that it has read before. The rank's `chmod`
is its own system call, which no lock covers.

## Fix

Open, and not attempted. A lock would have to last until the rank's call has returned, so the agent would have to make that call
itself.

## Cost

None.

## Test

Case `copy-in-read-only-directory-undoes-chmod`, which is expected to fail. A preloaded library pauses the agent between its two
calls.
