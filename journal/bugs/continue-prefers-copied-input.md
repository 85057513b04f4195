# A copy of the launch directory restarted a chain

## Found by
The developer of `continue-prefers-input-by-ctime.md`; reproduced by a tester.

## Symptom
A job with `--continue` in a `cp -r` copy of the inputs read the original inputs, and overwrote the results of two jobs.

## Cause
A new modification time counted as a change by the user.

## Fix
The record of an input also has the hash of its content and the identity of the launch directory. In another launch directory,
only different content is a change. In the same one the modification time still decides: a script that copies the same restart
there again, or touches a flag file, resets a plain run too, and a `touch` cannot be told from that.

## Cost
With `--output-directory`, a job reads an input once when it first replaces or removes it. In a copy, each node that uses the name
reads it again. Not measured.

## Test
The cases `continue-prefers-copied-input` and `continue-in-copy-distinguishes-changed-inputs`.
