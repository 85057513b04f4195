//! A copy of stdin in the RAM directory, which the agents of one host can share.

use std::fs::{self, File};
use std::io::{self, ErrorKind, IsTerminal, Read, Seek, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use serde::{Deserialize, Serialize};

/// At most this much of a pipe is copied before rank 0 needs it.
const READ_AHEAD_BYTES: u64 = 16 << 20;
const CHUNK_BYTES: usize = 64 << 10;
const RETRY_DELAY: Duration = Duration::from_millis(20);
const EMPTY_DESCRIPTION: &str = "empty";
const UNFINISHED_DESCRIPTION: &str = "unfinished-pipe";

/// The nodes that use one spool.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Scope {
    /// All nodes of the job.
    Job,
    /// One node. The others have their own, which are compared when they join.
    Node,
}

/// A directory with the bytes so far in `data`, the marker `complete` after the last byte, and the
/// sparse file `demand`, whose length is the number of bytes to copy.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Spool {
    directory: PathBuf,
    scope: Scope,
    /// What was known of stdin at the start, as one word. It must be equal on all nodes.
    pub description: String,
    /// Whether a restore on any node is known to see the same bytes.
    pub is_equal_on_all_nodes: bool,
}

/// What an agent that joins a running job finds in its output directory.
#[derive(Serialize, Deserialize)]
enum SavedStdin {
    /// The spool of `respare run`, whose agents share a host.
    Shared(Spool),
    Bytes(Vec<u8>),
    /// The agents have pipes or terminals that had not reached EOF when they started.
    Unfinished,
}

fn get_saved_path(output_directory: &Path) -> PathBuf {
    output_directory.join(".respare/stdin")
}

impl Spool {
    /// Starts to copy this process's stdin.
    pub fn from_stdin(ram_directory: &Path, scope: Scope) -> io::Result<Self> {
        Self::create(io::stdin().as_fd().try_clone_to_owned()?.into(), ram_directory, scope)
    }

    /// Copies the stdin of the job that runs in `output_directory`.
    pub fn from_running_job(ram_directory: &Path, output_directory: &Path) -> io::Result<Self> {
        let saved = match fs::read(get_saved_path(output_directory)) {
            Err(error) if error.kind() == ErrorKind::NotFound => SavedStdin::Bytes(Vec::new()),
            result => postcard::from_bytes(&result?).map_err(io::Error::other)?,
        };
        match saved {
            SavedStdin::Shared(spool) => Ok(spool),
            SavedStdin::Bytes(bytes) => Self::from_bytes(&bytes, ram_directory),
            SavedStdin::Unfinished => Self::create_unfinished(ram_directory),
        }
    }

    /// Like [`Self::from_running_job`], but the result outlives the job's current `respare run`.
    pub fn take_over(ram_directory: &Path, output_directory: &Path) -> io::Result<Self> {
        let spool = Self::from_running_job(ram_directory, output_directory)?;
        if spool.scope == Scope::Node {
            return Ok(spool);
        }
        if spool.is_complete() {
            let copy = Self::create(File::open(spool.get_data_path())?, ram_directory, Scope::Job)?;
            return Ok(Self { description: spool.description, ..copy });
        }
        match spool.get_length()? {
            0 => Self::create_unfinished(ram_directory),
            _ => Err(io::Error::other(
                "the running job's stdin has data and has not ended, so --take-over would lose its rest",
            )),
        }
    }

    /// Returns a stdin that ends the job if rank 0 reads it.
    fn create_unfinished(ram_directory: &Path) -> io::Result<Self> {
        Ok(Self {
            description: UNFINISHED_DESCRIPTION.into(),
            is_equal_on_all_nodes: false,
            ..Self::from_bytes(&[], ram_directory)?
        })
    }

    fn from_bytes(bytes: &[u8], ram_directory: &Path) -> io::Result<Self> {
        let source = tempfile::tempfile_in(ram_directory)?;
        source.write_all_at(bytes, 0)?;
        Self::create(source, ram_directory, Scope::Node)
    }

