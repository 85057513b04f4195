//! Records when ranks change names, so that the changes are published in the program's order.
//!
//! The length of the file `generation-G/tickets` is a counter that all workers share. A worker takes a
//! ticket by appending a byte. On NFS, workers that do so at once can get the same ticket; their calls
//! are concurrent, so they have no order.

use std::collections::{BTreeMap, HashMap};
use std::ffi::OsString;
use std::fs::File;
use std::io::{self, ErrorKind, Seek, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use respare_output_client::open_files::parse_path;
use respare_publisher::error::{IoContext, IoTolerance, Result};
use respare_publisher::name::OutputName;
use respare_publisher::nfs;
use respare_publisher::order::{History, NameEvent, Stamp};

use crate::workspace::{Access, Workspace};

#[derive(Default)]
pub struct Histories {
    /// The calls of local ranks since the last seal.
    pub by_name: BTreeMap<OutputName, History>,
    /// The names from `respare_get_output_path`, by the name of the directory of their segments.
    pub segment_names: HashMap<OsString, OutputName>,
    /// The stamp of the calls that are waiting now. They are concurrent, so one ticket serves all.
    pub current_stamp: Option<Stamp>,
}

fn take_ticket(path: &Path) -> io::Result<Stamp> {
    let mut file =
        nfs::use_current_entry(path, || File::options().create(true).append(true).open(path))?;
    file.write_all(&[0])?;
    nfs::flush_writes(&file)?;
    let metadata = file.metadata()?;
    Ok(Stamp { ticket: file.stream_position()?, time: (metadata.mtime(), metadata.mtime_nsec()) })
}

impl Workspace {
    fn get_tickets_path(&self) -> PathBuf {
        self.root.join("tickets")
    }

    /// Records that a rank makes the change `event` to `name`, or fails if it may not.
    pub fn record_change(
        &mut self,
        name: &OutputName,
        access: Access,
        event: NameEvent,
    ) -> Result<()> {
        self.record_access(name, access)?;
        self.record_discard(name, event)?;
        let stamp = match self.histories.current_stamp {
            Some(stamp) => stamp,
            None => {
                let path = self.get_tickets_path();
                let stamp = take_ticket(&path)
                    .tolerate(ErrorKind::NotFound)
                    .transpose()
                    .unwrap_or_else(|| {
                        self.directory
                            .create_staging_directory(&self.root)
                            .map_err(io::Error::other)?;
                        take_ticket(&path)
                    });
                *self.histories.current_stamp.insert(stamp.context("write", &path)?)
            }
        };
        self.histories.by_name.entry(name.clone()).or_default().add_event(event, stamp);
        Ok(())
    }

    /// Records that a process closes the working copy or the segment `path`, which it could write.
    pub fn record_close(&mut self, path: &Path) -> Result<()> {
        let name = match parse_path(path.as_os_str().as_encoded_bytes(), None, true) {
            Some(file) => OutputName::from_path(&file.name),
            None => path
                .parent()
                .and_then(|parent| self.histories.segment_names.get(parent.file_name()?))
                .cloned(),
        };
        name.map_or(Ok(()), |name| self.record_change(&name, Access::Read, NameEvent::Close))
    }

    /// Starts the histories of the next epoch. Call it in a round, when no worker takes tickets.
    pub fn clear_histories(&mut self) -> Result<()> {
        self.histories = Histories::default();
        if self.worker_index != 0 {
            return Ok(());
        }
        let path = self.get_tickets_path();
        let result = nfs::use_current_entry(&path, || {
            File::options().write(true).truncate(true).open(&path)
        });
        result.tolerate(ErrorKind::NotFound).map(drop).context("truncate", &path)
    }
}
