//! Opens the channels of the built-in communicator. Ranks neither listen nor know the job's secret.

use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::time::Duration;

use respare_net::{Accepted, Service};
use respare_rank_ipc::SupervisorMessage;
use respare_types::Rank;
use respare_types::ranks::RankFailureKind;
use rustix::net::sockopt;

use crate::event_loop::TaskResult;
use crate::generation::Worker;
use crate::rank::Stage;

/// A channel is probed after this many idle failure timeouts, and broken after as many probes.
const KEEPALIVE_FACTOR: u32 = 5;

/// Sets the time for which the peer's kernel may be silent. The communicator applies it to
/// unacknowledged data too, for which the kernel sends no keepalive probe.
fn enable_keepalive(socket: &OwnedFd, failure_timeout: Duration) -> io::Result<()> {
    let interval = failure_timeout.clamp(Duration::from_secs(1), Duration::from_secs(3600));
    sockopt::set_tcp_keepidle(socket, KEEPALIVE_FACTOR * interval)?;
    sockopt::set_tcp_keepintvl(socket, interval)?;
    sockopt::set_tcp_keepcnt(socket, KEEPALIVE_FACTOR)?;
    Ok(sockopt::set_socket_keepalive(socket, true)?)
}

impl Worker {
    pub(crate) fn open_channel(&mut self, index: usize, destination: Rank) {
        let (source, layout) = (self.ranks[index].rank, self.context.config.layout);
        if let Some(destination_index) = self.find_index(destination) {
            match UnixStream::pair() {
                Ok((source_end, destination_end)) => {
                    self.deliver_channel(index, destination, source_end.into());
                    self.deliver_channel(destination_index, source, destination_end.into());
                }
                Err(error) => self.finish_dialing(source, destination, Err(error.to_string())),
            }
        } else if destination.0 < layout.rank_count {
            let worker_index = layout.get_worker_index(destination);
            self.peer_worker_indexes.insert(worker_index);
            let (dialer, peer) =
                (self.context.dialer.clone(), self.plan.workers[worker_index as usize]);
            let service = Service::Rank { generation: self.plan.generation, source, destination };
            self.spawn_task(async move {
                let result = match dialer.connect_with_retries(peer, service).await {
                    Ok(stream) => {
                        stream.into_std().map(OwnedFd::from).map_err(|error| error.to_string())
                    }
                    Err(error) => Err(error.to_string()),
                };
                TaskResult::ChannelDialed { source, destination, result }
            });
        } else {
            let description =
                format!("asked for a channel to rank {destination}, which does not exist");
            self.fail_rank(index, RankFailureKind::Errored, description);
        }
    }

    pub(crate) fn finish_dialing(
        &mut self,
        source: Rank,
        destination: Rank,
        result: Result<OwnedFd, String>,
    ) {
        let index = self.find_index(source).expect("a local rank has asked for the channel");
        match result {
            Ok(socket) => self.deliver_channel(index, destination, socket),
            Err(reason) => self.ranks[index].activity.record_broken_channel(format!(
                "the channel to rank {destination} cannot be opened: {reason}"
            )),
        }
    }

    /// Takes a connection of this generation.
    pub(crate) fn accept(&mut self, accepted: Accepted) {
        let Service::Rank { source, destination, .. } = accepted.service else {
            return self.exchange.accept(accepted);
        };
        let worker_index = self.context.config.layout.get_worker_index(source);
        let worker = self.plan.workers.get(worker_index as usize);
        if worker.is_some_and(|worker| worker.incarnation == accepted.peer.incarnation)
            && let Some(index) = self.find_index(destination)
        {
            self.peer_worker_indexes.insert(worker_index);
            self.deliver_channel(index, source, accepted.stream.into());
        }
    }

    fn deliver_channel(&mut self, index: usize, peer: Rank, socket: OwnedFd) {
        let is_local = self.find_index(peer).is_some();
        let (message, rank) =
            (SupervisorMessage::Channel { peer, is_local }, &mut self.ranks[index]);
        if !is_local
            && let Err(error) = enable_keepalive(&socket, self.context.config.failure_timeout)
        {
            return rank.activity.record_broken_channel(format!(
                "the channel to rank {peer} cannot be configured: {error}"
            ));
        }
        match rank.stage {
            Stage::Launching | Stage::RollingBack => rank.pending_channels.push((message, socket)),
            _ => rank.send(&message, Some(socket)),
        }
    }
}
