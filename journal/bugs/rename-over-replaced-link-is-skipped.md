# Rename over replaced link is skipped

## Found by

Tester of fixes.

## Symptom

no fault. The program calls `link("restart.new", "restart")`. After the publication the user replaces `restart` (`mv
backup restart`). The program calls `rename("restart.new", "restart")`.

Expected: the rename takes effect. Got: it returns 0 and does nothing, and the job ends with status 0. `restart.new`
stays, and the program reads the user's older file as `restart`.

Frequency: 4 of 4; control 0 of 1. On 1c3bbe16 the variant `copied` is right, and `replaced` stops with status 2
instead of giving a silent wrong result..

## Cause

`check_copied_link_call` (staging/copied_links.rs) now replies `Done` if both names are members of one group. A name
keeps its identity and its member marker when the user replaces its file.

## Fix

The change that caused it is undone; see
[rename-between-copied-links-removes-name.md](rename-between-copied-links-removes-name.md). The removal of a
member without a working copy is no longer compared with its group, so the user's replacement does not stop the job
either.

## Cost

`rename-between-copied-links-removes-name` is open again.

## Test

Case `rename-over-replaced-link-is-skipped`.
