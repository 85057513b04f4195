# Take over waits silently after refusal

## Found by

Tester of the operator's tools.

## Symptom

Two triggers give `--take-over` an error that `respare status` prints at once:

- `chmod -R a+rX .` shares the launch directory of a running job: "the secret file ... has mode 644". The case uses this one. The advice in
  that message, to create a new secret, is wrong for a running job, where `chmod 600` suffices.
- respare is upgraded during a campaign, here from 4d09dfa5: "the peer speaks protocol version 5, and this build version 7".

Promise: R31 and docs/running.md, a refused `--take-over` has status 2.

Expected: status 2 with the cause, or a message that lets the user repair it. Got: nothing on stderr. By the code the command holds its whole
allocation for `--unrecoverable-timeout`, 30 minutes by default, which uses up the overlap of the two jobs. If the first job ends meanwhile, it only says "found no running job".

After such an upgrade, the jobs of `--spares-on-demand` also run the new build, and repeat the same mismatch as "no agent answers" instead of exiting.

Frequency: 2 of 2 with the mode, and 1 of 1 with the upgrade under Slurm, each observed for 20 s; control 0 of 1. 4d09dfa5 has it too.

## Cause

cli/src/run/take_over.rs, `wait_for_running_job`: while the job has live agents, it treats every error of `send_request` as a silent job, and prints none.

## Fix

The command prints each distinct cause once while it waits, so the user can repair a mode in time. It keeps waiting, also after a mismatch of the protocol,
since an exit would end a campaign's chain. It costs nothing.

## Test

Case `take-over-waits-silently-after-refusal`.
