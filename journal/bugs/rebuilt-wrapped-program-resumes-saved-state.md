# `rebuilt-wrapped-program-resumes-saved-state`

## Found by

Tester of the command fixes.

## Symptom and cause

- Class: WRONG (silent, status 0). Priority: P0.
- Promises: B11, B12, G2.
- Trigger: `--snapshot regions -- env OMP_NUM_THREADS=1 ./model` (by the code, also numactl or a script). The user rebuilds the model, and one node is killed.
- Expected: final value 0.2074..., or a refusal. Got: status 0 and 0.92..., 0.90...: the new program continues the old state. Images are right.
- Cause: only the command's first word is held (cli/src/options.rs `inspect_program`).
- Possible fix: let the rank report the identity of /proc/self/exe (and its libraries) at respare_init, save it with the snapshot, and refuse another one at a restore.
- Frequency: 2 of 2 on 5d84d05; control 0 of 1. 0ff85c6 has it too: the fix of rebuilt-program-resumes-saved-state is incomplete.
- journal/bugs/rebuilt-program-resumes-saved-state.md lists this under "Left"; this script can be its expected-failure test.

## Fix

Until the first cut, each process reports its executable, its libraries and, if it is an interpreter, its scripts. Each
worker lists them in the staging directory with their build ids or checksums. At the first saved epoch every agent,
spares too, opens the binaries and copies the scripts to memory. At a restore, a repeated initialization gets the held
version of each file that differs: `exec`, `open` and `dlopen` through staging, the loader's own searches through
`LD_AUDIT`, and an image's mappings from the agent. If nothing differs, the launch is as before. A renamed program now
counts as a removed one.

Copies in the staging directory were rejected because GPU libraries have gigabytes, and hard links because they change
`st_ctime`, by which an image tells the job's files from the user's.

Left: an agent that joins after the change, or a change before the first epoch, has no held version. With regions the
restore then ends with status 2 and the file's name. Not covered: the system's directories, an installation of Python,
`--no-stage-relative-paths`, a spare without a shared file system, and a removed script that is the command's first word.

## Cost

One request per process and library outside the system's directories, and up to 512 descriptors per agent. A restore reads
the first page of each binary. Not measured. On NFS, a held binary that its host removes stays as `.nfs*` until the job ends.

## Test

Cases `rebuilt-wrapped-program-resumes-saved-state` and `replaced-code-files-keep-first-version`, which accepts no refusal
of a held file.
