//! Ends the job with status 2 when a rank does something that its configurator has forbidden.

use std::process::ExitStatus;
use std::time::Duration;

use respare_types::Rank;
use respare_types::event::Outcome;

/// Returns what the rank has done, if anything, as a text that completes "rank N ...".
pub type RefusalCheck = Box<dyn Fn() -> Option<String> + Send + Sync>;

const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// Returns the result of `exit`. A refusal is reported before that, however soon the rank exits.
pub(crate) async fn wait_for_exit(
    exit: impl Future<Output = ExitStatus>,
    rank: Rank,
    mut check: Option<RefusalCheck>,
    report_refusal: impl Fn(Outcome),
) -> ExitStatus {
    let mut exit = std::pin::pin!(exit);
    while let Some(find_cause) = &check {
        let status = tokio::time::timeout(POLL_INTERVAL, &mut exit).await;
        if let Some(cause) = find_cause() {
            report_refusal(Outcome::Misconfigured(format!("rank {rank} {cause}")));
            check = None;
        }
        if let Ok(status) = status {
            return status;
        }
    }
    exit.await
}
