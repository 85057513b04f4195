# A current directory that is renamed out of a temporary directory ends the job

## Found by

The developer of an earlier fix, as its remainder.

## Symptom and cause

Every cut was refused with "has removed its working directory", until the job ended with status 2. Such a rename removes
the real directory. The agent knew its new name, but the preloaded library did not forward lookups below a temporary
directory. 0ff85c6 refused the rename with `EXDEV`.

## Fix

Every relative path goes to the agent while the kernel's current directory is removed. By the code, a descriptor of the
directory still does not follow this kind of rename.

## Cost

One request per call in a removed current directory.

## Test

Case `renamed-temporary-current-directory-prevents-epochs`.
