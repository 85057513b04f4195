//! Decides what a signal to `respare run` does, and passes it on to the job.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use respare_agent::signals::{
    USER_SIGNALS, create_job_signal, list_termination_signals, watch_signals,
};
use respare_net::Secret;
use respare_types::signal::SIGTERM;
use tokio::sync::{mpsc, watch};

use crate::signals::relay_signal;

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
            let (signal, mut contact) = (create_job_signal(number), self.contact.subscribe());
            let relay = async move {
                let secret = contact.wait_for(Option::is_some).await.ok()?.clone()?.secret;
                let list_addresses =
                    move || contact.borrow().iter().flat_map(|job| job.addresses.clone()).collect();
                relay_signal(secret, list_addresses, signal).await;
                Some(())
            };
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
