//! Extends a lock on a working copy or a listing to the published inode, which other processes lock.
//!
//! The process locks its own descriptor first, so the kernel decides among the job's users of a working
//! copy, and knows when the lock ends. The agent then holds the same lock on these files:
//!
//! ```text
//! generation-G/locks/KEY      KEY is a published file's inode number, or the key of a directory's name
//! locks/KEY
//! the published file or directory
//! ```

mod deferred;
mod proxy;
mod recovery;
mod retained;
mod table;
mod waits;

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use respare_output_client::file_lock::Lock;
use respare_output_client::open_files::parse_path;
use respare_output_client::protocol::{LockCall, Reply};
use respare_publisher::directory::{LOCKS_DIRECTORY, find_metadata};
use respare_publisher::error::{IoContext, IoTolerance, OutputError, Result, refuse};
use respare_publisher::name::OutputName;
use respare_publisher::nfs;
use respare_publisher::publisher::has_pending_plans;

use self::proxy::{Holder, Proxy};
use self::retained::RetainedProxies;
pub use self::table::LockTable;
use self::table::{ProcessDescriptor, TableEntry, has_exited};
use crate::client::Client;
use crate::listener::Call;
use crate::workspace::{Entry, Layer, Workspace};

/// Within this time, another agent notices that its process has closed a locked file.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(2);

/// What a descriptor of a working copy or a listing stands for.
struct LockTarget {
    name: OutputName,
    key: String,
    is_directory: bool,
    published: Option<Entry>,
}

impl Workspace {
    /// Returns the published entry `name`, unless the program has since given that name to another.
    fn find_published_twin(&self, name: &OutputName) -> Result<Option<Entry>> {
        if self.is_mpi_scratch_file(name) {
            return Ok(None);
        }
        // A publisher writes an identity before its file.
        if self.has_new_identity(name)?
            && (self.directory.read_published_identity(name)? != Some(self.assign_identity(name)?)
                || has_pending_plans(&self.directory)?)
        {
            return Ok(None);
        }
        Ok(self.find_lower(name)?.filter(|entry| entry.layer == Layer::Published))
    }

    fn find_lock_target(&self, descriptor: ProcessDescriptor) -> Result<Option<LockTarget>> {
        let link = descriptor.get_link();
        let is_current = |path: &Path| path.iter().any(|part| Some(part) == self.root.file_name());
        let path = fs::read_link(&link).ok().filter(|path| is_current(path));
        let Some((path, (.., inode))) = path.zip(descriptor.read_file_id()) else {
            return Ok(None);
        };
        let is_directory = link.join(".").exists();
        let name = match is_directory {
            true => self.find_kernel_path_name(&path),
            false => parse_path(path.as_os_str().as_bytes(), None, false)
                .and_then(|file| OutputName::from_path(&file.name)),
        };
        let Some(name) = name else { return Ok(None) };
        let published = self.find_published_twin(&name)?.filter(|Entry { metadata, .. }| {
            if is_directory {
                metadata.is_dir()
            } else {
                metadata.is_file() && metadata.ino() != inode
            }
        });
        let key = match &published {
            _ if is_directory => name.compute_key(),
            Some(entry) => entry.metadata.ino().to_string(),
            None => return Ok(None),
        };
        Ok(Some(LockTarget { name, key, is_directory, published }))
    }

    fn open_proxy(&self, key: &str, published: Option<&Entry>) -> Result<Proxy> {
        let mut files = Vec::new();
        for parent in [&self.root, &self.directory.staging] {
            let path = parent.join(LOCKS_DIRECTORY).join(key);
            self.directory.create_staging_parents(&path)?;
            let open = || File::options().read(true).append(true).create(true).open(&path);
            files.push(nfs::use_current_entry(&path, open).context("open", &path)?);
        }
        let mut published_inode = None;
        if let Some(Entry { path, metadata, .. }) = published {
            // An exclusive record lock needs a writer, and on NFS so does an exclusive `flock`.
            let result =
                File::options().read(true).write(true).open(path).or_else(|_| File::open(path));
            let result = result.tolerate(ErrorKind::NotFound).tolerate(ErrorKind::PermissionDenied);
            // A publisher may have just replaced it.
            let is_same = |file: &File| file.metadata().is_ok_and(|it| it.ino() == metadata.ino());
            if let Some(file) = result.context("open", path)?.flatten().filter(is_same) {
                published_inode = Some(metadata.ino());
                files.push(file);
            }
        }
        Ok(Proxy::new(files.into_iter(), published_inode))
    }

