# PBS and host files

## Problem

Three of twelve centres that run ocean models use PBS. There `respare run` saw no Slurm job, and started all nodes on the
first host without a message. Without a scheduler, the user had to start an agent on each host, with seeds and a secret.

## The interface

`Scheduler` gives the node pool, starts the agents, and waits for and ends them; `BatchJob` gives the end time, and tells that
the scheduler signals the ranks too. `host_launcher` has what Slurm and the others share: the secret, stdin, the observer and the end.
PBS and host files are one implementation, since they differ only in the source of the hosts, the default command and two checks.

## Starting an agent

OpenPBS's source (`pbs_tmrsh.c`, `start_process`) shows what a task gets: the variables of `qsub` and none of the script, the home
directory, umask 077, `/dev/null` as stdin, and the job's own output files as stdout and stderr. `ssh` is similar, and adds a shell.

| Option | Result |
|---|---|
| `pbs_tmrsh HOST respare agent --seeds ...`, as in the first trial | Needs a fixed port. `respare run 2> model.err`, which payu uses, misses the ranks' stderr. The `pbs_tmrsh` of a dead host may never return. |
| Link PBS's task manager library | Passes variables, but not stderr, and does nothing for `ssh`. |
| A task that connects back, gets its settings, and keeps the connection as its stderr | Chosen. The connection is also the probe of the host, the agent's exit and its kill switch, so nothing depends on the command after the start. |

The task's arguments have only digits, letters and `%`, so they are the same with and without a shell.
The stderr connection has keepalives only after `--unrecoverable-timeout`. With the usual 2 minutes, an outage that the job
survives would end the ranks' stderr, and look like the exit of all agents.

## The loss of the first host

PBS discards the job 310 s later. Each agent keeps an idle connection to the launcher, with keepalives, which costs no wake-up of
a process. When that breaks, the agent asks for a stop only after three failed connections in a row, during which another
member answers and shows no member on the first host. It sends the request to that member. A request to its own agent would wait
there during an outage of the whole network, and stop a healthy job afterwards.

The first version needed only one answer of a member and one failed connection. On OpenPBS, it stopped a healthy job at the end of
a 40 s outage of all links, presumably because the routes between hosts return at different times.

## Results on OpenPBS 23.06, with 6 hosts in namespaces; one run each

| Trial | Result |
|---|---|
| No `tolerate_node_failures` | Status 2, with the directive |
| Power loss of a worker | Recovered, status 0, the result of `mpiexec` |
| `walltime=40`, `--stop-margin 25s` | Each rank got one SIGUSR1, and the restart was published |
| Power loss of the first host | The restart was published after 39 s (22 s in the first version) |
| All links down for 40 s, twice | No stop signal, status 0, and the history of `mpiexec` |
| `qdel`, with and without a trap in the script | Each rank got one SIGTERM, and the restart was published |
| `qsig -s SIGUSR1`, with a trap in the script | PBS ended the job with 266. The signal kills the login shell that runs the script, which no command can prevent. |

A wrong guess: that `qdel` needs `trap : TERM`, as `scancel` does in a container. PBS waits for `kill_delay` even after the shell has died.

Of 64 variants of four host files, one kind was misread: a host without a count among hosts with one made respare ignore all
counts. Such a host now has one slot, as under `mpiexec`.

## Not done

`qstat` shows `stime` only as text, so respare parses it with `TZ=UTC0`. PBS Professional and Torque were not available.
Spares from a second PBS job need `respare agent --join`.
