//! The batch scheduler behind the spare command, and the probe of a node's speed.

use std::time::Duration;

use respare_protocol::{Input, NetworkSample, Speed, SpeedProbe};
use respare_types::Peer;

use super::agent::get_host_index;
use crate::scenario::choose_time;
use crate::simulation::{Event, Simulation};
use crate::{HostIndex, Mark};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Slowness {
    Processor,
    Contention,
    Link,
    MpiLink,
    /// Half of the probes miss it.
    FlappingMpiLink,
    Stops,
}

impl Simulation<'_> {
    /// Runs the spare command on `host`. It fails, waits in the queue forever, or starts a host.
    pub fn request_spare(&mut self, host: HostIndex, request: u32) {
        let incarnation = self.get_agent(host).peer.incarnation;
        if !self.checker.record_spare_command(request) {
            return self.context.record_mark(Mark::SpareRequestPassedOn, host);
        }
        self.context.record_mark(Mark::SpareRequested, host);
        let time = self.context.now
            + choose_time(&mut self.context.random, self.context.scenario.max_queue_time);
        if self.context.random.u32(..4) == 0 {
            let input = Input::SpareRequestFailed { request, reason: "exit status 1".to_owned() };
            self.context.schedule_input(time, incarnation, input);
        } else if let Some(spare) = self.idle_hosts.pop() {
            self.context.schedule_event(time, Event::StartSpare(spare));
        }
    }

    /// Hosts have very different amounts of work, and healthy ones differ by up to 30%.
    pub fn measure_speed(&mut self, host: HostIndex, probe: SpeedProbe) {
        let get_rate = |peer: &Peer| {
            self.get_common_rate([host, get_host_index(peer.incarnation)].into_iter())
        };
        let limited_time = probe.peers.iter().filter_map(get_rate).reduce(f64::max).map(|rate| {
            Duration::from_secs_f64((2 * Speed::EXCHANGE_BYTES) as f64 / rate).min(probe.timeout)
        });
        let get_factor = |host: HostIndex, slowness, factor| {
            if self.hosts[host].slowness == Some(slowness) { factor } else { 1.0 }
        };
        let has_slowness = |slowness| self.hosts[host].slowness == Some(slowness);
        let random = &mut self.context.random;
        let is_lossy = has_slowness(Slowness::FlappingMpiLink) && random.bool();
        let lost_count = random.u32(..2) + if is_lossy { 24 } else { 0 };
        let stopped_percent = random.u32(..10) + if has_slowness(Slowness::Stops) { 40 } else { 0 };
        let mut create_time = |seconds: f64| {
            Duration::from_secs_f64(seconds * (1.0 + 0.3 * self.context.random.f64()))
        };
        let load = [0.05, 0.3, 0.75][host % 3];
        let contention = get_factor(host, Slowness::Contention, 4.0);
        let link_factors = probe.peers.iter().map(|peer| {
            let ends = [host, get_host_index(peer.incarnation)];
            ends.map(|end| get_factor(end, Slowness::Link, 10.0) as u32)
                .into_iter()
                .max()
                .unwrap_or(1)
        });
        let speed = Speed {
            compute_time: create_time(0.001 * get_factor(host, Slowness::Processor, 3.0)),
            run_time: create_time(load / contention),
            wait_time: create_time(load - load / contention),
            elapsed_time: Duration::from_secs(1),
            link_time: limited_time
                .or(link_factors.min().map(|factor| create_time(0.01 * f64::from(factor)))),
            stopped_percent,
            networks: vec![NetworkSample {
                lost_count,
                exchange_time: Some(create_time(0.01 * get_factor(host, Slowness::MpiLink, 10.0))),
                ..NetworkSample::default()
            }],
        };
        let (time, incarnation) =
            (self.context.choose_arrival_time(), self.get_agent(host).peer.incarnation);
        self.context.schedule_input(time, incarnation, Input::SpeedMeasured(probe.id, speed));
    }
}
