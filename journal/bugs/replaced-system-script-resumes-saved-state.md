# A replaced file in the system's directories resumes saved regions (open)

## Found by

The developer of an earlier fix, as its remainder.

## Symptom and cause

After a package upgrade and a restore, the new program, library or script continues with status 0. The preloaded library
sends no request for `/usr/lib`, `/usr/share` and their like.

## Fix

Open; nothing was built. The kernel opens the dynamic loader by its path, and that loader must match libc, so holding the old
libraries cannot give a consistent process. A mere comparison would end every job after a security update that changes no result.

## Test

Case `replaced-system-script-resumes-saved-state`, which is expected to fail.
