//! Reads what the program has added to one of its files, before that is published.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use respare_output_client::open_files::{FILES_DIRECTORY, GENERATION_PREFIX};
use respare_publisher::directory::OutputDirectory;
use respare_publisher::error::IoTolerance;
use respare_publisher::launch_record::LaunchRecord;
use respare_publisher::name::OutputName;
use respare_types::Generation;

/// One poll reads at most this much of the end of a file.
const MAX_EXCERPT_BYTES: u64 = 1 << 20;
/// A file counts as rewritten if this many bytes before the last position have changed.
const OVERLAP_BYTES: usize = 4096;

pub enum FileChange {
    /// These bytes follow the earlier ones, after a number of omitted ones.
    Appended(u64, Vec<u8>),
    /// The end of a file that was not read before, or whose earlier bytes have changed.
    Replaced(Vec<u8>),
}

pub struct FollowedFile {
    directory: OutputDirectory,
    name: OutputName,
    path: PathBuf,
    /// The length at the last poll, and the bytes before it.
    position: Option<(u64, Vec<u8>)>,
}

fn read_range(file: &File, start: u64, end: u64) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; (end - start) as usize];
    file.read_exact_at(&mut bytes, start).map(|()| bytes)
}

impl FollowedFile {
    /// `path` is where the program writes the file, or where it is published.
    pub fn new(directory: OutputDirectory, path: &Path) -> anyhow::Result<Self> {
        let describe_failure = || format!("cannot resolve {}", path.display());
        let path = crate::agent::resolve_path(path).with_context(describe_failure)?;
        anyhow::ensure!(!path.is_dir(), "{} is a directory", path.display());
        let record = LaunchRecord::read(&directory.staging)?;
        let roots =
            [directory.root.canonicalize().ok(), record.map(|it| it.launch_directory.path.into())];
        let name = roots.iter().flatten().find_map(|root| path.strip_prefix(root).ok());
        let name = OutputName::from_path(name.unwrap_or(&path)).with_context(describe_failure)?;
        Ok(Self { directory, name, path, position: None })
    }

    /// Opens the working copy of `generation`, or else the published file.
    fn open_newest_version(&self, generation: Generation) -> anyhow::Result<Option<File>> {
        let mut stagings = self.directory.list_remote_stagings()?;
        stagings.insert(0, self.directory.staging.clone());
        let files = Path::new(&format!("{GENERATION_PREFIX}{generation}")).join(FILES_DIRECTORY);
        let copies = stagings.iter().map(|it| it.join(&files).join(self.name.to_staged_path()));
        for path in copies.chain([self.directory.get_published_path(&self.name), self.path.clone()])
        {
            // Opening a FIFO would block.
            if path.is_file()
                && let Some(file) = File::open(&path)
                    .tolerate(ErrorKind::NotFound)
                    .with_context(|| format!("cannot open {}", path.display()))?
            {
                return Ok(Some(file));
            }
        }
        Ok(None)
    }

    /// Returns `None` while the file does not exist, or shrinks as it is read.
    pub fn read_change(&mut self, generation: Generation) -> anyhow::Result<Option<FileChange>> {
        let Some(file) = self.open_newest_version(generation)? else { return Ok(None) };
        let result = self.compare_file(&file).tolerate(ErrorKind::UnexpectedEof);
        result.with_context(|| format!("cannot read {}", self.path.display()))
    }

    fn compare_file(&mut self, file: &File) -> io::Result<FileChange> {
        let length = file.metadata()?.len();
        let earliest_start = length.saturating_sub(MAX_EXCERPT_BYTES);
        let change = match &self.position {
            Some((offset, overlap))
                if *offset <= length
                    && read_range(file, offset - overlap.len() as u64, *offset)? == *overlap =>
            {
                let start = earliest_start.max(*offset);
                FileChange::Appended(start - offset, read_range(file, start, length)?)
            }
            _ => FileChange::Replaced(read_range(file, earliest_start, length)?),
        };
        // The overlap comes from the bytes that are shown, since the file can have changed again.
        let mut overlap = match (&change, self.position.take()) {
            (FileChange::Appended(0, bytes), Some((_, overlap))) => [&overlap[..], bytes].concat(),
            (FileChange::Appended(_, bytes) | FileChange::Replaced(bytes), _) => bytes.clone(),
        };
        overlap.drain(..overlap.len().saturating_sub(OVERLAP_BYTES));
        self.position = Some((length, overlap));
        Ok(change)
    }
}
