# `lost-publisher-truncates-other-links`

## Found by

A tester of the fix of `successor-splits-hard-links`.

## Symptom and cause

The publishing node was lost while it updated a file with several hard links, or while it rejoined them. The other names
kept partial content, and the status was 0. The successor gave only one name the copy that protects it from late writes.
The old inode was completed at most once, only after an append, and only if the fenced node had ended on the same host.

## Fix

- The successor searches the file's directory, the launch directory and the private links, and gives all names the copy. While the link count
  shows that one is missing, it goes on with each ancestor on that mount.
- With the last epoch, it writes the copy's content to the old inode if that still has a name. If the fenced publisher has
  ended, all names get the old inode back. If the old inode has changed and is no prefix of the copy, the status is 1.
- A publisher that rejoins links puts its own liveness file in the place of its predecessor's, so its successor can repeat that.

Keeping the old inode instead was rejected: a late `O_APPEND` write or truncation would damage the program's file.

Left: a link that the search does not find is partial until the last epoch, and stays so if the job has none. It stays a
separate file, with a warning, unless the fenced publisher has ended on the successor's host.

## Cost

Only after such a failure: a search of up to 5 s per displaced file, and one more copy of it at the job's end. Not measured.
Another process's descriptor of a file with several names in the launch directory is reattached only at the job's end.

## Test

Case `lost-publisher-truncates-other-links`, and `hard_links_get_the_whole_content_after_two_publishers_fail`.
