# Listing keeps released directory lock

## Found by

Tester of fixes.

## Symptom

flock(fd, LOCK_EX) on a directory; create a file whose name is not the last one; fdopendir(dup(fd)); flock(fd, LOCK_UN),
with the stream still open. No fault.

Expected: the lock is free and the job succeeds, as on 4d09dfa5. Got: the directory stays locked, and the job ends with
status 2, "no image can be saved: ... with an exclusive lock". Also, each such listing takes 2.2 s instead of 0
(Python's `os.listdir(fd)` under a lock), and so does a LOCK_NB on a second descriptor of that directory before it
fails.

Frequency: 5 of 5; control 0 of 3; 4d09dfa5 0 of 2.

## Cause

The new name gets a new view (staging/src/listings.rs). `update_listing` (preload/staging/src/functions/listings.rs)
moves only the duplicate there, and `replace_locked_descriptor` takes a second lock, which the unlock of the original
does not release. The agent treats the two views as two files, and waits RELEASE_TIMEOUT for its own lock.

## Fix

A locked listing moves to a private view, which no other process can have locked, together with all of its duplicates in
that process. Before that, `LockCall::Transfer` gives the agent's table entry, with its proxy and its deferred release,
to the new view. The published directory is therefore never unlocked in between.

A process that has only inherited the lock does not get the entry, since its exit would end its parent's lock. Its
unlock through a moved descriptor then has no effect.

| Rejected by reading | Why it is wrong |
|---|---|
| Only move all duplicates together | The old view's entry releases its proxy before the new one has a lock, and a waiting process takes it. |
| Move the duplicate without its lock | Closing the original ends the lock too early, and an unlock through the duplicate has no effect. |
| Do not move a locked descriptor | Its listing lacks the new names. |
| Append to a locked view | Its order depends on earlier listings, as in [rollback-changes-listing-order.md](rollback-changes-listing-order.md). |
| Create a locked view's entries again | An open stream skips or repeats entries. |

## Cost

Counted: one read of `fdinfo` per moved listing. Once a locked descriptor has moved, each of its listings builds a view.

## Test

Cases `listing-keeps-released-directory-lock` and `listing-releases-held-directory-lock`.
