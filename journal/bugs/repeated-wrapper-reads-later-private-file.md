# A repeated wrapper reads the job's changes of a large private outside file

Open. A tester of clients found it. It is the remainder of
[this bug](repeated-wrapper-sees-later-large-outside-file.md), which has the cause. A fix must copy a file that can hold
credentials, and was not attempted. The case `repeated-wrapper-reads-later-private-file` is expected to fail.
