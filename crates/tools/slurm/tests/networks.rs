//! The choice of a network, by three agents in network namespaces that have a Slurm step's variables.

use std::process::Command;

use anyhow::{Result, ensure};
use respare_driver::get_binary_directory;

/// Slurm's addresses are on `slow0`. `part0` is the fastest, and node 2 can reach it only through a router.
const SCRIPT: &str = r#"
    mount -t tmpfs none /run
    add_link() {
        ip link add "$2-$1" type veth peer name "$2" netns "n$1"
        ip link set "$2-$1" master "$2" up
        ip -n "n$1" address add "10.$3.0.$(($1 + 1))/24" dev "$2"
        ip -n "n$1" link set "$2" up
        [ -z "${4-}" ] || tc -n "n$1" qdisc add dev "$2" root tbf rate "$4" burst 64kb latency 20ms
    }
    for network in slow0 fast0 part0; do ip link add "$network" up type bridge; done
    for node in 0 1 2; do
        ip netns add "n$node"
        ip -n "n$node" link set lo up
        add_link "$node" slow0 1 10mbit
        add_link "$node" fast0 2 200mbit
        [ "$node" = 2 ] || add_link "$node" part0 3
    done
    ip -n n2 route add default via 10.1.0.1

    printf '#!/bin/sh\necho "10.1.0.$((SLURM_PROCID + 1))"\n' > sinfo
    printf '#!/bin/sh\nexit 1\n' > scontrol
    chmod +x sinfo scontrol
    export PATH="$PWD:$PATH" SLURM_JOB_ID=1 SLURM_STEP_ID=0 SLURM_STEP_NUM_TASKS=3 SLURM_STEP_NUM_NODES=3 \
        SLURM_CPUS_ON_NODE=1
    for node in 0 1 2; do
        SLURM_PROCID=$node SLURMD_NODENAME=n$node ip netns exec "n$node" respare agent --ranks 2 --parity 1 \
            --stop-margin 0s --events events.jsonl -- respare-ocean --state-size 256KiB --steps 100 &
    done
    wait
    cat events.jsonl
"#;

#[test]
fn privileged_agents_use_the_fastest_network_that_all_share() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let path = format!("{}:{}:/usr/sbin", get_binary_directory().display(), std::env::var("PATH")?);
    let mut command = Command::new("unshare");
    command.args(["--net", "--mount", "sh", "-ec", SCRIPT]).env("PATH", path);
    let output = command.current_dir(&directory).output()?;
    let text = String::from_utf8([output.stdout, output.stderr].concat())?;
    ensure!(text.contains(r#""status":"succeeded""#), "{text}");
    ensure!(text.matches(r#""address":"10.2.0."#).count() == 3, "{text}");
    let rate = text
        .split_once("use the network fast0, measured at ")
        .and_then(|(_, rest)| rest.split_once(" Gb/s")?.0.parse::<f64>().ok());
    // A loaded host can only lower the rate.
    ensure!(rate.is_some_and(|rate| (0.02..0.25).contains(&rate)), "{text}");
    Ok(())
}