    fn get_request_path(&self, key: &str) -> PathBuf {
        self.root.join(LOCKS_DIRECTORY).join(key).with_extension("request")
    }

    /// Ends another agent's deferred release of `key`, and fails with [`OutputError::Locked`].
    fn request_release<T>(&self, key: &str) -> Result<T> {
        self.create_marker(&self.get_request_path(key), key).and(Err(OutputError::Locked))
    }

    /// Gives `entry` a proxy of the inode that is published now.
    fn update_proxy(
        &self,
        entry: &mut TableEntry,
        retained_proxies: &mut RetainedProxies,
    ) -> Result<Option<LockTarget>> {
        let target = entry.descriptors.first().map(|&descriptor| self.find_lock_target(descriptor));
        let Some(target) = target.transpose()?.flatten() else { return Ok(None) };
        entry.release.copy_path =
            (!target.is_directory).then(|| self.get_staged_path(&target.name));
        entry.release.request_path = self.get_request_path(&target.key);
        entry.release.marker_path =
            (!target.is_directory).then(|| self.directory.get_deferred_lock_path(&target.name));
        entry
            .release
            .marker_path
            .iter()
            .try_for_each(|it| self.directory.create_staging_parents(it))?;
        let inode = target.published.as_ref().map(|entry| entry.metadata.ino());
        if entry.proxy.as_ref().is_none_or(|proxy| proxy.published_inode != inode) {
            let proxy = self.open_proxy(&target.key, target.published.as_ref())?;
            retained_proxies.transfer_locks(entry.proxy.insert(proxy));
        }
        Ok(Some(target))
    }
}

impl LockTable {
    /// Answers `lock_call`, for the descriptor `number` of a process of `client`. Also returns the name of a
    /// working copy that is now locked, whose original the previous holder may have changed.
    pub fn serve_call(
        &mut self,
        workspace: &Workspace,
        client: &Client,
        call: &Call,
        number: u32,
        lock_call: &LockCall,
    ) -> Result<(Reply, Option<OutputName>)> {
        let descriptor = ProcessDescriptor { process_id: call.process_id, number: number as i32 };
        let may_wait = call.arrival_time.elapsed() < RELEASE_TIMEOUT;
        self.lock_waits().set_generation_path(&workspace.root);
        let result = match *lock_call {
            LockCall::Extend { .. } if self.is_restoring_image(client) => {
                self.extend_restored_lock(workspace, client, call, descriptor)?;
                Ok((Reply::Done, None))
            }
            LockCall::Extend { is_blocking } => {
                let result = self.extend_locks(workspace, client, descriptor, may_wait);
                if is_blocking && let Some(file_id) = descriptor.read_file_id() {
                    self.lock_entries()
                        .entry(file_id)
                        .and_modify(|it| it.release.is_blocking = true);
                }
                self.start_polling()?;
                result.map(|name| (Reply::Done, name))
            }
            LockCall::Transfer(source) => {
                let source = ProcessDescriptor { number: source as i32, ..descriptor };
                self.transfer_entry(source, descriptor);
                let result = self.extend_locks(workspace, client, descriptor, false);
                self.start_polling()?;
                result.map(|name| (Reply::Done, name))
            }
            LockCall::Test(lock) => Ok((self.test_lock(workspace, descriptor, lock)?, None)),
            LockCall::ResolveConflict(lock) => {
                Ok((resolve_conflict(workspace, descriptor, lock, may_wait)?, None))
            }
        };
        let has_conflict =
            matches!(result, Ok((Reply::Unchanged, _)) | Err(OutputError::Refused { .. }));
        if has_conflict && client.rank_process_id.as_ref().is_some_and(has_exited) {
            self.lock_waits().record_conflict(descriptor);
            self.start_polling()?;
        }
        result
    }

