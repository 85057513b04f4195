//! Notices the network ports of this host that lose their link or their packets. MPI may use any of them.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{fs, io};

use futures::future::OptionFuture;
use if_addrs::IfAddr;
use rand::seq::IteratorRandom;
use respare_net::Dialer;
use respare_protocol::{Input, JobState, LostPort};
use respare_shard::Shard;
use respare_types::ranks::{RankEvent, RankFailure, RankFailureKind};
use respare_types::{Epoch, Generation, Incarnation, Peer, Rank};
use tokio::sync::{Notify, oneshot, watch};
use tokio::time::{Instant, sleep_until, timeout};

use crate::inbox::{Inbox, Received};
use crate::link_events::LinkEvents;
use crate::link_probe::list_used_ports;
use crate::loss_probe::{Finding, assess_interfaces};
use crate::port_usage::PortUsage;
use crate::timers::{Timer, Timers};

/// The least time between two lists. It is shorter than the time for which the coordinator collects the failures of ranks.
const POLL_INTERVAL: Duration = Duration::from_millis(200);
const RDMA_DEVICES_DIRECTORY: &str = "/sys/class/infiniband";
/// With four peers, two nodes that share a fault are still the minority.
const PROBE_PEER_COUNT: usize = 4;
/// The pause after a probe, in periods of `Timer::PortProbe`, for a worker whose ranks are stalled.
const WORKER_PAUSE_PERIOD_COUNT: u32 = 8;
/// The same for a node that may have to replace a worker.
const SUCCESSOR_PAUSE_PERIOD_COUNT: u32 = 20;

/// The ports that this process has seen up. A later incarnation misses them too.
static KNOWN_PORTS: Mutex<BTreeSet<String>> = Mutex::new(BTreeSet::new());
/// Whether any of them is an RDMA port.
static HAS_RDMA_PORTS: AtomicBool = AtomicBool::new(false);
/// The ports that have passed a probe for packet loss.
static PROVEN_PORTS: Mutex<BTreeSet<String>> = Mutex::new(BTreeSet::new());
/// The ports that have failed the last one.
static LOSSY_PORTS: Mutex<BTreeSet<String>> = Mutex::new(BTreeSet::new());
/// Announces a change of `LOSSY_PORTS`, or of whether those are in `PROVEN_PORTS`.
static PROBE_ENDED: Notify = Notify::const_new();

/// The job's view of a node whose ports are to be probed.
pub(crate) struct ProbePlan {
    pub is_worker: bool,
    /// Whether this is a worker whose ranks progress, so that none of its lossy ports matters.
    pub is_progressing: bool,
    /// Whether the job waits for a network.
    pub has_outage: bool,
    /// The generation and the saved epoch, if this node's ranks have started and compute.
    pub computing_position: Option<(Generation, Epoch)>,
    /// The generation of this node's stalled or failed ranks, and whether its recovery is incomplete.
    pub stall: Option<(Generation, bool)>,
    pub other_members: Vec<Peer>,
}

/// MPI connects its ranks after their restore. Without its network it can fail for good, with no error.
#[derive(Default)]
pub(crate) struct DisturbedStart {
    pub has_lost_port: bool,
    /// The last generation that has started while a port was lost, and the epoch that it resumed.
    start: Option<(Generation, Option<Epoch>)>,
}

impl DisturbedStart {
    /// Call it after each change of `state` or of `has_lost_port`.
    pub fn observe_state(&mut self, state: Option<&JobState>) {
        if let Some(state) = state.filter(|state| self.has_lost_port && state.recovery.is_some()) {
            self.start = Some((state.generation, state.get_saved_epoch()));
        }
    }

    /// Call it when a port has returned. Returns the failure that repeats such a start, unless an epoch has
    /// shown that the ranks communicate. `own` is this node's incarnation.
    pub fn find_failure(
        &self,
        state: Option<&JobState>,
        own: Incarnation,
    ) -> Option<Input<Arc<Shard>>> {
        let (start, state) = self.start.zip(state)?;
        let rank = Rank(state.config.layout.get_worker_ranks(state.get_worker_index(own)?).start);
        let description = "was started while a network port was down".into();
        let failure =
            RankFailure { rank, kind: RankFailureKind::Interrupted, description, ending: None };
        let event = RankEvent::RankFailed { generation: state.generation, failure };
        (start == (state.generation, state.get_saved_epoch())).then_some(Input::Rank(event))
    }
}

