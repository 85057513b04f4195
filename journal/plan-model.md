# The model of `respare plan`

## Problem

`plan` took a checkpoint's cost from a data path on idle cores: 2.6 s for the first user, where the scale model
measures 6.7 s. It printed one interval and the overhead of another. It sized the spares so that no failure found the
pool empty in 99.9% of runs, although a stripe runs on without spares, and it ignored failures of several nodes.

## The cost

The cost is state per CPU times (a + changed fraction x b). The scale model gave 0.87-0.97 s at 65% changed and 0.44 s at
20%, for 256 MiB per CPU, so a = 0.9 and b = 3.8 s per GB on release 0.2.0. Two points cannot show that the cost is linear. Blocking
mode is a factor times link time plus copy time; that release measures 2.8. `plan/src/rates.rs` has the present values.

## The chance of a loss

| Option | Verdict |
|---|---|
| Simulate inside `plan` | A chance of 1e-6 needs 1e8 runs, and the test would compare the code with itself. |
| A Markov chain over the vacancies of all stripes | Its states grow as stripes to the power m, and a fixed replacement time has no Markov form. |
| **Integrate over the time at which the last spare is taken** | Chosen. After that time the stripes lose nodes independently, each as a compound Poisson process. |

Only the last was built. With a replacement time R, the missing nodes are the failures of the last R, so the rate of
losses is that of a job with reserved spares at the time R. The same formula with no spares and the rebuild time for R gives the
overlap of failures. That assumes that vacancies are filled oldest first. The coordinator filled the first stripe first, which leaves
the last one exposed; it now fills the stripe with the most vacancies, as the simulation in the test does.

128 workers in 2 stripes, m = 2, a failure every 3 hours, 62 hours, each simulated to 1,000 losses (3% error):

| Spares | Replacement | Failures of several nodes | Simulated | Model over simulation |
|---|---|---|---|---|
| 0; 1; 2 | 1 h | none | 21%; 2.5%; 0.22% | 1.09; 1.11; 1.06 |
| 1; 3 | 1 h | 5% take 2 | 3.9%; 0.059% | 1.12; 1.05 |
| 3 | 1 h | 5% take 3; 5% take 4 | 0.71%; 3.3% | 1.18; 1.23 |
| 8 | 1 h | 1% take 6 | 19% | 1.02 |
| 8, with a rebuild of 10 minutes | 1 h | none | 0.87% | 0.93 |
| 20; 28 | never | none | 41%; 4.8% | 0.98; 1.01 |
| 28 | never | 5% take 2 | 8.7% | 1.01 |

The model overstates larger groups, because it takes the stripes that one group hits as independent. The size of such a failure
matters far more than its frequency, and no measurement supports the default of 5% with 2 nodes.

## The recommendation

A spare costs 0.75% of the node-hours, and a loss about half a run. With replacements after an hour, 2 spares are
best: 91.9% per node-hour, against 90.1% with the former 5, and one run in 180 is lost. With 3, it is 91.4% and one in 1,600.
So the cheapest count is not the one with the highest goodput, and `plan` prints its neighbors too. Reserved spares run out
late in a run, so the time for restarts integrates the survival instead of assuming a constant rate.

Idle spares fail too. With a failure every 3 hours as the default for any job, one worker needed 629 reserved spares,
so the default is now a rate per node.

## With parity on the workers

The tables above are from before [that design](parity-on-workers.md), and still hold for workers that are too full for it. The same
integral now counts the parity nodes among the spares. After them, a job with requests tolerates m missing workers per stripe, and
waits meanwhile; any other job is lost. A repair without a spare lasts until the next epoch is saved, here 17 s instead of 7.

| Layout | Replacement | Failures of several nodes | Simulated | Model over simulation |
|---|---|---|---|---|
| 1 stripe, m = 3, no spare | 1 h | 5% take 2 | 0.043% | 1.08 |
| 2 stripes, m = 2, no spare | 1 h | 5% take 2 | 0.0070% | 0.93 |
| The same with 0; 1; 2 spares | 6 h | none | 7.5%; 2.3%; 0.52% | 1.30; 1.19; 1.31 |
| The same with 20; 28 spares | never | none | 34%; 3.3% | 0.97; 0.97 |
| 16 stripes, m = 1, 1 spare | 1 h | 5% take 2 | 0.16% | 0.91 |

The second row was 0.70 at first, and a term for parity nodes that change their stripe seemed to be missing. That was wrong:
the simulation, like the coordinator, gave a parity node away before it knew all failures of that moment. Both now wait.

## The defaults were too favourable

The rates came from 3 ranks per node without imbalance, and gave 3.8 s at 78% changed, where 4 ranks with 15% imbalance measure 5.0 s.
The goodput also omitted the 1.5% that ROMS loses between checkpoints. The manual corrected both by hand, so `plan` itself printed
two points more than the README.

Both rates are now scaled by 1.33. Only their sum at 78% is measured; the split is the older fit. The factor of blocking mode was not measured again.
The run time is multiplied by 1 + `--steady-overhead`. The comparison with disk checkpoints has no such term, since that program runs under `mpiexec`.
