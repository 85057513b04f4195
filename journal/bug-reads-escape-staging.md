# Some reads escaped staging

## Found by

Journal; reproduced by a tester.

## Symptom

Nine ways to look up a file missed the job's unpublished files.

## Cause

The calls were not staged, or their code was not trapped.

## Fix

`inotify_add_watch`, `name_to_handle_at` and `scandirat` have redirected entries, writable code segments are trapped as
ranges, and ranges trap `getcwd`. That fixes five variants. The wrappers of `ftw` and `syscall` call glibc's functions,
so those entries cannot be redirected as they are, and a static tool has no handler for a trap. Open: A static tool,
code on an executable stack, and ftw, nftw or syscall through another library's handle do not see unpublished files.

## Cost

None.

## Test

Case `reads-escape-staging`.
