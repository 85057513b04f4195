# `unlimit` hides a background process without staging

## Found by

The remainder of an earlier fix.

## Symptom

With `--no-stage-relative-paths`, epochs were saved without a background process that had reset `RLIMIT_LOCKS`.

## Cause

That limit is the launch's tag, and only the seccomp filter of staging protected it.

## Fix

The preloaded library replaces `setrlimit` and `prlimit` in both of its builds. A filter of its own was rejected, since
it would forbid setuid programs in the one mode that allows them. A static program or an inline call can still drop the
tag in that mode.

## Cost

One comparison per call.

## Test

Case `unlimit-hides-unstaged-background-process`.
