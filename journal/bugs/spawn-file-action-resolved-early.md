# A file action of `posix_spawn` was staged too early

## Found by

Tester of files.

## Symptom

After `addchdir_np`, `addopen` overwrote a file in the parent's directory. Reused actions lost 23 of 24 lines.

## Cause

The path was staged when the action was added.

## Fix

On x86-64 the child's own `open`, `chdir` and `execve` reach the redirected entries of glibc, and are staged there, on a
larger stack. Other architectures have no such entries, and keep the early staging.

## Cost

None.

## Test

Case `spawn-file-action-resolved-early`.
