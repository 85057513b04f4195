# A wrapper that copied a read-only directory ended the job at a restore

## Found by
Tester of clients, in a comparison of about 200 job scripts with `mpiexec`.

## Symptom
Status 1 with `cannot remove ...: Permission denied`, in about half of the restores. Release 0.3.0 has it too.

## Cause
The reset removed the repeated script's files, which worked only if the owner of their directory had reset its mode first.

## Fix
The reset adds the owner's write permission to the directory. It does not restore the mode, which would race with that
directory's own reset or removal on another node. After a restore, the program can see such a directory as writable.

## Cost
One `chmod` per such directory and restore. Not measured.

## Test
The case `copied-read-only-directory-ends-restore`.
