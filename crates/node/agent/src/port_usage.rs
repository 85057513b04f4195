//! Tells the network ports of a worker that its ranks use from those without which they compute.

use std::collections::BTreeSet;
use std::io;
use std::time::Instant;

use respare_types::{Epoch, Generation};

use crate::timers::Backoff;

#[derive(Debug, Default)]
pub(crate) struct PortUsage {
    /// The ports of all samples.
    used_ports: BTreeSet<String>,
    /// The generation and the saved epoch of the last sample, while those ranks compute.
    sampled_position: Option<(Generation, Epoch)>,
    /// Whether the ranks have still computed after a sample, which therefore shows their connections.
    has_complete_sample: bool,
    /// Of the current generation. A sample takes about 60 ms of CPU time.
    backoff: Option<Backoff>,
}

impl PortUsage {
    /// Takes at most one sample per saved epoch. `position` is `None` unless the ranks compute.
    pub async fn observe_ranks(
        &mut self,
        position: Option<(Generation, Epoch)>,
        now: Instant,
        list_used_ports: impl Future<Output = io::Result<Vec<String>>>,
    ) {
        let previous = std::mem::replace(&mut self.sampled_position, position);
        let Some((generation, _)) = position else { return };
        let is_same_generation = previous.is_some_and(|(sampled, _)| sampled == generation);
        self.has_complete_sample |= is_same_generation;
        self.backoff.take_if(|_| !is_same_generation);
        if previous != position && self.backoff.get_or_insert(Backoff::new(now)).take_due(now) {
            match list_used_ports.await {
                Ok(ports) => self.used_ports.extend(ports),
                Err(_) => self.sampled_position = None,
            }
        }
    }

    /// Without any used port, MPI has a transport that the samples do not show.
    pub fn may_use_port(&self, name: &str) -> bool {
        !self.has_complete_sample || self.used_ports.is_empty() || self.used_ports.contains(name)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn port_is_unused_only_if_the_ranks_compute_after_a_sample_without_it() {
        let (mut usage, now) = (PortUsage::default(), Instant::now());
        for (generation, epoch, ports, expected) in [
            (0, 1, &["eth0"][..], true),
            (1, 1, &[], true),
            (1, 1, &["eth1"], false),
            (1, 2, &["eth1"], true),
            (1, 3, &["eth0"], true),
        ] {
            let ports = Vec::from_iter(ports.iter().map(|&name| name.to_owned()));
            let position = Some((Generation(generation), Epoch(epoch)));
            usage.observe_ranks(position, now, async { Ok(ports) }).await;
            assert_eq!(usage.may_use_port("eth1"), expected, "{position:?}");
            assert!(usage.may_use_port("eth0"));
        }
    }
}
