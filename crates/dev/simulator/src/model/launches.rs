//! The later allocations of a campaign, which take the job over or are cancelled.

use respare_protocol::{Input, Request};
use respare_types::LaunchId;

use crate::scenario::choose_time;
use crate::simulation::{Event, Simulation};
use crate::{HostIndex, Mark, TIMEOUT};

impl Simulation<'_> {
    /// Starts the agents of the next launch. Returns whether there is one.
    pub fn start_launch(&mut self) -> bool {
        let hosts = self.context.scenario.launches.get(self.injector.launch_count);
        let Some(hosts) = hosts.filter(|_| self.checker.is_job_running()) else { return false };
        self.injector.launch_count += 1;
        for host in hosts.clone() {
            let time = self.context.now + choose_time(&mut self.context.random, TIMEOUT);
            self.context.schedule_event(time, Event::StartSpare(host));
        }
        true
    }

    /// Ends the latest launch unless it has the job: by a request, with SIGTERM, or by killing its nodes at once.
    pub fn cancel_launch(&mut self) -> bool {
        let launch_count = self.injector.launch_count;
        let Some(state) = self.checker.get_committed_state() else { return false };
        if launch_count == 0 || state.launch == LaunchId(launch_count as u64) {
            return false;
        }
        if state.learners.iter().any(|&learner| state.is_incoming(learner)) {
            self.context.record_mark(Mark::LaunchWithLearnersCancelled, 0);
        }
        let is_killed = self.context.random.bool();
        let cancellation = Request::CancelLaunch(LaunchId(launch_count as u64));
        let request = if self.context.random.bool() { cancellation } else { Request::Terminate };
        for host in self.context.scenario.launches[launch_count - 1].clone() {
            let Some(agent) = &self.hosts[host].agent else { continue };
            if is_killed {
                self.crash_host(host, true);
            } else {
                let (time, node) = (self.context.choose_arrival_time(), agent.peer.incarnation);
                self.context.schedule_input(time, node, Input::Request(request));
            }
        }
        true
    }

    pub fn find_launch(&self, host: HostIndex) -> Option<LaunchId> {
        let index =
            self.context.scenario.launches.iter().position(|hosts| hosts.contains(&host))?;
        Some(LaunchId(index as u64 + 1))
    }
}
