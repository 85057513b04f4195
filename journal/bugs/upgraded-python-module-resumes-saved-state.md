# An upgraded Python module resumed saved regions

## Found by

The developer of an earlier fix, as its remainder.

## Symptom and cause

After a `pip install --upgrade` and a restore, the new module computed the parameters, with status 0. No process reported
the modules below `lib/python`.

## Fix

Unless the job uses images, they are reported and held like other scripts, but after all other files. The change of one
beyond the 512 held files ends the job with status 2.

Left: modules in the system's directories; see replaced-system-script-resumes-saved-state.md.

## Cost

With regions, one request per module lookup, and one descriptor per module in each agent. Not measured.

## Test

Case `upgraded-python-module-resumes-saved-state`.
