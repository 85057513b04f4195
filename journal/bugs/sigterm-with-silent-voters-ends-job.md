# SIGTERM did not reach the ranks while voters were silent

## Found by

A tester.

## Symptom

With `--failure-timeout 300ms` and two paused voters, `respare run` exited with status 143, and the program wrote no restart.

## Cause

`respare run` asked the voters in turn, and waited 500 ms for each silent one. Its limit of three failure timeouts passed
before it had asked a live voter.

## Fix

It asks all voters concurrently.

## Cost

One connection per voter is open at a time, instead of one in all.

## Test

The case `sigterm-with-silent-voters-ends-job`.
