//! Decides what a signal to `respare run` does, and passes it on to the job.

use std::io;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use respare_agent::admin::AdminRequest;
use respare_agent::signals::{
    USER_SIGNALS, create_job_signal, list_termination_signals, watch_signals,
};
use respare_net::Secret;
use respare_slurm::lifetime;
use respare_types::signal::{BROADCAST_WINDOW, SIGTERM};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;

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
    /// The relay of the first SIGTERM. It returns whether the job has accepted that in time.
    termination: JoinSet<bool>,
    contact: watch::Sender<Option<JobContact>>,
    termination_timeout: Duration,
    terminated_at: Option<Instant>,
}

impl SignalRelay {
    pub fn start(failure_timeout: Duration) -> io::Result<Self> {
        let (sender, signals) = mpsc::unbounded_channel();
        watch_signals(list_termination_signals().chain(USER_SIGNALS), move |number| {
            _ = sender.send(number)
        })?;
        Ok(Self {
            signals,
            termination: JoinSet::new(),
            contact: watch::Sender::new(None),
            termination_timeout: TERMINATION_TIMEOUT_FACTOR * failure_timeout,
            terminated_at: None,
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
        let relay = self.create_relay(lifetime::create_stop_request(signal, false));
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
            let number = tokio::select! {
                number = self.signals.recv() => number.expect("the signal tasks hold a sender"),
                Some(Ok(false)) = self.termination.join_next() => return SIGTERM,
            };
            let has_started = self.contact.borrow().is_some();
            match (number, self.terminated_at) {
                (SIGTERM, None) if has_started => self.terminated_at = Some(Instant::now()),
                // `timeout` signals its child and then its process group, and Slurm repeats itself.
                (SIGTERM, Some(time)) if time.elapsed() < BROADCAST_WINDOW => continue,
                _ if USER_SIGNALS.contains(&number) => {}
                _ => return number,
            }
            // Elsewhere the ranks are in other process groups, and no sender knows them.
            let signal = create_job_signal(
                number,
                respare_slurm::read_job_id().is_some(),
                std::time::Duration::ZERO,
            );
            let relay = self.create_relay(AdminRequest::Signal(signal));
            if number == SIGTERM {
                let relay = tokio::time::timeout(self.termination_timeout, relay);
                self.termination.spawn(async { relay.await.is_ok() });
            } else {
                tokio::spawn(relay);
            }
        }
    }
}
