# A held plugin lost its directory

## Found by

Tester of the parent fix.

## Symptom

After a rebuild and a restore, `$ORIGIN` led nowhere, or `dladdr` gave a directory without the plugin's data.

## Cause

The loader names a library that is loaded by its path after the answer of `la_objsearch`, which was `/proc/PID/fd/N`.

## Fix

The answer is now an alias of that path which identifies the original. `la_objsearch` maps the candidates below the
alias's directory back, and `la_objopen` restores the name.

Left: `dlinfo`'s origin, and `$ORIGIN` in the argument of `dlopen`, still give the alias.

## Cost

None unless a library is replaced.

## Test

Case `rebuilt-plugin-loses-origin`.
