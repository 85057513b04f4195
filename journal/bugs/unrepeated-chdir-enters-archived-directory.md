# Unrepeated chdir enters archived directory

## Found by

Tester of the fixes of publication, renamed directories, locks and groups.

## Symptom

A script runs `if [ -d out ]; then (cd out; ls); fi`. The user renames `out` to `out.1`, and a rank crashes in that epoch, so the repeated
test skips the `cd`. Any number of epochs later, the script runs `cd out || { mkdir out; cd out; }; echo new > result`.

Expected: a new `out/result`. Got: the `cd` enters `out.1`, and the archived `result` is overwritten, with status 0. Every time. The control kills
no rank and passes. A regression of bff3f85d: the build before it and 4d09dfa5 pass.

## Cause

`undone_calls` in `crates/node/staging/src/directory_changes.rs` never expire. They also stay after the program has found that name absent with another call.

## Fix

That change is undone.

## Test

Case `unrepeated-chdir-enters-archived-directory`.
