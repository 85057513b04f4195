//! The names of signals, their relay to a job, and the signal dispositions of helper processes.

use std::collections::HashSet;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, ensure};
use respare_agent::admin::{AdminRequest, send_request};
use respare_net::Secret;
use respare_protocol::JobState;
use signal_hook::low_level::signal_name;
use tokio::task::JoinSet;

const STANDARD_SIGNALS: std::ops::Range<i32> = 1..32;
/// These would stop the ranks, or look like their crash.
const UNUSABLE_SIGNALS: [i32; 5] =
    [libc::SIGKILL, libc::SIGSTOP, libc::SIGTSTP, libc::SIGTTIN, libc::SIGTTOU];
const RELAY_INTERVAL: Duration = Duration::from_millis(20);
const REQUEST_TIMEOUT: Duration = Duration::from_millis(500);

/// Parses `USR1`, `SIGUSR1`, `usr1` or `10`.
pub fn parse_signal(text: &str) -> anyhow::Result<i32> {
    let text = text.trim().to_uppercase();
    let name = format!("SIG{}", text.trim_start_matches("SIG"));
    let is_named = |&number: &i32| signal_name(number) == Some(&name) || number.to_string() == text;
    let number = STANDARD_SIGNALS.into_iter().find(is_named);
    let number = number.context("expected a name such as USR1 or TERM, or a number below 32")?;
    ensure!(
        !UNUSABLE_SIGNALS.contains(&number),
        "{} kills or suspends a rank, which counts as its failure; choose another signal",
        format_signal(number)
    );
    Ok(number)
}

pub fn format_signal(number: i32) -> String {
    signal_name(number).map_or_else(|| format!("signal {number}"), str::to_owned)
}

/// Asks the agents on the addresses that `list_addresses` gives until the job's log has `request`,
/// and returns the state that shows it.
/// Each has its own request in flight, so a silent agent delays no other.
pub async fn relay_request(
    secret: Secret,
    list_addresses: impl Fn() -> Vec<SocketAddr>,
    request: AdminRequest,
) -> JobState {
    let mut pending_addresses = HashSet::new();
    let mut attempts = JoinSet::new();
    loop {
        for address in list_addresses().into_iter().filter(|&it| pending_addresses.insert(it)) {
            let secret = secret.clone();
            attempts.spawn(async move {
                let response = send_request(&secret, address, request);
                let response = tokio::time::timeout(REQUEST_TIMEOUT, response).await;
                let state = response.ok().and_then(Result::ok).and_then(|response| response.state);
                (address, state.filter(|state| request.is_logged(state)))
            });
        }
        tokio::time::sleep(RELAY_INTERVAL).await;
        while let Some(Ok((address, state))) = attempts.try_join_next() {
            if let Some(state) = state {
                return state;
            }
            pending_addresses.remove(&address);
        }
    }
}

/// These signals are meant for the ranks, but Slurm can send them to every process of a step.
pub fn ignore_forwarded_signals() {
    respare_supervisor::FORWARDED_SIGNALS.into_iter().for_each(ignore_signal);
}

pub fn ignore_signal(number: i32) {
    // SAFETY: `SIG_IGN` installs no handler, and the call is async-signal-safe.
    unsafe { libc::signal(number, libc::SIG_IGN) };
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_signals_as_people_type_them() {
        for text in ["USR1", "SIGUSR1", " usr1", "sigusr1", &libc::SIGUSR1.to_string()] {
            assert_eq!(parse_signal(text).unwrap(), libc::SIGUSR1, "{text}");
        }
        for text in ["", "0", "64", "USR3", "KILL", "9", "STOP"] {
            assert!(parse_signal(text).is_err(), "{text}");
        }
    }
}
