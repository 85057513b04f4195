# A restore deleted inputs through a link that the undo log had restored

## Found by

A tester. The developer of the fix found the variant with an equal copy.

## Symptom

`$TMPDIR/data` was a link to an input directory. The program replaced it with a copy, and removed that copy. After a node failure the
inputs were gone, with status 0. 0ff85c6 has this bug too.

If `cp -p` had replaced a link to a file, the restore kept that link, and the program's next write changed the input.

## Cause

The undo log brought the link back. The rank then removed its image's absent entries, the deepest first, and so through the link. It
also compared a saved file with the link's target, and found nothing to restore.

## Fix

A restore first removes each link where the image has no link, the outermost first. It skips an absent entry below a remaining link.
Only when all ranks have done so does any create an entry. If a link that no rank has listed is then above such an entry, the restore
fails instead of writing through it. A link at or above a temporary directory itself, such as `/tmp` on another host, is still followed.

Left: another process can create a link between the check and the change.

## Cost

One more barrier in a restore with scratch files, and an `lstat` per entry and directory; not measured. A job ends if another process
has replaced a subdirectory that holds its scratch files with a link after the resumed cut, or if the spare's host has a link there.

## Test

The case `restore-deletes-input-through-restored-link`.
