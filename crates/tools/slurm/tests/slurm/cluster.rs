//! A private Slurm cluster on this host: munged, slurmctld and one slurmd per node.

use std::ffi::OsStr;
use std::fs;
use std::net::{SocketAddr, TcpListener, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use procfs::process::{FDTarget, Process, all_processes};
use respare_driver::{Event, EventLog, PosixSession, Signal, get_binary_directory, poll_until};
use rustix::process::{Pid, kill_process};
use tempfile::TempDir;

pub const TIMEOUT: Duration = Duration::from_secs(180);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Returns the first of 32 ports that no other cluster of this process has. They lie below the
/// ephemeral range, so no outgoing connection takes them before the daemons do.
fn allocate_port_range() -> u16 {
    const RANGE_COUNT: u16 = 600;
    static NEXT_INDEX: LazyLock<AtomicU16> =
        LazyLock::new(|| rand::random_range(0..RANGE_COUNT).into());
    10_000 + NEXT_INDEX.fetch_add(1, Ordering::Relaxed) % RANGE_COUNT * 32
}

pub struct SlurmCluster {
    node_count: usize,
    daemons: Vec<PosixSession>,
    pub ram_directory: TempDir,
    directory: TempDir,
}

impl SlurmCluster {
    /// Starts the nodes `n0`, `n1` and so on, with two nodes below each switch `s0`, `s1` and so on.
    /// `node_parameters` are added to each node in slurm.conf.
    pub fn start(node_count: usize, node_parameters: &str) -> Result<Self> {
        get_binary_directory();
        let (directory, ram_directory) = (tempfile::tempdir()?, tempfile::tempdir_in("/dev/shm")?);
        let mut cluster = Self { node_count, daemons: Vec::new(), ram_directory, directory };
        cluster.write_configuration(node_parameters)?;
        cluster.run_shell("mkdir state && mungekey --create --keyfile munge.key")?;
        cluster.start_daemon(
            "munged --foreground --force --socket $PWD/munge --key-file munge.key --pid-file munge.pid \
             --seed-file munge.seed",
        )?;
        cluster.wait_until("munged listens", || Ok(cluster.get_path("munge").exists()))?;
        cluster.start_daemon("slurmctld -D")?;
        for index in 0..node_count {
            cluster.start_daemon(&format!("slurmd -D -N n{index}"))?;
        }
        cluster.wait_until("all nodes are idle", || {
            Ok(cluster.run_shell("sinfo -h -o '%D %t'")? == format!("{node_count} idle"))
        })?;
        Ok(cluster)
    }

    fn write_configuration(&self, node_parameters: &str) -> Result<()> {
        let (root, last) = (self.directory.path().display(), self.node_count - 1);
        let (user, host) = (self.run_shell("id -un")?, self.run_shell("hostname -s")?);
        // Under `NoInAddrAny` the daemons listen on the address of the host name.
        let mut addresses = (host.as_str(), 0).to_socket_addrs()?;
        let address =
            addresses.find(SocketAddr::is_ipv4).context("the host name has no IPv4 address")?.ip();
        let first_port = allocate_port_range();
        let mut ports = (first_port..).filter(|&port| TcpListener::bind((address, port)).is_ok());
        let mut configuration = format!(
            "ClusterName=test\nSlurmctldHost={host}({address})\nSlurmctldPort={}\nSlurmUser={user}\n\
             SlurmdUser={user}\nAuthInfo=socket={root}/munge\nStateSaveLocation={root}/state\n\
             CommunicationParameters=NoCtldInAddrAny,NoInAddrAny\nSlurmdSpoolDir={root}/spool-%n\n\
             SlurmctldPidFile={root}/slurmctld.pid\nSlurmdPidFile={root}/%n.pid\n\
             SlurmctldLogFile={root}/slurmctld.log\nSlurmdLogFile={root}/%n.log\n\
             ProctrackType=proctrack/linuxproc\nMpiDefault=none\nMailProg=/bin/true\n\
             SlurmdParameters=config_overrides\nTopologyPlugin=topology/tree\nMessageTimeout=15\n\
             SchedulerParameters=batch_sched_delay=0,sched_min_interval=0,sched_interval=1\n\
             Epilog={root}/epilog\nKillOnBadExit=1\nWaitTime=1\nPartitionName=all Nodes=ALL Default=YES\n",
            ports.next().context("no free port")?,
        );
        let mut topology = format!("SwitchName=root Switches=s[0-{}]\n", last / 2);
        for (index, port) in (0..self.node_count).zip(ports) {
            configuration += &format!(
                "NodeName=n{index} NodeHostname={host} NodeAddr={address} Port={port} {node_parameters}\n"
            );
            if index % 2 == 0 {
                topology += &format!(
                    "SwitchName=s{} Nodes=n[{index}-{}]\n",
                    index / 2,
                    last.min(index + 1)
                );
            }
        }
        let epilog =
            format!("#!/bin/sh\nwhile [ -e {root}/hold-epilog ]; do /bin/sleep 0.1; done\n");
        fs::write(self.get_path("epilog"), epilog)?;
        self.run_shell("chmod +x epilog")?;
        fs::write(self.get_path("slurm.conf"), configuration)?;
        Ok(fs::write(self.get_path("topology.conf"), topology)?)
    }

    pub fn get_path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.directory.path().join(name)
    }

    fn create_command(&self, script: &str) -> Command {
        let binaries = get_binary_directory().display();
        let mut command = Command::new("sh");
        command.args(["-ec", script]).current_dir(self.directory.path());
        command.env(
            "PATH",
            format!("{binaries}:{}:/usr/sbin", std::env::var("PATH").unwrap_or_default()),
        );
        command.env("SLURM_CONF", self.get_path("slurm.conf"));
        command.env("REPOSITORY", Path::new(env!("CARGO_MANIFEST_DIR")).join("../../.."));
        command
    }

    pub fn start_daemon(&mut self, command_line: &str) -> Result<()> {
        let mut command = self.create_command(&format!("exec {command_line} >>daemons.log 2>&1"));
        self.daemons.push(PosixSession::start(&mut command)?);
        Ok(())
    }

    /// Runs `script` as a user on the login node, and returns its trimmed stdout.
    pub fn run_shell(&self, script: &str) -> Result<String> {
        let output = self.create_command(script).output()?;
        let stdout = String::from_utf8(output.stdout)?;
        ensure!(
            output.status.success(),
            "`{script}` failed ({}); .ci/install-test-packages lists what the tests need: {stdout}{}",
            output.status,
            String::from_utf8_lossy(&output.stderr)
        );
        Ok(stdout.trim().to_owned())
    }

    pub fn wait_until(
        &self,
        description: &str,
        mut is_true: impl FnMut() -> Result<bool>,
    ) -> Result<()> {
        let poll = || {
            std::thread::sleep(POLL_INTERVAL);
            Ok(is_true()?.then_some(()))
        };
        poll_until(TIMEOUT, poll)?.with_context(|| {
            let logs =
                self.run_shell("tail -n 20 daemons.log slurm-*.out logs-*/*.log 2>&1 || true");
            format!("timed out waiting until {description}\n{}", logs.unwrap_or_default())
        })
    }

    /// Returns the final state of the job, such as `COMPLETED`.
    pub fn wait_for_job(&self, job: &str) -> Result<String> {
        let is_gone = || Ok(self.run_shell(&format!("squeue -h -j {job}"))?.is_empty());
        self.wait_until(&format!("job {job} ends"), is_gone)?;
        self.run_shell(&format!("squeue -h -t all -j {job} -o %T"))
    }

    /// Counts the matching events in the logs of all jobs.
    pub fn count_events(&self, predicate: impl Fn(&Event) -> bool) -> Result<usize> {
        let mut count = 0;
        for entry in
            fs::read_dir(self.directory.path())?.flatten().filter(|entry| entry.path().is_dir())
        {
            let records = EventLog::new(entry.path().join("events.jsonl")).read_new_records()?;
            count += records.iter().filter(|record| predicate(&record.event)).count();
        }
        Ok(count)
    }

    /// Returns the daemons of `nodes`, which hold their logs open, and the processes of their jobs,
    /// youngest first.
    fn list_node_processes(&self, nodes: &[String]) -> Vec<Pid> {
        let logs: Vec<_> =
            nodes.iter().map(|node| FDTarget::Path(self.get_path(format!("{node}.log")))).collect();
        let configuration = self.get_path("slurm.conf");
        let is_on_node = |process: &Process| {
            if process
                .stat()
                .is_ok_and(|stat| ["slurmd", "slurmstepd"].contains(&stat.comm.as_str()))
            {
                return process
                    .fd()
                    .into_iter()
                    .flatten()
                    .flatten()
                    .any(|file| logs.contains(&file.target));
            }
            let variables = process.environ().unwrap_or_default();
            let get_value = |name| variables.get(OsStr::new(name));
            get_value("SLURM_CONF").is_some_and(|path| *path == configuration)
                && get_value("SLURMD_NODENAME")
                    .is_some_and(|name| nodes.iter().any(|node| name == node.as_str()))
        };
        let processes = all_processes().into_iter().flatten().flatten();
        let mut statuses =
            Vec::from_iter(processes.filter(is_on_node).flat_map(|process| process.stat()));
        // The kernel sends SIGHUP and SIGCONT to stopped processes whose parent is killed first.
        statuses.sort_by_key(|status| std::cmp::Reverse((status.starttime, status.pid)));
        statuses.iter().filter_map(|status| Pid::from_raw(status.pid)).collect()
    }

    /// Restarts the slurmd of `node` with no jobs. The old processes are frozen, so their peers get
    /// no end of file, as after a real reboot.
    pub fn reboot_node(&mut self, node: &str) -> Result<()> {
        let slurmd: i32 = self.run_shell(&format!("cat {node}.pid"))?.parse()?;
        for pid in self.list_node_processes(&[node.into()]) {
            _ = kill_process(
                pid,
                if pid.as_raw_pid() == slurmd { Signal::KILL } else { Signal::STOP },
            );
        }
        self.run_shell(&format!("mv spool-{node} old-spool-{node}; rm {node}.pid; sleep 1"))?;
        self.start_daemon(&format!("slurmd -D -N {node}"))
    }

    /// Stops all processes of `node`, whose peers then get no answer and no end of file.
    pub fn freeze_node(&self, node: &str) {
        self.list_node_processes(&[node.into()])
            .into_iter()
            .for_each(|pid| _ = kill_process(pid, Signal::STOP));
    }

    /// Stops all processes of `nodes` first, so that none can react to the death of another.
    pub fn kill_nodes(&self, nodes: &[String]) {
        let mut pids = self.list_node_processes(nodes);
        while !pids.is_empty() {
            for signal in [Signal::STOP, Signal::KILL] {
                // A process may have exited meanwhile.
                pids.iter().for_each(|&pid| _ = kill_process(pid, signal));
            }
            pids = self.list_node_processes(nodes);
        }
    }
}

impl Drop for SlurmCluster {
    fn drop(&mut self) {
        self.kill_nodes(&Vec::from_iter((0..self.node_count).map(|index| format!("n{index}"))));
    }
}