/// Adds the working ports to `proven_ports`, and returns the lossy ones. Silence is a fault only after
/// a port has worked, and only if it has no other address that works.
fn select_lossy_ports(
    findings: &[(String, Finding)],
    proven_ports: &mut BTreeSet<String>,
) -> BTreeSet<String> {
    let list_ports = |expected| {
        let matches = findings.iter().filter(|(_, finding)| *finding == expected);
        BTreeSet::from_iter(matches.map(|(name, _)| name.clone()))
    };
    let working_ports = list_ports(Finding::Working);
    let silent_ports = &(&list_ports(Finding::Silent) - &working_ports) & proven_ports;
    proven_ports.extend(working_ports);
    &list_ports(Finding::Lossy) | &silent_ports
}

fn set_lossy_ports(ports: BTreeSet<String>) {
    let mut lossy_ports = LOSSY_PORTS.lock().expect("no holder panics");
    if !(ports.is_empty() && lossy_ports.is_empty()) {
        PROBE_ENDED.notify_one();
    }
    *lossy_ports = ports;
}

/// Keeps `LOSSY_PORTS` up to date. A worker whose ranks progress probes only once, for `PROVEN_PORTS`.
pub(crate) async fn probe_ports(
    inbox: Inbox,
    dialer: Dialer,
    failure_timeout: Duration,
    timers: Timers,
) {
    let (mut peers, mut has_probed) = (Vec::new(), false);
    let (mut usage, mut last_stall) = (PortUsage::default(), None);
    let mut pause_period_count = 0;
    loop {
        timers.wait_for_period(Timer::PortProbe).await;
        let (sender, plan) = oneshot::channel();
        inbox.deliver_input(Received::ProbePlanRequest(sender));
        let plan = plan.await.ok().flatten();
        if !PROVEN_PORTS.lock().expect("no holder panics").is_empty() {
            let position = plan.as_ref().and_then(|plan| plan.computing_position);
            let used_ports = list_used_ports(dialer.get_local_peer().address.ip());
            usage.observe_ranks(position, Instant::now().into(), used_ports).await;
        }
        // The samples go on meanwhile: ranks that were slow to start can crash before the pause ends.
        if pause_period_count > 0 {
            pause_period_count -= 1;
            continue;
        }
        let stall = plan.as_ref().and_then(|plan| plan.stall);
        let is_stall_repeated =
            std::mem::replace(&mut last_stall, stall) == stall && stall.is_some();
        let plan = plan.filter(|plan| !(plan.is_progressing && has_probed));
        let Some(ProbePlan { is_worker, is_progressing, has_outage, other_members, .. }) = plan
        else {
            set_lossy_ports(BTreeSet::new());
            continue;
        };
        if peers.is_empty() || !peers.iter().all(|peer| other_members.contains(peer)) {
            peers = other_members.into_iter().choose_multiple(&mut rand::rng(), PROBE_PEER_COUNT);
        }
        let probe = assess_interfaces(&dialer, &peers, failure_timeout / 2);
        let Ok(Ok(findings)) = timeout(2 * failure_timeout, probe).await else {
            peers.clear();
            continue;
        };
        has_probed = true;
        let mut ports =
            select_lossy_ports(&findings, &mut PROVEN_PORTS.lock().expect("no holder panics"));
        // A single lossy link shows only with the same peers.
        if ports.is_empty() {
            peers.clear();
        }
        if is_progressing {
            continue;
        }
        tracing::debug!(?ports, ?usage, has_outage, is_stall_repeated, "has probed the ports");
        // MPI connects lazily, so a stall that lasts for two probes can be the first use of a port.
        if is_worker && !has_outage && !is_stall_repeated {
            ports.retain(|name| usage.may_use_port(name));
        }
        set_lossy_ports(ports);
        pause_period_count =
            if is_worker { WORKER_PAUSE_PERIOD_COUNT } else { SUCCESSOR_PAUSE_PERIOD_COUNT };
    }
}

