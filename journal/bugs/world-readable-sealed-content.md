# Other users could read staged output

## Found by
Tester of the operator's tools.

## Symptom
Another user read private files and stdout from the job directory.

## Cause
Its directories had the umask's modes.

## Fix
The staging directories, `unpublished` and a job directory's `stdout` are created with mode 700. They still pass on the group and
the default ACL.

## Cost
None.

## Test
The case `world-readable-sealed-content`.
