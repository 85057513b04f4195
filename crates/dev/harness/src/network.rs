//! Hosts in network namespaces, joined by a bridge. Needs root, iproute2 and nftables.
//!
//! The namespaces have no names and no route to any other network, and end with their processes.

use std::fs::File;
use std::net::Ipv4Addr;
use std::os::fd::{AsFd, AsRawFd};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use rustix::thread::{LinkNameSpaceType, UnshareFlags, move_into_link_name_space, unshare_unsafe};

/// Runs `command` and returns its stdout. Fails unless it exits with status 0.
pub fn run_command(command: &mut Command) -> Result<String> {
    let output = command.output().with_context(|| format!("cannot start {command:?}"))?;
    let stderr = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{command:?} failed: {stderr}");
    Ok(String::from_utf8(output.stdout)?)
}

fn run_ip(arguments: &str) -> Result<()> {
    run_command(Command::new("ip").args(arguments.split(' '))).map(drop)
}

fn enter_new_namespace() -> Result<()> {
    // SAFETY: only `UnshareFlags::FILES` can invalidate another thread's descriptors.
    unsafe { unshare_unsafe(UnshareFlags::NEWNET) }.context("cannot create a network namespace")
}

/// The network of all host addresses.
pub const SUBNET: &str = "10.0.0.0/24";

pub fn get_host_address(index: u8) -> Ipv4Addr {
    Ipv4Addr::new(10, 0, 0, index + 1)
}

/// Moves the calling thread into a new namespace that holds only a bridge.
pub fn create_switch() -> Result<()> {
    enter_new_namespace()?;
    run_ip("link add name switch up type bridge")
}

fn open_namespace() -> Result<File> {
    Ok(File::open("/proc/thread-self/ns/net")?)
}

/// Calls `function` with the calling thread in `namespace`.
pub fn run_in_namespace<T>(namespace: &File, function: impl FnOnce() -> T) -> Result<T> {
    let previous = open_namespace()?;
    move_into_link_name_space(namespace.as_fd(), Some(LinkNameSpaceType::Network))?;
    let value = function();
    move_into_link_name_space(previous.as_fd(), Some(LinkNameSpaceType::Network))?;
    Ok(value)
}

/// Returns the namespace of a new host, which is attached to the calling thread's bridge.
pub fn create_host(index: u8) -> Result<File> {
    let switch = open_namespace()?;
    let switch_path = format!("/proc/{}/fd/{}", std::process::id(), switch.as_raw_fd());
    let host = run_in_namespace(&switch, || {
        enter_new_namespace()?;
        run_ip(&format!(
            "link add name eth0 up type veth peer name port{index} netns {switch_path}"
        ))?;
        run_ip(&format!("address add {}/24 dev eth0", get_host_address(index)))?;
        run_ip("link set lo up")?;
        open_namespace()
    })??;
    run_ip(&format!("link set dev port{index} master switch up"))?;
    Ok(host)
}

/// Gives the link of `host`, which `create_host(index)` returned, the jumbo frames of a cluster
/// network, and limits what it sends to `bytes_per_second`. Its queue respects packet priorities.
pub fn emulate_cluster_link(index: u8, host: &File, bytes_per_second: u64) -> Result<()> {
    run_ip(&format!("link set dev port{index} mtu 9000"))?;
    run_in_namespace(host, || {
        run_ip("link set dev eth0 mtu 9000")?;
        let limiter =
            format!("root handle 1: tbf rate {bytes_per_second}bps burst 512k latency 50ms");
        [limiter.as_str(), "parent 1:1 pfifo_fast"].into_iter().try_for_each(|queue| {
            let arguments = "qdisc add dev eth0".split(' ').chain(queue.split(' '));
            run_command(Command::new("tc").args(arguments)).map(drop)
        })
    })?
}

/// Runs the nftables `script` in the host of the process `pid`, and returns its output.
fn run_nft(pid: u32, script: &str) -> Result<String> {
    run_in_host(pid, ["nft", script])
}

/// Limits what the host of `pid` sends to `rate`, such as `100mbit`.
pub fn limit_link_rate(pid: u32, rate: &str) -> Result<()> {
    let command = format!("tc qdisc add dev eth0 root tbf rate {rate} burst 128kb latency 20ms");
    run_in_host(pid, command.split(' ')).map(drop)
}

fn run_in_host<'a>(pid: u32, command: impl IntoIterator<Item = &'a str>) -> Result<String> {
    let namespace = format!("/proc/{pid}/ns/net");
    let is_own = std::fs::read_link(&namespace)? == std::fs::read_link("/proc/self/ns/net")?;
    ensure!(!is_own, "process {pid} is not in a test namespace");
    run_command(Command::new("nsenter").arg(format!("--net={namespace}")).args(command))
}

/// Applies the nftables `rule` at `hook`, `input` or `output`, in the host of `pid`.
pub fn add_rule(pid: u32, hook: &str, rule: &str) -> Result<()> {
    let chain = format!("chain ip faults {hook} {{ type filter hook {hook} priority 0; }}");
    let script = format!("add table ip faults; add {chain}; add rule ip faults {hook} {rule}");
    run_nft(pid, &script).map(drop)
}

/// Returns the sum of the `counter` statements in the rules of the host of `pid`.
pub fn count_matched_packets(pid: u32) -> Result<u64> {
    let rules = run_nft(pid, "list ruleset")?;
    let counts = rules.split("counter packets ").skip(1);
    Ok(counts.filter_map(|rest| rest.split(' ').next()?.parse::<u64>().ok()).sum())
}

pub fn remove_rules(pid: u32) -> Result<()> {
    run_nft(pid, "flush ruleset").map(drop)
}
