//! The faults of a host whose agent stays alive and connected, and the agent's probes for them.

use std::collections::BTreeMap;

use respare_protocol::{Input, LostPort, MountFault};
use respare_types::Epoch;

use crate::simulation::{AgentEvent, Event, Simulation};
use crate::{HostIndex, NEVER, TIMEOUT, Time};

const PORT_PROBE_INTERVAL: Time = TIMEOUT / 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum HostFault {
    /// The network that only MPI uses is down.
    LostPort,
    FileSystemErrors,
    /// Writes fail, but the probe succeeds.
    WriteErrors,
    UnresponsiveFileSystem,
    /// Every rank crashes in its first step.
    CrashingRanks,
}

#[derive(Default)]
pub struct HostFaults {
    end_times: BTreeMap<HostFault, Time>,
}

impl HostFaults {
    pub fn add_fault(&mut self, fault: HostFault, ends_at: Time) {
        let end_time = self.end_times.entry(fault).or_default();
        *end_time = ends_at.max(*end_time);
    }

    pub fn has_fault(&self, fault: HostFault, now: Time) -> bool {
        self.end_times.get(&fault).is_some_and(|&ends_at| now < ends_at)
    }

    pub fn has_write_errors(&self, now: Time) -> bool {
        self.has_fault(HostFault::FileSystemErrors, now)
            || self.has_fault(HostFault::WriteErrors, now)
    }

    pub fn find_mount_fault(&self, now: Time) -> Option<MountFault> {
        if self.has_fault(HostFault::UnresponsiveFileSystem, now) {
            return Some(MountFault::Unresponsive);
        }
        self.has_fault(HostFault::FileSystemErrors, now)
            .then(|| MountFault::Failed { error: "EIO".to_owned(), is_transient: true })
    }
}

impl Simulation<'_> {
    /// Answers once the file system of `host` no longer blocks.
    pub fn check_mount(&mut self, host: HostIndex, epoch: Epoch) {
        let end_times = &self.hosts[host].faults.end_times;
        let blocked_until = end_times.get(&HostFault::UnresponsiveFileSystem).copied();
        let time = self.context.choose_arrival_time().max(blocked_until.unwrap_or(0));
        let incarnation = self.get_agent(host).peer.incarnation;
        if time < NEVER {
            self.context.schedule_input(time, incarnation, Input::MountChecked(epoch));
        }
    }

    /// Reports the ports, and once per failure timeout the file system.
    pub fn probe_host(&mut self, host: HostIndex) {
        if !self.context.scenario.has_host_faults {
            return;
        }
        let (now, incarnation) = (self.context.now, self.get_agent(host).peer.incarnation);
        let faults = &self.hosts[host].faults;
        let port = faults
            .has_fault(HostFault::LostPort, now)
            .then(|| LostPort { name: "ib0".to_owned(), has_worked: true });
        self.context.schedule_input(now, incarnation, Input::PortsLost(Vec::from_iter(port)));
        if (now + host as Time * PORT_PROBE_INTERVAL) % TIMEOUT < PORT_PROBE_INTERVAL {
            let input = Input::MountProbed(faults.find_mount_fault(now));
            self.context.schedule_input(now, incarnation, input);
        }
        let event = Event::Agent(incarnation, AgentEvent::ProbeHost);
        self.context.schedule_event(now + PORT_PROBE_INTERVAL, event);
    }
}
