//! Asks the program to stop when a PBS job has lost its first host. PBS discards such a job after
//! `node_fail_requeue`, which is 310 s by default.

use std::net::SocketAddr;
use std::time::Duration;

use futures::future::select_ok;
use rand::seq::IteratorRandom;
use respare_agent::admin::{AdminRequest, send_request};
use respare_net::frame::write_frame;
use respare_net::{Dialer, Secret, Service};
use respare_protocol::JobState;
use respare_slurm::lifetime::create_stop_request;
use rustix::net::sockopt;
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;

use super::ConnectionRequest;

/// The failure timeouts before the first keepalive, and the number of keepalives.
const KEEPALIVE_COUNT: u32 = 3;
/// The connections to the launcher that must fail in a row. At the end of an outage, routes return one by one.
const MIN_FAILURE_COUNT: u32 = 3;
/// The members that are asked at once, since some can be lost too.
const WITNESS_COUNT: usize = 4;

pub struct FirstHostWatcher {
    pub launcher: SocketAddr,
    pub launcher_host_name: String,
    pub secret: Secret,
    /// This agent's.
    pub address: SocketAddr,
    pub stop_signal: Option<i32>,
    pub failure_timeout: Duration,
}

impl FirstHostWatcher {
    /// Runs until the job has the request.
    pub fn watch_launcher(&self) -> anyhow::Result<()> {
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            let mut failure_count = 0;
            loop {
                failure_count = match self.connect_to_launcher().await {
                    Ok(mut stream) => {
                        let _ = stream.read_u8().await;
                        0
                    }
                    Err(_) => failure_count + 1,
                };
                match self.find_loss_witness().await {
                    None => failure_count = 0,
                    Some((address, state)) => {
                        let request = create_stop_request(
                            self.stop_signal,
                            state.retired_launches.len(),
                            false,
                        );
                        if request.is_logged(&state) {
                            return Ok(());
                        }
                        if failure_count >= MIN_FAILURE_COUNT {
                            self.fetch_state(address, request).await;
                        }
                    }
                }
                tokio::time::sleep(self.failure_timeout).await;
            }
        })
    }

    /// Returns another member with its state, if that shows this agent in the launch that has the job, and
    /// no member on the first host. Without such an answer, it can be this host that is cut off.
    async fn find_loss_witness(&self) -> Option<(SocketAddr, JobState)> {
        let shows_loss = |state: &JobState| {
            let members = || state.members.values();
            members().any(|it| it.peer.address == self.address && it.launch == state.launch)
                && members().all(|member| member.host_name != self.launcher_host_name)
        };
        let own_state =
            self.fetch_state(self.address, AdminRequest::Status).await.filter(shows_loss)?;
        self.find_witness(&own_state).await.filter(|(_, state)| shows_loss(state))
    }

    async fn connect_to_launcher(&self) -> anyhow::Result<TcpStream> {
        let dialer = Dialer::new(self.secret.clone(), self.address);
        let (mut stream, _) = dialer.connect_address(self.launcher, Service::Admin).await?;
        write_frame(&mut stream, &ConnectionRequest::Keepalive).await?;
        let interval = self.failure_timeout.clamp(Duration::from_secs(1), Duration::from_secs(10));
        sockopt::set_socket_keepalive(&stream, true)?;
        sockopt::set_tcp_keepidle(&stream, KEEPALIVE_COUNT * interval)?;
        sockopt::set_tcp_keepintvl(&stream, interval)?;
        sockopt::set_tcp_keepcnt(&stream, KEEPALIVE_COUNT)?;
        Ok(stream)
    }

    async fn fetch_state(&self, address: SocketAddr, request: AdminRequest) -> Option<JobState> {
        let response = send_request(&self.secret, address, request);
        tokio::time::timeout(self.failure_timeout, response).await.ok()?.ok()?.state
    }

    /// Returns the address and the state of another member that answers.
    async fn find_witness(&self, own_state: &JobState) -> Option<(SocketAddr, JobState)> {
        let addresses = own_state.members.values().map(|member| member.peer.address);
        let addresses = addresses.filter(|&address| address != self.address);
        let addresses = addresses.choose_multiple(&mut rand::rng(), WITNESS_COUNT);
        let requests = addresses.iter().map(|&address| {
            Box::pin(async move {
                let state = self.fetch_state(address, AdminRequest::Status).await;
                state.map(|state| (address, state)).ok_or(())
            })
        });
        (!addresses.is_empty()).then(|| select_ok(requests))?.await.ok().map(|(witness, _)| witness)
    }
}
