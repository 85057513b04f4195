# A take-over repeats the last batch of stdout

## Found by

The remainder of an earlier fix.

## Symptom

The batch host crashed between a write to stdout and its record, and the second job printed those lines again.

## Cause

The successor knew only the offset that the launcher had recorded after its previous write.

## Fix

Before it writes to a regular file, the launcher records the file's path and length, and the text's digest. The
successor skips that text if the file has it, also behind lines of stderr.

Left: a pipe, a file that the successor cannot read, and a write that the crash cuts short. The successor has no
evidence of the first two.

## Cost

One more `fdatasync` per printed batch in a Slurm allocation (counted). No rank waits for it. The journal has the new
file `writing-L`.

## Test

Case `slurm-take-over-repeats-last-stdout-batch`, and the unit test in `run/last_write.rs`.