    /// Copies this process's stdin to `path`, and returns true, if it is a file or a finished pipe.
    pub fn copy_finished_stdin(ram_directory: &Path, path: &Path) -> io::Result<bool> {
        let source = io::stdin().as_fd().try_clone_to_owned()?.into();
        let (spool, copier) = Self::copy_start(source, ram_directory, Scope::Node)?;
        if copier.is_none() {
            let mut copy = File::options().write(true).create_new(true).mode(0o600).open(path)?;
            io::copy(&mut File::open(spool.get_data_path())?, &mut copy)?;
        }
        Ok(copier.is_none())
    }

    /// Starts to copy `source`.
    pub fn create(source: File, ram_directory: &Path, scope: Scope) -> io::Result<Self> {
        let (spool, copier) = Self::copy_start(source, ram_directory, scope)?;
        if let Some(mut copier) = copier {
            let copy = move || super::failure::exit_on_error(copier.copy_on_demand());
            thread::Builder::new().name("stdin".into()).spawn(copy)?;
        }
        Ok(spool)
    }

    /// Copies what `source` has at the start. Returns the copier for the rest, if there is more.
    fn copy_start(
        source: File,
        ram_directory: &Path,
        scope: Scope,
    ) -> io::Result<(Self, Option<Copier>)> {
        let mut spool = Self {
            directory: ram_directory.join("stdin"),
            scope,
            description: EMPTY_DESCRIPTION.into(),
            is_equal_on_all_nodes: scope == Scope::Job,
        };
        fs::create_dir(&spool.directory)?;
        File::create(spool.directory.join("demand"))?.set_len(READ_AHEAD_BYTES)?;
        let data = File::create(spool.get_data_path())?;
        let mut copier = Copier { source, data, spool: spool.clone() };
        // Under `respare run` a pipe that ends later is exact too, so waiting only avoids a feeder.
        let timeout = Duration::from_millis(if scope == Scope::Job { 50 } else { 2000 });
        let is_complete = copier.copy_available_bytes(timeout)?;
        spool.is_equal_on_all_nodes |= is_complete;
        let length = spool.get_length()?;
        if length > 0 && is_complete {
            let digest =
                blake3::Hasher::new().update_reader(File::open(spool.get_data_path())?)?.finalize();
            spool.description = format!("{length}-bytes-with-digest-{:.16}", digest.to_hex());
        } else if !is_complete {
            spool.description = UNFINISHED_DESCRIPTION.into();
        }
        Ok((spool, (!is_complete).then_some(copier)))
    }

    /// Stores stdin for [`Self::from_running_job`], in place of an earlier job's.
    pub fn save_for_joining_agents(&self, output_directory: &Path) -> io::Result<()> {
        let path = get_saved_path(output_directory);
        let saved = if !self.is_equal_on_all_nodes {
            SavedStdin::Unfinished
        } else if self.description == EMPTY_DESCRIPTION {
            return match fs::remove_file(path) {
                Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
                result => result,
            };
        } else if self.scope == Scope::Job {
            SavedStdin::Shared(self.clone())
        } else {
            SavedStdin::Bytes(fs::read(self.get_data_path())?)
        };
        let mut file = tempfile::NamedTempFile::new_in(path.parent().unwrap_or(output_directory))?;
        file.write_all(&postcard::to_stdvec(&saved).map_err(io::Error::other)?)?;
        Ok(file.persist(path).map(drop)?)
    }

    /// Returns whether rank 0 can read `data` directly.
    pub(super) fn is_final(&self) -> bool {
        self.is_equal_on_all_nodes && self.is_complete()
    }

    /// Returns whether stdin had bytes and had ended at the job's start. All nodes and generations agree on that.
    pub(super) fn has_initial_content(&self) -> bool {
        ![EMPTY_DESCRIPTION, UNFINISHED_DESCRIPTION].contains(&&*self.description)
    }

    pub(super) fn get_data_path(&self) -> PathBuf {
        self.directory.join("data")
    }

    pub(super) fn get_length(&self) -> io::Result<u64> {
        Ok(fs::metadata(self.get_data_path())?.len())
    }

    pub(super) fn is_complete(&self) -> bool {
        self.directory.join("complete").exists()
    }

