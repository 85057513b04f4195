# Find in recreated working directory ends job

## Found by

Tester of fixes.

## Symptom

no fault. The program creates `work`, enters it and leaves it. After the publication the user runs `rm -r work; mkdir
work`. The program writes a file there and runs `find work -execdir`. A rank that is still in the removed directory also
ends the job with `chdir("../work")`, or a shell that runs `cd /absolute/work`.

Expected: status 0. Got: status 1, "it is a rank's working directory, and another directory has taken its name",
although no rank is in it.

Frequency: 4 of 4; control 0 of 1; 1c3bbe16 0 of 2.

## Cause

the stale marker of fchdir-enters-renamed-former-working-directory; here `search_directory` finds nothing, so
`find_renamed_base` reports damage.

## Fix

The change that caused it is undone; see
[working-directory-misses-user-rename.md](working-directory-misses-user-rename.md).

## Cost

`working-directory-misses-user-rename` is open again.

## Test

Case `find-in-recreated-working-directory-ends-job`.
