# A repeated wrapper saw the job's changes of a large outside file

## Found by
Tester of clients, in a comparison of about 200 job scripts with `mpiexec`.

## Symptom
`stat -c %s` of an outside file of over 1 MiB gave the later length after a restore, with status 0, and `test -s` failed once the
program had removed the file. Release 0.3.0 has it too.

## Cause
The record kept nothing of a large outside file that the first initialization had not read.

## Fix
It keeps a sparse placeholder with the first length and attributes. A read that the first run has not recorded never gets the
placeholder, but the current file, as before.

Open: the reads of a private file (no read permission for the group or others) are not recorded, so that credentials are not
copied. While such a file exists, the repeated script sees its current version. Once the job has removed it, the script can list
and inspect it, but not read it. The case `repeated-wrapper-reads-later-private-file` shows the first.

## Cost
One empty file per large outside file that the job changes. Not measured.

## Test
The case `repeated-wrapper-sees-later-large-outside-file`.