    /// Asks for the bytes up to `position`, and for the read-ahead after it.
    pub(super) fn request_bytes(&self, position: u64) -> io::Result<()> {
        let demand = File::options().write(true).open(self.directory.join("demand"))?;
        demand.set_len(position + READ_AHEAD_BYTES)
    }

    fn is_below_demand(&self) -> io::Result<bool> {
        Ok(self.get_length()? < fs::metadata(self.directory.join("demand"))?.len())
    }
}

struct Copier {
    source: File,
    data: File,
    spool: Spool,
}

impl Copier {
    /// Copies a file, or what a pipe delivers within `timeout`. Returns whether that is all.
    fn copy_available_bytes(&mut self, timeout: Duration) -> io::Result<bool> {
        if self.source.metadata()?.is_file() {
            // Several agents can share the descriptor, so its offset stays.
            let (mut offset, mut chunk) = (self.source.stream_position()?, vec![0; CHUNK_BYTES]);
            while let length @ 1.. = self.source.read_at(&mut chunk, offset)? {
                self.data.write_all(&chunk[..length])?;
                offset += length as u64;
            }
            return self.mark_complete();
        }
        let deadline = Instant::now() + timeout;
        while !self.source.is_terminal()
            && self.spool.is_below_demand()?
            && let Some(timeout) = deadline.checked_duration_since(Instant::now())
        {
            if self.copy_chunk(timeout)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn copy_on_demand(&mut self) -> io::Result<()> {
        block_terminal_stop();
        loop {
            if !self.spool.is_below_demand()? {
                thread::sleep(RETRY_DELAY);
            } else if self.copy_chunk(Duration::from_secs(3600))? {
                return Ok(());
            }
        }
    }

    /// Returns whether stdin has ended.
    fn copy_chunk(&mut self, timeout: Duration) -> io::Result<bool> {
        let timeout = Timespec::try_from(timeout).map_err(io::Error::other)?;
        let descriptors = &mut [PollFd::new(&self.source, PollFlags::IN)];
        if rustix::io::retry_on_intr(|| poll(descriptors, Some(&timeout)))? == 0 {
            return Ok(false);
        }
        let mut chunk = vec![0; CHUNK_BYTES];
        match self.source.read(&mut chunk) {
            Ok(0) => return self.mark_complete(),
            Ok(length) => self.data.write_all(&chunk[..length])?,
            Err(error) => match error.raw_os_error() {
                // `nohup` opens stdin for writing only.
                Some(libc::EBADF) => return self.mark_complete(),
                // A background job cannot read its terminal.
                Some(libc::EIO | libc::EAGAIN | libc::EINTR) => thread::sleep(RETRY_DELAY),
                _ => return Err(error),
            },
        }
        Ok(false)
    }

    fn mark_complete(&self) -> io::Result<bool> {
        let path = self.spool.directory.join("complete");
        File::create(path).map(|_| true)
    }
}

/// Makes this thread's read of a terminal fail in a background job, instead of stopping the job.
fn block_terminal_stop() {
    // SAFETY: `sigemptyset` initializes the set, and only this thread's mask changes.
    unsafe {
        let mut signals = std::mem::zeroed();
        libc::sigemptyset(&mut signals);
        libc::sigaddset(&mut signals, libc::SIGTTIN);
        libc::pthread_sigmask(libc::SIG_BLOCK, &signals, std::ptr::null_mut());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn joining_agent_matches_a_job_with_silent_pipes() -> io::Result<()> {
        let (output, first, second) =
            (tempfile::tempdir()?, tempfile::tempdir()?, tempfile::tempdir()?);
        fs::create_dir(output.path().join(".respare"))?;
        let (reader, writer) = io::pipe()?;
        // At EOF the copying thread would write to a removed directory.
        std::mem::forget(writer);
        let source = std::os::fd::OwnedFd::from(reader).into();
        let spool = Spool::create(source, first.path(), Scope::Node)?;
        spool.save_for_joining_agents(output.path())?;
        let joined = Spool::from_running_job(second.path(), output.path())?;
        assert_eq!([&spool.description, &joined.description], [UNFINISHED_DESCRIPTION; 2]);
        assert!(!joined.is_final());
        Ok(())
    }
}