    /// Gives `target` the proxy of the exclusive lock of `source`, unless the process has only inherited that.
    fn transfer_entry(&self, source: ProcessDescriptor, target: ProcessDescriptor) {
        let mut entries = self.lock_entries();
        let is_own = |entry: &TableEntry| {
            entry.descriptors.iter().any(|it| it.process_id == source.process_id)
        };
        if source.read_locks().iter().any(|lock| lock.is_exclusive)
            && let Some((source_id, target_id)) = source.read_file_id().zip(target.read_file_id())
            && entries.get(&source_id).is_some_and(is_own)
            && let Some(mut entry) = entries.remove(&source_id)
        {
            entry.descriptors = [target].into();
            entries.insert(target_id, entry);
        }
    }

    fn extend_locks(
        &self,
        workspace: &Workspace,
        client: &Client,
        descriptor: ProcessDescriptor,
        may_wait: bool,
    ) -> Result<Option<OutputName>> {
        let Some(file_id) = descriptor.read_file_id() else { return Ok(None) };
        let mut entries = self.lock_entries();
        let entry = entries.entry(file_id).or_default();
        entry.descriptors.insert(descriptor);
        entry.process_ids.extend(client.iterate_process_ids().chain([descriptor.process_id]));
        entry.rank_process_ids.extend(client.rank_process_id.filter(|id| !has_exited(id)));
        entry.update_locks(file_id);
        let locks = descriptor.read_locks();
        if locks.is_empty() {
            return Ok(None);
        }
        let target = workspace.update_proxy(entry, &mut self.retained_proxies.borrow_mut())?;
        let Some((target, proxy)) = target.zip(entry.proxy.as_mut()) else {
            return Ok(None);
        };
        for lock in locks {
            match proxy.acquire_lock(lock) {
                Err(Holder::CurrentAgent) if may_wait => {
                    return workspace.request_release(&target.key);
                }
                // Each node has its own listing, so the kernel has not compared these locks.
                Err(Holder::CurrentAgent) if target.is_directory => {
                    return Err(refuse(libc::EAGAIN));
                }
                Err(Holder::OtherProcess) => return Err(refuse(libc::EAGAIN)),
                Err(Holder::Unknown) if may_wait => return Err(OutputError::Locked),
                Err(Holder::Unknown) => return Err(refuse(libc::ENOLCK)),
                // Another agent's lock excludes the other processes, until a poll takes it over.
                _ => {}
            }
        }
        Ok((!target.is_directory).then_some(target.name))
    }

    /// Extends the locks to the files that an epoch has published.
    pub fn follow_publication(&self, workspace: &Workspace) -> Result<()> {
        for (&file_id, entry) in self.lock_entries().iter_mut() {
            workspace.update_proxy(entry, &mut self.retained_proxies.borrow_mut())?;
            entry.update_locks(file_id);
        }
        Ok(())
    }

    /// Answers [`LockCall::Test`].
    fn test_lock(
        &self,
        workspace: &Workspace,
        descriptor: ProcessDescriptor,
        lock: Lock,
    ) -> Result<Reply> {
        let Some(target) = workspace.find_lock_target(descriptor)? else { return Ok(Reply::Done) };
        let entries = self.lock_entries();
        // The locks of a proxy are no conflict for that proxy.
        let conflict =
            match descriptor.read_file_id().and_then(|id| entries.get(&id)?.proxy.as_ref()) {
                Some(proxy) => proxy.find_conflict(lock),
                None => workspace
                    .open_proxy(&target.key, target.published.as_ref())?
                    .find_conflict(lock),
            };
        Ok(conflict.map_or(Reply::Done, |libc::flock { l_type, l_start, l_len, l_pid, .. }| {
            Reply::Path(
                [l_type.into(), l_start, l_len, l_pid.into()].map(i64::to_ne_bytes).concat(),
            )
        }))
    }
}

/// Answers [`LockCall::ResolveConflict`].
fn resolve_conflict(
    workspace: &Workspace,
    descriptor: ProcessDescriptor,
    lock: Lock,
    may_wait: bool,
) -> Result<Reply> {
    let Some((.., inode)) = descriptor.read_file_id() else { return Ok(Reply::Unchanged) };
    if find_metadata(&workspace.directory.get_proxy_lock_path(inode))?.is_none() {
        return Ok(Reply::Unchanged);
    }
    match workspace.open_proxy(&inode.to_string(), None)?.acquire_lock(lock) {
        Err(Holder::CurrentAgent) if may_wait => workspace.request_release(&inode.to_string()),
        Err(Holder::FencedAgent) => Ok(Reply::Done),
        _ => Ok(Reply::Unchanged),
    }
}
