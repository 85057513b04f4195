//! Gives a restored image its locks back, and never lets it resume as a second exclusive holder.

use std::time::Duration;

use respare_output_client::file_lock::Lock;
use respare_publisher::error::{OutputError, Result};

use super::proxy::Holder;
use super::table::{LockTable, ProcessDescriptor};
use crate::client::Client;
use crate::listener::Call;
use crate::timeline::Clients;
use crate::workspace::Workspace;

/// A restore waits this long for a lock that another process has taken during the recovery.
const RESTORE_TIMEOUT: Duration = Duration::from_secs(10);

impl LockTable {
    pub(super) fn is_restoring_image(&self, client: &Client) -> bool {
        client.unstaged_files.temporary_paths.is_imaged
            && self.unrestored_ranks.contains(&client.rank)
    }

    /// Releases the previous generation's locks once `clients`, which have repeated their
    /// initialization, have taken theirs again.
    pub fn release_retained_locks(&self, clients: &Clients) {
        if !clients.values().any(|client| self.is_restoring_image(client))
            && self.retained_proxies.take().has_transferred
        {
            let mut entries = self.lock_entries();
            let proxies = entries.values_mut().filter_map(|entry| entry.proxy.as_mut());
            proxies.for_each(|proxy| proxy.adopted_locks.clear());
        }
    }

    /// Extends the locks with which an image has restored the process of `call`.
    pub fn extend_restored_locks(
        &mut self,
        workspace: &Workspace,
        client: &Client,
        call: &Call,
    ) -> Result<()> {
        let descriptors = ProcessDescriptor::list_staged(call.process_id);
        for descriptor in descriptors.filter(|descriptor| !descriptor.read_locks().is_empty()) {
            self.extend_restored_lock(workspace, client, call, descriptor)?;
        }
        if client.rank_process_id == Some(call.process_id) {
            self.unrestored_ranks.remove(&client.rank);
        }
        Ok(())
    }

    /// The holder of a shared lock changes nothing, so it neither delays nor stops the job.
    pub(super) fn extend_restored_lock(
        &mut self,
        workspace: &Workspace,
        client: &Client,
        call: &Call,
        descriptor: ProcessDescriptor,
    ) -> Result<()> {
        let result = self.extend_locks(workspace, client, descriptor, false);
        self.start_polling()?;
        let Err(OutputError::Refused { .. }) = result else { return result.map(drop) };
        if !self.has_exclusive_conflict(descriptor) {
            return Ok(());
        } else if call.arrival_time.elapsed() < RESTORE_TIMEOUT {
            return Err(OutputError::Locked);
        }
        let name = workspace.find_lock_target(descriptor)?.map(|it| it.name).unwrap_or_default();
        Err(OutputError::Other(format!(
            "another process has locked \"{name}\" while rank {} was down, and has kept that lock for \
             {RESTORE_TIMEOUT:?}; the job stops, since the rank would resume as a second holder",
            client.rank
        )))
    }

    /// Returns whether another process refuses even a shared lock in place of one of `descriptor`.
    fn has_exclusive_conflict(&self, descriptor: ProcessDescriptor) -> bool {
        let mut entries = self.lock_entries();
        let proxy = descriptor.read_file_id().and_then(|id| entries.get_mut(&id)?.proxy.as_mut());
        proxy.is_some_and(|proxy| {
            descriptor.read_locks().into_iter().any(|lock| {
                proxy.acquire_lock(lock).is_err()
                    && matches!(
                        proxy.acquire_lock(Lock { is_exclusive: false, ..lock }),
                        Err(Holder::OtherProcess | Holder::Unknown)
                    )
            })
        })
    }
}
