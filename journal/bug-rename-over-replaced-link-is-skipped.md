# Rename over replaced link is skipped

## Found by

Tester of fixes.

## Symptom

no fault. The program calls `link("restart.new", "restart")`. After the publication the user replaces `restart` (`mv
backup restart`). The program calls `rename("restart.new", "restart")`.

Expected: the rename takes effect. Got: it returns 0 and does nothing, and the job ends with status 0. `restart.new`
stays, and the program reads the user's older file as `restart`.

Frequency: 4 of 4; control 0 of 1. On /work/test-core the variant `copied` is right, and `replaced` stops with status 2
instead of giving a silent wrong result..

## Cause

`check_copied_link_call` (staging/copied_links.rs) now replies `Done` if both names are members of one group. A name
keeps its identity and its member marker when the user replaces its file.

## Fix

Open. The finder proposes: skip the rename only if neither member `is_written` by another process (at least: if neither
`is_written`), or drop a member whose published inode the user has replaced.

## Test

Case `rename-over-replaced-link-is-skipped`, which is expected to fail.
