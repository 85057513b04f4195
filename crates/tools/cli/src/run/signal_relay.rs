//! Decides what a signal to `respare run` does, and passes it on to the job.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use respare_agent::admin::AdminRequest;
use respare_agent::signals::{
    USER_SIGNALS, create_job_signal, list_termination_signals, watch_signals,
};
use respare_net::Secret;
use respare_slurm::lifetime;
use respare_types::signal::SIGTERM;
use tokio::sync::{mpsc, watch};

use crate::signals::relay_request;

/// In failure timeouts: the time in which the log must accept SIGTERM.
const TERMINATION_TIMEOUT_FACTOR: u32 = 3;

/// How to reach a job that has started.
#[derive(Clone)]
pub struct JobContact {
    pub secret: Secret,
    pub addresses: Vec<SocketAddr>,
}

pub struct SignalRelay {
    signals: mpsc::UnboundedReceiver<i32>,
    /// Repeats a SIGTERM that the job has not accepted.
    sender: mpsc::UnboundedSender<i32>,
    contact: watch::Sender<Option<JobContact>>,
    termination_timeout: Duration,
    is_terminating: bool,
}

impl SignalRelay {
    pub fn start(failure_timeout: Duration) -> io::Result<Self> {
        let (sender, signals) = mpsc::unbounded_channel();
        let signal_sender = sender.clone();
        watch_signals(list_termination_signals().chain(USER_SIGNALS), move |number| {
            _ = signal_sender.send(number)
        })?;
        Ok(Self {
            signals,
            sender,
            contact: watch::Sender::new(None),
            termination_timeout: TERMINATION_TIMEOUT_FACTOR * failure_timeout,
            is_terminating: false,
        })
    }

    pub fn set_contact(&self, contact: JobContact) {
        self.contact.send_replace(Some(contact));
    }

    /// Returns the task that waits for the job to start, and then until its log has `request`.
    fn create_relay(&self, request: AdminRequest) -> impl Future<Output = Option<()>> + use<> {
        let mut contact = self.contact.subscribe();
        async move {
            let secret = contact.wait_for(Option::is_some).await.ok()?.clone()?.secret;
            let list_addresses =
                move || contact.borrow().iter().flat_map(|job| job.addresses.clone()).collect();
            relay_request(secret, list_addresses, request).await;
            Some(())
        }
    }

    /// Stops the program `margin` before the time limit of the Slurm job, with `signal` if given.
    pub fn watch_time_limit(
        &self,
        slurm_job_id: u32,
        margin: Option<Duration>,
        signal: Option<i32>,
    ) {
        let relay = self.create_relay(lifetime::create_stop_request(signal));
        let runtime = tokio::runtime::Handle::current();
        std::thread::spawn(move || {
            lifetime::wait_for_margin(slurm_job_id, margin);
            runtime.spawn(relay);
        });
    }

    /// Forwards signals until one must end the job without the ranks' help, and returns that one.
    /// It can be cancelled.
    pub async fn wait_for_interruption(&mut self) -> i32 {
        loop {
            let number = self.signals.recv().await.expect("`self` holds a sender");
            let has_started = self.contact.borrow().is_some();
            let is_first_termination =
                number == SIGTERM && !std::mem::replace(&mut self.is_terminating, true);
            if !(USER_SIGNALS.contains(&number) || is_first_termination && has_started) {
                return number;
            }
            // Elsewhere the ranks are in other process groups, and no sender knows them.
            let signal = create_job_signal(
                number,
                respare_slurm::read_job_id().is_some(),
                std::time::Duration::ZERO,
            );
            let relay = self.create_relay(AdminRequest::Signal(signal));
            let (sender, timeout) = (self.sender.clone(), self.termination_timeout);
            tokio::spawn(async move {
                if number != SIGTERM {
                    relay.await;
                } else if tokio::time::timeout(timeout, relay).await.is_err() {
                    let _ = sender.send(number);
                }
            });
        }
    }
}
