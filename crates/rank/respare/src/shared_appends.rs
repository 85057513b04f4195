//! Shared appends outside respare, where no agent tells when all ranks have written a step's record.
//!
//! The ranks write the record of checkpoint call N to `.respare-append-NAME/N`, and each then creates a
//! file in the directory `N.ranks`. The last of all ranks adds the record to the file. If only some ranks
//! take part, the last one to finish does that. Until then, each holds a shared lock.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

const LOCK_NAME: &str = "lock";
const RANKS_EXTENSION: &str = "ranks";

pub(crate) struct SharedAppends {
    pub name: PathBuf,
    directory: PathBuf,
    lock: File,
    /// The call whose record this rank may be writing.
    open_call: Option<u64>,
}

/// Adds the file `path`, if it exists, to `name`, and removes it.
pub(crate) fn append_and_remove(path: &Path, name: &Path) -> io::Result<()> {
    if fs::exists(path)? {
        io::copy(
            &mut File::open(path)?,
            &mut File::options().append(true).create(true).open(name)?,
        )?;
        fs::remove_file(path)?;
    }
    Ok(())
}

/// Returns `false` if another rank holds `lock`.
fn try_lock(lock: &File) -> io::Result<bool> {
    match lock.try_lock() {
        Err(TryLockError::Error(error)) => Err(error),
        result => Ok(result.is_ok()),
    }
}

impl SharedAppends {
    pub fn open(name: &Path) -> io::Result<Self> {
        let file_name =
            format!(".respare-append-{}", name.file_name().unwrap_or_default().display());
        let directory = name.with_file_name(file_name);
        fs::create_dir_all(&directory)?;
        let mut options = File::options();
        let lock = options.read(true).append(true).create(true).open(directory.join(LOCK_NAME))?;
        // The first rank removes the incomplete records of a run that has crashed.
        if try_lock(&lock)? {
            for entry in fs::read_dir(&directory)? {
                match entry?.path() {
                    path if path.is_dir() => fs::remove_dir_all(path)?,
                    path if !path.ends_with(LOCK_NAME) => fs::remove_file(path)?,
                    _ => {}
                }
            }
            lock.unlock()?;
        }
        lock.lock_shared()?;
        Ok(Self { name: name.into(), directory, lock, open_call: None })
    }

    pub fn get_path(&mut self, call: u64) -> PathBuf {
        self.open_call = Some(call);
        self.directory.join(call.to_string())
    }

    pub fn finish_step(&mut self, rank: u32, rank_count: u32) -> io::Result<()> {
        let Some(call) = self.open_call.take() else { return Ok(()) };
        let ranks = self.directory.join(format!("{call}.{RANKS_EXTENSION}"));
        fs::create_dir_all(&ranks)?;
        File::create(ranks.join(rank.to_string()))?;
        // Several ranks can see the full count, but only one can rename the directory.
        let claimed = ranks.with_extension("claimed");
        let claim = || {
            let is_complete = fs::read_dir(&ranks)?.count() == rank_count as usize;
            is_complete.then(|| fs::rename(&ranks, &claimed)).transpose()
        };
        match claim() {
            Ok(Some(())) => self.append_records(call).and_then(|()| fs::remove_dir_all(claimed)),
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
            _ => Ok(()),
        }
    }

    fn append_records(&self, last_call: u64) -> io::Result<()> {
        let mut calls = Vec::<u64>::new();
        for entry in fs::read_dir(&self.directory)? {
            calls.extend(entry?.file_name().to_string_lossy().parse::<u64>());
        }
        calls.retain(|&call| call <= last_call);
        calls.sort_unstable();
        let mut paths = calls.iter().map(|call| self.directory.join(call.to_string()));
        paths.try_for_each(|path| append_and_remove(&path, &self.name))
    }

    pub fn close(self) -> io::Result<()> {
        self.lock.unlock()?;
        let lock_path = self.directory.join(LOCK_NAME);
        if try_lock(&self.lock)? && fs::exists(&lock_path)? {
            self.append_records(u64::MAX)?;
            fs::remove_file(lock_path)?;
            // On NFS, the lock stays in the directory until every rank has closed it.
            drop(self.lock);
            let _ = fs::remove_dir_all(&self.directory);
        }
        Ok(())
    }
}
