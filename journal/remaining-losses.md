# The losses that users meet, and those that stay

ab02e507 had 20 expected failures that lose data and 56 that give a wrong result. The aim was the right result, or a stop that keeps both
versions, without stopping a program that works. This work leaves 19 and 51. It also fixed four bugs that had no case:
[the wall-clock budget](bugs/wall-clock-budget-overruns-time-limit.md), [collective cells](bugs/collective-cells-change-sums.md),
[the unseen stop request](bugs/stop-succeeds-for-unmodified-program.md) and [the windows' context ids](bugs/windows-of-own-communicators-exhaust-context-ids.md).

## Wrong guesses

- "Postponing a saved deadline keeps every watchdog quiet." C++'s `wait_for` takes its result from the clock. A tester found that.
- "`--continue` needs no times at all." By reading, a rule of content alone lets an input that was edited during a job, or whose record was
  purged, overwrite a chain's results. [Three uses of times stay](bugs/continue-reads-touched-input.md), so that fix deleted little code.
- "A replaced directory proves that its unchanged input was delivered again." A restore from a backup without times replaces it too. A tester found that.

## Examined again, and still open

Nothing was built for these; each option was rejected by reading. The records in [bugs/](bugs) have the earlier attempts.

| Case | Option | Why not |
|---|---|---|
| `removed-status-file-abandons-saved-epoch` | Skip the removed name and publish the rest, if the epoch creates no name | A model that alternates between two restarts, of which the user has removed the older, gets a pointer to a missing file. Today it continues. The loss has a warning, and the files are kept. |
| | Refuse the next job | That stops every script that removes its restart for a cold start. |
| `rollback-rereads-edited-input`, `rollback-repeats-chdir-on-old-name` | Stop at a rollback that follows such a change | The result is that of a plain run in which the change came at the resumed epoch, so the stop would end jobs that are steered by a file. The known issues state both as one limit. |
| `purged-job-records-end-campaign` | Write the records again | Each agent and the launcher would have to lock a new inode, and a late write would race with the removal of the job directory. |
| | Refresh the modification times too | Those of the claims reveal a copy and order the job against its files, so each claim would have to be rewritten. Such a purge also removes the program and its inputs. |
| `lock-directory-of-last-epoch-is-merged` | End the job | The members of an ensemble make the same calls. The merge has a warning. |
| `open-hard-link-reads-stale-content` | Report each close to the agent | That adds a request to every close, for a link that the job makes, reads and removes within one epoch. |
| `edit-within-clock-tick-is-overwritten` | Compare `st_ctime` too | It has the same tick, so it would pass only the case, which resets the time with `touch`. A `chmod` would then end jobs. |
| | Wait for the tick's end before the job reads a file's revision | This is the next thing to try. It costs up to 2 s per recently changed file on Lustre, and the case must then use a file system with coarse times. |

Seed 48117003 of the campaign of promises had an agent that was cut off during SIGTERM exit with 3. One more run of it passed.
[The guarantees](../docs/guarantees.md) exempt the status of an agent that is cut off, and nothing was changed.
