# Directory chmod lost after user chmod

## Found by

Tester of fixes.

## Symptom

No fault. The job has published the directory `output` with mode 700. The user runs `chmod 755 output`. The program
later calls `chmod("output", 0700)`, the mode that it had before.

Expected: mode 700. Got: status 0, the program's `stat` shows 700, and the published directory stays 755 after the job.

Frequency: 4 of 4; control 0 of 1.

## Cause

(read, not traced) `Attributes::merge_changes` (publisher/src/attributes.rs) keeps the published mode if the sealed one
equals `base_attributes`. For a directory, the base is `Sealer::directory_attributes`, that of its last seal, which
`refresh_directory_mode` does not update. An explicit chmod to the old mode thus counts as no change. It is the
counterpart of directory-rename-reverts-user-chmod.

## Fix

The marker `unsealed-mode` holds the attributes that the working copy had before the program's first change, which
include the user's. The seal takes those as the base.

## Cost

Counted: one lookup per sealed directory, and one per `chmod` of a directory.

## Test

Case `directory-chmod-lost-after-user-chmod`.
