//! Decides what a signal to `respare run` does, and passes it on to the job.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use respare_agent::admin::AdminRequest;
use respare_agent::signal_clock::follow_job_time;
use respare_agent::signals::{
    USER_SIGNALS, create_job_signal, list_termination_signals, watch_signals,
};
use respare_net::{Dialer, Secret};
use respare_protocol::JobConfig;
use respare_slurm::lifetime;
use respare_types::LaunchId;
use respare_types::signal::{BROADCAST_WINDOW, JobSignal, SIGTERM};
use tokio::sync::{Notify, mpsc, watch};
use tokio::task::JoinSet;

use super::batch_script::{find_batch_script, wait_for_exit};
use super::scheduler::BatchJob;
use super::signal_step::{SignalStep, Variables};
use crate::signals::relay_request;

/// How to reach a job that has started.
#[derive(Clone)]
pub struct JobContact {
    pub secret: Secret,
    pub addresses: Vec<SocketAddr>,
    /// The number of earlier launches that have had the job.
    pub launch_index: usize,
}

/// How to cancel a launch that waits to take a job over.
pub struct WaitingLaunch {
    pub launch: LaunchId,
    pub secret: Secret,
    /// Of agents of the job.
    pub addresses: watch::Sender<Vec<SocketAddr>>,
}

pub struct SignalRelay {
    /// Present with `--take-over`.
    pub waiting_launch: Option<WaitingLaunch>,
    /// The first signal that has asked the job to cancel `waiting_launch`.
    pub cancellation_signal: Option<i32>,
    /// Whether the job runs only on nodes that have joined by themselves, and outlives this command.
    pub is_detached: bool,
    /// Notified if the job's log omits a SIGTERM to this command, because it has that of a stop request.
    pub merged_termination: Arc<Notify>,
    signals: mpsc::UnboundedReceiver<i32>,
    /// The signals that Slurm would send to the tasks of `srun`. They never count as a second SIGTERM.
    slurm_signals: mpsc::UnboundedReceiver<JobSignal>,
    slurm_signal_sender: mpsc::UnboundedSender<JobSignal>,
    signal_step: Option<SignalStep>,
    /// The relays of terminating signals. Each returns its signal unless the ranks get it.
    termination: JoinSet<Option<i32>>,
    contact: watch::Sender<Option<JobContact>>,
    clock_reference: watch::Sender<Option<SocketAddr>>,
    /// The time in which the log must accept SIGTERM.
    termination_timeout: Duration,
    terminated_at: Option<Instant>,
}

impl SignalRelay {
    pub fn start(failure_timeout: Duration) -> io::Result<Self> {
        let (sender, signals) = mpsc::unbounded_channel();
        watch_signals(list_termination_signals().chain(USER_SIGNALS), move |number| {
            _ = sender.send(number)
        })?;
        let (slurm_signal_sender, slurm_signals) = mpsc::unbounded_channel();
        if let Some(script) = find_batch_script() {
            let sender = slurm_signal_sender.clone();
            std::thread::spawn(move || {
                wait_for_exit(&script);
                sender.send(create_job_signal(SIGTERM, true, Duration::ZERO))
            });
        }
        Ok(Self {
            waiting_launch: None,
            cancellation_signal: None,
            is_detached: false,
            merged_termination: Arc::default(),
            signals,
            slurm_signals,
            slurm_signal_sender,
            signal_step: None,
            termination: JoinSet::new(),
            contact: watch::Sender::new(None),
            clock_reference: watch::Sender::new(None),
            termination_timeout: JobConfig::TERMINATION_FACTOR * failure_timeout,
            terminated_at: None,
        })
    }

    /// Forwards the signals that Slurm sends to the steps of this job. See [`SignalStep::start`] for
    /// the result.
    pub fn watch_step_signals(
        &mut self,
    ) -> io::Result<impl Future<Output = Option<Variables>> + use<>> {
        let sender = self.slurm_signal_sender.clone();
        let (step, variables) = SignalStep::start(move |signal| _ = sender.send(signal))?;
        self.signal_step = Some(step);
        Ok(variables)
    }

    pub fn set_contact(&self, contact: JobContact) {
        if self.contact.borrow().is_none() {
            let dialer = Dialer::new(contact.secret.clone(), (Ipv4Addr::UNSPECIFIED, 0).into());
            tokio::spawn(follow_job_time(dialer, self.clock_reference.subscribe()));
        }
        self.clock_reference.send_replace(contact.addresses.first().copied());
        self.contact.send_replace(Some(contact));
    }

