# A rename during a publication splits a directory that the program has left

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

The program has written in a directory and has left it. You rename it between the next checkpoint and its publication. That
epoch's files appear under the old name.

## Cause

The publisher follows only the directories that a process holds at the seal.

## Fix

Open. Following every directory would lose data: a consumer that runs `mv outbox taken`, reads `taken` and removes it would miss
the files that arrive there after its rename. Under the old name they wait for its next round. The consumer and the user make the
same call, and the files cannot be there before it, so no outcome is right for both.

## Cost

None.

## Test

Case `rename-during-publication-splits-former-working-directory`, which is expected to fail.
