//! Runs the remote-start commands, and accepts the connections of their tasks.

use std::io;
use std::process::{Command, ExitStatus};

use anyhow::Context;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use respare_net::frame::read_frame;
use respare_net::{Dialer, Endpoint, Secret};
use rustix::process::{Pid, Signal, kill_process_group};
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::process::Child;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use crate::options::JobOptions;
use crate::remote::ConnectionRequest;

/// Once enough hosts have connected, the others get this many failure timeouts after the latest one.
const STRAGGLER_FACTOR: u32 = 8;

/// Dropping it kills the commands, which may never return if their host has died.
pub struct Tasks {
    pub port: u16,
    commands: Vec<Child>,
    connections: mpsc::UnboundedReceiver<(usize, TcpStream)>,
}

impl Tasks {
    pub fn listen(secret: &[u8]) -> anyhow::Result<Self> {
        let listener =
            crate::network::bind_all_interfaces().context("cannot listen for the hosts")?;
        let address = listener.local_addr()?;
        let (sender, connections) = mpsc::unbounded_channel();
        let endpoint = Endpoint::new(listener, Dialer::new(Secret::from_bytes(secret), address));
        tokio::spawn(endpoint.serve(move |accepted| {
            let sender = sender.clone();
            tokio::spawn(async move {
                let mut stream = TcpStream::from_std(accepted.stream)?;
                match read_frame(&mut stream).await? {
                    ConnectionRequest::Assignment(index) => _ = sender.send((index, stream)),
                    ConnectionRequest::Keepalive => _ = stream.read_u8().await,
                }
                io::Result::Ok(())
            });
        }));
        Ok(Self { port: address.port(), commands: Vec::new(), connections })
    }

    /// `command` leads a process group, and starts the task with the next index.
    pub fn spawn_command(&mut self, command: Command) -> anyhow::Result<()> {
        let program = command.get_program().to_owned();
        let child = tokio::process::Command::from(command).spawn();
        self.commands.push(child.with_context(|| format!("cannot run {}", program.display()))?);
        Ok(())
    }

    /// Returns the connection of each task, or why it has none. `is_sufficient` tells whether the job can
    /// start with a number of hosts.
    pub async fn wait_for_connections(
        &mut self,
        options: &JobOptions,
        is_sufficient: impl Fn(u32) -> bool,
    ) -> Vec<Result<TcpStream, String>> {
        let mut results = Vec::from_iter(self.commands.iter().map(|_| None));
        let commands = self.commands.iter_mut().enumerate();
        let mut exits = FuturesUnordered::from_iter(
            commands.map(async |(index, child)| (index, child.wait().await)),
        );
        let (started_at, mut connected_count) = (Instant::now(), 0);
        let mut deadline = started_at + options.get_start_timeout();
        while results.iter().any(Option::is_none) {
            tokio::select! {
                Some((index, stream)) = self.connections.recv() => {
                    results[index] = Some(Ok(stream));
                    connected_count += 1;
                    if is_sufficient(connected_count) {
                        deadline = Instant::now() + STRAGGLER_FACTOR * options.failure_timeout;
                    }
                }
                // A command such as `ssh -f` succeeds before its task has connected.
                Some((index, status)) = exits.next() => {
                    if let Some(status) = status.ok().filter(|it| !ExitStatus::success(it)) {
                        let cause = format!("its remote-start command has ended with {status}");
                        results[index].get_or_insert(Err(cause));
                    }
                }
                () = sleep_until(deadline) => break,
            }
        }
        self.connections.close();
        let cause = format!("it has not connected within {} s", started_at.elapsed().as_secs());
        results.into_iter().map(|result| result.unwrap_or_else(|| Err(cause.clone()))).collect()
    }
}

impl Drop for Tasks {
    fn drop(&mut self) {
        // A child that has been reaped has no id.
        for pid in self.commands.iter().filter_map(|child| Pid::from_raw(child.id()? as i32)) {
            let _ = kill_process_group(pid, Signal::KILL);
        }
    }
}
