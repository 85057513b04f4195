# After an upgrade, a restored input was ignored

## Found by
Tester of the operator's tools.

## Symptom
A restart that the user had moved from an archive into the launch directory did not replace the file that release 0.3.0 had published.

## Cause
Without a record, the fix of `continue-prefers-input-by-ctime.md` required an input that was modified after the published file.

## Fix
A modification after the directory's first claim suffices.

Left: an input that is older than the chain, and that is moved in after the last job of 0.3.0, cannot be told from the original after
`chmod`. It needs a `touch`.

## Cost
None.

## Test
The case `continue-after-upgrade-ignores-restored-input`.
