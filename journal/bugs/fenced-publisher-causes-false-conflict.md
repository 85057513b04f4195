# A fenced publisher caused a false conflict

## Found by
A developer, since `concurrent_publishers_of_different_epochs_converge` failed in 7 of 264 runs under load.

## Symptom
A publisher reported that another process had written to a displaced file, which ends the job, although none had.

## Cause
There were four races between publishers.

1. Another publisher compared the displaced file with a tail that was still being written.
2. A publisher was fenced or killed after it had recorded a displacement, and before its rename. If the earlier writer had ended by then,
   the successor kept that record, and took the job's own later appends for another writer's.
3. A publisher that was fenced while it reattached a file took its successor's change of the copy for a conflict.
4. A publisher read a displaced file that another had just reattached.

## Fix
A tail and a displacement appear by a rename that the publishing lock fences, and a successor cancels an incomplete displacement.
Before it reports a conflict, a publisher checks that the file is still displaced, or that it still holds the lock.

## Cost
Two more renames per displaced file, which only a failure makes; not measured.

## Test
`append_of_a_fenced_publisher_is_no_conflict_while_its_successor_repeats_it`, `file_whose_displacement_was_interrupted_is_no_conflict` and
`publisher_that_is_fenced_while_it_reattaches_a_file_reports_no_conflict`. Only the concurrent test shows the fourth race.
