//! `respare checkpoint`: saves an epoch now, and waits for its publication.

use std::collections::BTreeSet;
use std::process::ExitCode;

use anyhow::Context;
use respare_agent::admin::AdminRequest;
use respare_protocol::state::SavedEpoch;
use respare_types::Epoch;

use super::{JobLocation, JobView, REQUEST_POLL_INTERVAL};

#[derive(clap::Args)]
pub struct CheckpointArguments {
    #[command(flatten)]
    location: JobLocation,
}

fn wait_for_next_view(location: &JobLocation, view: &JobView) -> anyhow::Result<JobView> {
    std::thread::sleep(REQUEST_POLL_INTERVAL);
    let next_view = location.follow_job(view, AdminRequest::Status)?;
    next_view.context("the job has ended before this checkpoint was published")
}

/// Returns an epoch that has opened after the call.
fn save_epoch(location: &JobLocation, view: &mut JobView) -> anyhow::Result<SavedEpoch> {
    // A worker keeps the request until it is saved, so only the loss of that worker needs another.
    let (mut requester, mut last_earlier_epoch) = (None, view.state.counters.last_epoch);
    loop {
        if let Some(saved) =
            view.state.saved.filter(|it| requester.is_some() && it.epoch > last_earlier_epoch)
        {
            return Ok(saved);
        }
        if let Some(worker) = view.state.get_workers().next().filter(|&it| Some(it) != requester)
            && let Some(state) =
                view.ask_member(worker, AdminRequest::Checkpoint)?.and_then(|it| it.state)
        {
            requester = Some(worker);
            last_earlier_epoch = last_earlier_epoch.max(state.counters.last_epoch);
        }
        *view = wait_for_next_view(location, view)?;
    }
}

fn wait_for_publication(
    location: &JobLocation,
    view: &mut JobView,
    epoch: Epoch,
) -> anyhow::Result<()> {
    let mut finished_workers = BTreeSet::new();
    loop {
        let mut finished_count = 0;
        for worker in view.state.get_workers() {
            let has_published = finished_workers.contains(&worker)
                || view
                    .ask_member(worker, AdminRequest::Status)?
                    .is_some_and(|it| it.published >= Some(epoch));
            if !has_published {
                break;
            }
            finished_workers.insert(worker);
            finished_count += 1;
        }
        if finished_count == view.state.config.layout.get_worker_count() {
            return Ok(());
        }
        *view = wait_for_next_view(location, view)?;
    }
}

pub fn request_checkpoint(
    CheckpointArguments { location }: &CheckpointArguments,
) -> anyhow::Result<ExitCode> {
    let mut view = location.send_request(AdminRequest::Status)?;
    let SavedEpoch { epoch, step, .. } = save_epoch(location, &mut view)?;
    wait_for_publication(location, &mut view, epoch)?;
    crate::console::print_result(&format!("Epoch {epoch}, at step {step}, is saved and published."))
}
