//! Shared appends outside respare, where no agent tells when all ranks have written a step's record.
//!
//! The ranks write the record of checkpoint call N to `.respare-append-NAME/N`, and each then creates a
//! file in the directory `N.ranks`. The last of all ranks adds the record to the file. If only some ranks
//! take part, the last one to finish does that. It keeps the records, since
//! another rank can still join them, and then appends them again in their place.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use crate::append_siblings::append_siblings;
use crate::shared_directory::{SharedDirectory, try_lock};

/// Has the start and the end in the file of the records that are appended and still kept.
const APPENDED_RANGE_NAME: &str = "appended-range";
const RANKS_EXTENSION: &str = "ranks";

pub(crate) struct SharedAppends {
    /// Absolute.
    pub name: PathBuf,
    directory: SharedDirectory,
    /// Each rank has a shared lock on it until it finishes.
    writer_lock: File,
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

/// Lists the records up to `last_call`, after it has taken the kept ones out of the file `name`.
fn list_pending_records(directory: &Path, name: &Path, last_call: u64) -> io::Result<Vec<PathBuf>> {
    let range_path = directory.join(APPENDED_RANGE_NAME);
    if fs::exists(&range_path)? {
        let file = File::options().append(true).create(true).open(name)?;
        if let [start, end] =
            Vec::from_iter(fs::read_to_string(&range_path)?.split(' ').flat_map(str::parse::<u64>))
                [..]
            && file.metadata()?.len() == end
        {
            file.set_len(start)?;
        }
        fs::remove_file(range_path)?;
    }
    let mut calls = Vec::<u64>::new();
    for entry in fs::read_dir(directory)? {
        calls.extend(entry?.file_name().to_string_lossy().parse::<u64>());
    }
    calls.retain(|&call| call <= last_call);
    calls.sort_unstable();
    Ok(calls.iter().map(|call| directory.join(call.to_string())).collect())
}

/// Adds the files beside the records up to `last_call` to their names.
fn append_record_siblings(directory: &Path, name: &Path, last_call: u64) -> io::Result<()> {
    let result = append_siblings(directory, |file_name| {
        let digit_count = file_name.iter().take_while(|byte| byte.is_ascii_digit()).count();
        let (digits, extension) = file_name.split_at(digit_count);
        let call = str::from_utf8(digits).ok()?.parse::<u64>().ok()?;
        (call <= last_call).then_some((call, name, extension))
    });
    result.map(drop)
}

impl SharedAppends {
    pub fn open(name: &Path) -> io::Result<Self> {
        let file_name =
            format!(".respare-append-{}", name.file_name().unwrap_or_default().display());
        let directory = SharedDirectory::open(&name.with_file_name(file_name))?;
        let writer_lock = File::options()
            .read(true)
            .append(true)
            .create(true)
            .open(directory.path.join("writers"))?;
        writer_lock.lock_shared()?;
        Ok(Self { name: name.into(), directory, writer_lock, open_call: None })
    }

    pub fn get_path(&mut self, call: u64) -> PathBuf {
        self.open_call = Some(call);
        self.directory.path.join(call.to_string())
    }

    pub fn finish_step(&mut self, rank: u32, rank_count: u32) -> io::Result<()> {
        let Some(call) = self.open_call.take() else { return Ok(()) };
        let ranks = self.directory.path.join(format!("{call}.{RANKS_EXTENSION}"));
        fs::create_dir_all(&ranks)?;
        File::create(ranks.join(rank.to_string()))?;
        // Several ranks can see the full count, but only one can rename the directory.
        let claimed = ranks.with_extension("claimed");
        let claim = || {
            let is_complete = fs::read_dir(&ranks)?.count() == rank_count as usize;
            is_complete.then(|| fs::rename(&ranks, &claimed)).transpose()
        };
        match claim() {
            Ok(Some(())) => {
                let records = list_pending_records(&self.directory.path, &self.name, call)?;
                records.iter().try_for_each(|path| append_and_remove(path, &self.name))?;
                append_record_siblings(&self.directory.path, &self.name, call)?;
                fs::remove_dir_all(claimed)
            }
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
            _ => Ok(()),
        }
    }

    /// Completes the file, unless another rank still writes it.
    pub fn finish_writing(&self) -> io::Result<()> {
        self.writer_lock.unlock()?;
        if !try_lock(&self.writer_lock)? {
            return Ok(());
        }
        let records = list_pending_records(&self.directory.path, &self.name, u64::MAX)?;
        if !records.is_empty() {
            let mut file = File::options().append(true).create(true).open(&self.name)?;
            let start = file.metadata()?.len();
            records
                .iter()
                .try_for_each(|path| io::copy(&mut File::open(path)?, &mut file).map(drop))?;
            fs::write(
                self.directory.path.join(APPENDED_RANGE_NAME),
                format!("{start} {}", file.metadata()?.len()),
            )?;
        }
        self.writer_lock.unlock()
    }

    pub fn close(self) -> io::Result<()> {
        drop(self.writer_lock);
        // Until the last rank closes it, another can still write a sibling.
        self.directory.close_with(|path| append_record_siblings(path, &self.name, u64::MAX))
    }
}
