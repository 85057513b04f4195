# A heuristic never gives `equal` or an overwrite

## `respare verify`

The comparison excuses a number that varies between plain runs if it looks like a date or a timing. Each loose pattern made some
result such a number, and a program that was neither deterministic nor restored got "OK".

| Before | Now |
|---|---|
| Any `N: N.N` was a time of day | Hours, minutes and seconds below 60; `H:MM` only beside a date |
| `sec`, `date`, `speed`, `load` and `/s` matched inside any word or unit | Whole words, and rates of listed units of work. "time step" and "model time" label results |
| "time" labelled every later number without words of its own | Only the adjacent number, and varying numbers that follow it |
| Any constant line with `profil`, `clock` or `cpu` began a timing table | The heading names a measured time or memory, and has no number unless it also has a word such as "profile" |
| A timing that varied in another line excused every line with the same words | Only a number of at most 3 digits; a longer one is inconclusive |

A varying result is still excused, and listed, if it has a timing's label or stands within 8 lines below a real timing table.
Rejecting every table without labels in its rows was considered, but ROMS and LAMMPS print only such tables.

The HDF5 reader omits external links, and gives a resolver only the file name of the target. A file with one is therefore
compared as bytes, which is stricter than needed.

## `--continue`

`is_input_newer` ordered a changed input and a published file by the input's `st_ctime` and the file's modification time. A copy
renews the first, and a restore from a backup sets the second back. It now accepts the input without a look at the file's content
only if both kinds of time agree. Otherwise the file must have the fingerprint that a job left, or the status is 2.

An input with the recorded content and a new time can come from a `touch` of all files, or from a user who wants to start again.
Treating it as unchanged would let the first go on, but give the second a wrong result without a message. So the status is 2 if the
claims' times were reset in the same period. The refused job adds a claim, so a second `touch` selects the input.