/// Delivers every change of the lost ports. The kernel announces none of an RDMA port, so those are polled,
/// except while `is_undisturbed` shows that the job is idle and the local ranks progress.
pub(crate) async fn watch_ports(
    inbox: Inbox,
    timers: Timers,
    mut is_undisturbed: watch::Receiver<bool>,
) {
    let mut reported_ports = Vec::new();
    let link_events = LinkEvents::subscribe()
        .inspect_err(|error| tracing::debug!("cannot watch the network interfaces: {error}"));
    // The kernel holds a lock for the list of interfaces, which a driver can keep for seconds.
    while let Ok(result) = tokio::task::spawn_blocking(list_lost_ports).await {
        match result {
            Ok(ports) if ports != reported_ports => {
                if reported_ports.iter().any(|port| !ports.contains(port)) {
                    inbox.deliver_input(Received::PortRestored);
                }
                reported_ports.clone_from(&ports);
                inbox.deliver_input(Received::Input(Input::PortsLost(ports)));
            }
            Ok(_) => {}
            Err(error) => tracing::debug!("cannot list the network interfaces: {error}"),
        }
        let next_list_time = Instant::now() + POLL_INTERVAL;
        let needs_poll = link_events.is_err() || HAS_RDMA_PORTS.load(Relaxed);
        let link_change =
            OptionFuture::from(link_events.as_ref().ok().map(LinkEvents::wait_for_change));
        tokio::select! {
            Some(()) = link_change => {}
            () = PROBE_ENDED.notified() => {}
            () = timers.wait_for_period(Timer::PortList) => {}
            Ok(_) = is_undisturbed.wait_for(|&it| !it), if needs_poll => {}
        }
        if Instant::now() < next_list_time {
            sleep_until(next_list_time).await;
        }
        // An outage can begin and end between two lists.
        let lost_names = link_events.as_ref().map(LinkEvents::take_lost_interfaces);
        let is_unreported = |name: &String| {
            KNOWN_PORTS.lock().expect("no holder panics").contains(name)
                && reported_ports.iter().all(|port| port.name != *name)
        };
        if lost_names.iter().flatten().any(is_unreported) {
            inbox.deliver_input(Received::PortRestored);
        }
    }
}

pub(crate) fn list_active_interfaces() -> io::Result<impl Iterator<Item = if_addrs::Interface>> {
    let interfaces = if_addrs::get_if_addrs()?.into_iter();
    Ok(interfaces.filter(|interface| interface.is_oper_up() && !interface.is_link_local()))
}

pub(crate) fn get_subnet(interface: &if_addrs::Interface) -> IpAddr {
    match &interface.addr {
        IfAddr::V4(address) => (address.ip & address.netmask).into(),
        IfAddr::V6(address) => (address.ip & address.netmask).into(),
    }
}

fn list_lost_ports() -> io::Result<Vec<LostPort>> {
    let mut active_ports = list_active_rdma_ports(Path::new(RDMA_DEVICES_DIRECTORY));
    HAS_RDMA_PORTS.fetch_or(!active_ports.is_empty(), Relaxed);
    active_ports.extend(list_active_interfaces()?.map(|interface| interface.name));
    let mut known_ports = KNOWN_PORTS.lock().expect("no holder panics");
    known_ports.extend(active_ports.iter().cloned());
    let lossy_ports = LOSSY_PORTS.lock().expect("no holder panics");
    let proven_ports = PROVEN_PORTS.lock().expect("no holder panics");
    let lost_ports = (&*known_ports - &(&active_ports - &lossy_ports)).into_iter().map(|name| {
        LostPort { has_worked: !active_ports.contains(&name) || proven_ports.contains(&name), name }
    });
    Ok(lost_ports.collect())
}

/// Returns `DEVICE:PORT` for each active port. A host without RDMA lacks `devices_directory`.
fn list_active_rdma_ports(devices_directory: &Path) -> BTreeSet<String> {
    let list_entries = |path: &Path| fs::read_dir(path).into_iter().flatten().flatten();
    let mut names = BTreeSet::new();
    for device in list_entries(devices_directory) {
        for port in list_entries(&device.path().join("ports")) {
            if fs::read_to_string(port.path().join("state"))
                .is_ok_and(|state| state.contains("ACTIVE"))
            {
                names.insert(format!(
                    "{}:{}",
                    device.file_name().display(),
                    port.file_name().display()
                ));
            }
        }
    }
    names
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_silent_port_is_lossy_only_after_it_has_worked() {
        let mut proven_ports = BTreeSet::new();
        let mut count_lossy_ports = |findings: &[Finding]| {
            let findings = Vec::from_iter(findings.iter().map(|&it| ("ib0".to_owned(), it)));
            select_lossy_ports(&findings, &mut proven_ports).len()
        };
        assert_eq!(count_lossy_ports(&[Finding::Silent]), 0);
        assert_eq!(count_lossy_ports(&[Finding::Lossy]), 1);
        assert_eq!(count_lossy_ports(&[Finding::Working]), 0);
        assert_eq!(count_lossy_ports(&[Finding::Working, Finding::Silent]), 0);
        assert_eq!(count_lossy_ports(&[Finding::Silent]), 1);
    }

    #[test]
    fn only_active_rdma_ports_are_listed() {
        let directory = tempfile::tempdir().unwrap();
        for (number, state) in [(1, "4: ACTIVE\n"), (2, "1: DOWN\n"), (3, "2: INIT\n")] {
            let port = directory.path().join(format!("mlx5_0/ports/{number}"));
            fs::create_dir_all(&port).unwrap();
            fs::write(port.join("state"), state).unwrap();
        }
        assert_eq!(list_active_rdma_ports(directory.path()), ["mlx5_0:1".to_owned()].into());
    }
}