    /// Returns the task that waits for the job to start, and then until its log has the result of `create_request`.
    fn create_relay<F: FnOnce(&JobContact) -> AdminRequest>(
        &self,
        create_request: F,
    ) -> impl Future<Output = Option<()>> + use<F> {
        let mut contact = self.contact.subscribe();
        let merged_termination = self.merged_termination.clone();
        async move {
            let job = contact.wait_for(Option::is_some).await.ok()?.clone()?;
            let request = create_request(&job);
            let list_addresses =
                move || contact.borrow().iter().flat_map(|job| job.addresses.clone()).collect();
            let state = relay_request(job.secret, list_addresses, request).await;
            let is_urgent = |signal: JobSignal| signal.number == SIGTERM && !signal.requests_stop;
            if matches!(request, AdminRequest::Signal(signal) if is_urgent(signal))
                && !state.signals.iter().any(|&(signal, _)| is_urgent(signal))
            {
                merged_termination.notify_one();
            }
            Some(())
        }
    }

    /// Stops the program `margin` before the time limit of `batch_job`, with `signal` if given.
    pub fn watch_time_limit(
        &self,
        batch_job: BatchJob,
        margin: Option<Duration>,
        signal: Option<i32>,
    ) {
        let relay = self.create_relay(move |job| {
            lifetime::create_stop_request(signal, job.launch_index, false)
        });
        let runtime = tokio::runtime::Handle::current();
        std::thread::spawn(move || {
            lifetime::wait_for_margin(|| batch_job.query_remaining_time(), margin);
            runtime.spawn(relay);
        });
    }

    /// Forwards signals until one must end the job without the ranks' help, and returns that one.
    /// It can be cancelled.
    pub async fn wait_for_interruption(&mut self) -> i32 {
        loop {
            let signal = tokio::select! {
                Some(number) = self.signals.recv() => {
                    match (number, self.terminated_at) {
                        (SIGTERM, None) => self.terminated_at = Some(Instant::now()),
                        // `timeout` signals its child and then its process group, and Slurm repeats itself.
                        (SIGTERM, Some(time)) if time.elapsed() < BROADCAST_WINDOW => continue,
                        _ if USER_SIGNALS.contains(&number) => {}
                        _ if self.cancellation_signal.is_none() && self.is_launch_waiting() => {}
                        _ => return number,
                    }
                    // Elsewhere the ranks are in other process groups, and no sender knows them.
                    create_job_signal(number, BatchJob::from_environment().is_some(), Duration::ZERO)
                }
                Some(signal) = self.slurm_signals.recv() => signal,
                Some(result) = self.termination.join_next() => match result {
                    Ok(Some(number)) => return number,
                    _ => continue,
                },
            };
            let number = signal.number;
            let relay = self.create_relay(move |_| AdminRequest::Signal(signal));
            let is_terminating = list_termination_signals().any(|other| other == number);
            if is_terminating && self.is_launch_waiting() {
                self.cancel_launch(number, relay);
            } else if number != SIGTERM {
                tokio::spawn(relay);
            } else if self.is_detached || self.contact.borrow().is_none() {
                return SIGTERM;
            } else {
                let relay = tokio::time::timeout(self.termination_timeout, relay);
                self.termination.spawn(async { relay.await.is_err().then_some(SIGTERM) });
            }
        }
    }

    fn is_launch_waiting(&self) -> bool {
        self.waiting_launch.is_some() && self.contact.borrow().is_none()
    }

    /// Lets the job's log order the signal `number` and the switch. Before the switch, the signal cancels the
    /// launch. Afterwards it is the job's, and `relay` forwards SIGTERM.
    fn cancel_launch(
        &mut self,
        number: i32,
        relay: impl Future<Output = Option<()>> + Send + 'static,
    ) {
        let Some(WaitingLaunch { launch, secret, addresses }) = &self.waiting_launch else {
            return;
        };
        let (launch, addresses) = (*launch, addresses.subscribe());
        let request = AdminRequest::CancelLaunch(launch);
        let decision = relay_request(secret.clone(), move || addresses.borrow().clone(), request);
        let (mut contact, timeout) = (self.contact.subscribe(), self.termination_timeout);
        self.cancellation_signal.get_or_insert(number);
        let forwarding = async move {
            (decision.await.launch == launch).then_some(())?;
            contact.wait_for(Option::is_some).await.ok()?;
            (number == SIGTERM).then_some(relay)?.await
        };
        self.termination.spawn(async move {
            let is_forwarded =
                matches!(tokio::time::timeout(timeout, forwarding).await, Ok(Some(())));
            (!is_forwarded).then_some(number)
        });
    }
}
