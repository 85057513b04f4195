# A resumed rank reads the wrong version of a file that the job has rewritten

## Found by

The developer of the fix of `read-after-restore-sees-rewritten-input`, as its remainder.

## Symptom and cause

With regions, the initialization reads a number after `respare_restore`, and a step later writes another into that file. If the
program keeps the number as a parameter, the repeated read needs the first version. If it also advances its unregistered
variable, as a counter, it needs the published one. `initialization/job_changes.rs` chooses the first version after one
rewrite and the published one after several, an append or a binary update. The other program gets a wrong result with status 0.

| Build | Counter, 1 rewrite | Parameter, 1 rewrite | Counter, 2 rewrites | Parameter, 2 rewrites |
|---|---|---|---|---|
| Without a failure | 6 | 5 | 7 | 5 |
| 0.3.0 | 6 | **6** | 7 | **7** |
| 64bc346 | **5** | 5 | 7 | **7** |

## Fix

No rule serves both programs. In the case, a counter and a parameter have the same calls, the same file contents and the same
registered state up to the failure. They differ in one assignment to unregistered memory, which is lost with the node. Any rule
therefore gives both the same version, and one of them a wrong result.

The repeated read therefore gets what the first one got, or the job stops. After one rewrite it gets the first version, which is right
for every program that registers its state; the counter breaks the first condition of regions. Where it used to get the published
version, the job ends with status 2 and names the file. Images save the counter, and so does `respare_protect`.

## Test

Case `resumed-rank-confuses-counter-and-parameter`.
