# Full pseudoterminal crashes cut

## Found by

Tester of wrappers and APIs.

## Symptom

a wrapper runs its model under `script`, `unbuffer` or Python's `pty` for unbuffered lines. The model prints more than
the terminal holds (18 kB per step) shortly before a cut. No fault is needed.

Expected: an epoch, or a refused cut. Got: the rank panics in the cut, and the job rolls back with "ended inside its
wrapper without calling exit"; after a second crash its healthy node is fenced. If the rank's stderr is that terminal,
as under `script`, the job can instead hang without a warning (still after 80 s, with `--failure-timeout 5s`).

Frequency on 4d09dfa5: 5 of 5 (4 rollbacks, 1 hang), and also with `unbuffer` and `pty`; control 0 of 2.

## Cause

`kernel-state/src/descriptors/terminal.rs` `copy_output` reads the master and writes the bytes back through a
nonblocking slave with `expect("a terminal takes the bytes that it has just held")`, which gets `EAGAIN`. In the hang,
the rank blocks in a `write` of that message to descriptor 2 while the terminal's reader is suspended.

## Fix

A cut copies a terminal's output only while all of it is in the line discipline, which holds 4,095 bytes. Otherwise the rank lets
its members continue and suspends them again, for up to 5 s, and then refuses the cut. Writing back more is not reliable even with
`poll`, since the capacity of the kernel's other buffers depends on the lengths of the writes. If a write fails all the same, the
terminal is emptied first, so that the panic's message cannot block.

## Cost

Counted: one `fstat` per descriptor of a member and cut. A cut with a full terminal waits for its reader.

## Test

The case `full-pseudoterminal-crashes-cut`.
