//! Runs syncing, publishing and clean-up on threads that exist only while there is work.

use std::collections::BTreeSet;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use respare_publisher::StdoutSink;
use respare_publisher::directory::{
    OutputDirectory, list_generations, remove_generations, sync_path,
};
use respare_publisher::durability::sync_path_if_present;
use respare_publisher::error::{OutputError, Result};
use respare_publisher::parallel::{SYNCS_PER_THREAD, process_slices};
use respare_publisher::publisher::Publisher;
use respare_publisher::record::{OutputRecord, encode};
use respare_types::{Epoch, Generation};

use crate::server::Command;
use crate::service::{CommandSender, OutputEvent};

pub struct PublishResult {
    publisher: Box<Publisher>,
    epoch: Epoch,
    record: Result<Arc<OutputRecord>>,
}

pub struct Background {
    directory: OutputDirectory,
    sink: Option<StdoutSink>,
    sender: CommandSender,
    /// `None` before the first record, and while the thread has it.
    publisher: Option<Box<Publisher>>,
    is_publishing: bool,
    /// Set when the service stops, as it does once this node learns that it is fenced.
    is_stopped: Arc<AtomicBool>,
    /// The latest epoch, worker index and record. A record includes its unpublished predecessors.
    queued: Option<(Epoch, u32, Vec<u8>)>,
    unanswered_epochs: Vec<Epoch>,
    published: Option<(Epoch, Arc<OutputRecord>)>,
    oldest_generation: Generation,
}

impl Background {
    pub fn new(
        directory: OutputDirectory,
        sink: Option<StdoutSink>,
        sender: CommandSender,
    ) -> Self {
        Self {
            directory,
            sink,
            sender,
            publisher: None,
            is_publishing: false,
            is_stopped: Arc::default(),
            queued: None,
            unanswered_epochs: Vec::new(),
            published: None,
            oldest_generation: Generation(0),
        }
    }

    /// Returns the last epoch that this node has published, with its record.
    pub fn get_published(&self) -> Option<(Epoch, &OutputRecord)> {
        self.published.as_ref().map(|(epoch, record)| (*epoch, &**record))
    }

    pub fn add_record(&mut self, epoch: Epoch, worker_index: u32, record: Vec<u8>) -> Result<()> {
        self.unanswered_epochs.push(epoch);
        self.queued = Some((epoch, worker_index, record));
        self.start_publishing()
    }

    fn start_publishing(&mut self) -> Result<()> {
        let Some((epoch, worker_index, bytes)) = self.queued.take_if(|_| !self.is_publishing)
        else {
            return Ok(());
        };
        self.is_publishing = true;
        let create = || {
            Box::new(Publisher::new(
                self.directory.clone(),
                worker_index,
                self.sink.clone(),
                self.is_stopped.clone(),
            ))
        };
        let mut publisher = self.publisher.take().unwrap_or_else(create);
        spawn_thread(&self.sender, move |sender| {
            let record = postcard::from_bytes(&bytes).map_err(|error| {
                OutputError::Other(format!(
                    "the output record of epoch {epoch} is malformed: {error}"
                ))
            });
            drop(bytes);
            let record = record
                .and_then(|record| publisher.publish(epoch, &record).map(|()| Arc::new(record)));
            sender.send(Command::FinishPublishing(PublishResult { publisher, epoch, record }));
        })
    }

    /// Returns the requested epochs that are now published.
    pub fn finish_publishing(&mut self, result: PublishResult) -> Result<Vec<Epoch>> {
        self.published = Some((result.epoch, result.record?));
        self.publisher = Some(result.publisher);
        self.is_publishing = false;
        self.start_publishing()?;
        Ok(self.unanswered_epochs.extract_if(.., |epoch| *epoch <= result.epoch).collect())
    }

    /// Reports `record` once the sealed files that it refers to would survive the loss of this node.
    pub fn finish_sealing(
        &self,
        epoch: Epoch,
        record: &OutputRecord,
        stall: Duration,
    ) -> Result<()> {
        let sealed = self.directory.get_sealed_path();
        let names = record.batches.iter().flat_map(|batch| batch.list_sealed_file_names());
        let paths = Vec::from_iter(names.map(|name| sealed.join(name)));
        let event = OutputEvent::Sealed { epoch, stall, record: encode(record) };
        if paths.is_empty() {
            self.sender.send(Command::FinishSealing(Ok(event)));
            return Ok(());
        }
        spawn_thread(&self.sender, move |sender| {
            let result = process_slices(&paths, SYNCS_PER_THREAD, |paths| {
                paths.iter().try_for_each(|path| sync_path_if_present(path))
            });
            let parents = BTreeSet::from_iter(paths.iter().filter_map(|path| path.parent()));
            let result = result.and_then(|_| parents.into_iter().try_for_each(sync_path));
            sender.send(Command::FinishSealing(result.map(|()| event)));
        })
    }

    /// Frees disk space; whatever remains is removed at the job's end.
    pub fn remove_generations_before(&mut self, generation: Generation) {
        if std::mem::replace(&mut self.oldest_generation, generation) == generation {
            return;
        }
        let directory = self.directory.clone();
        let _ = spawn_thread(&self.sender, move |_| {
            let stagings =
                directory.list_remote_stagings().into_iter().flatten().chain([directory.staging]);
            let generations = stagings.map(|staging| list_generations(&staging));
            let result = generations.collect::<Result<Vec<_>>>().and_then(|lists| {
                let earlier = lists.into_iter().flatten().filter(|(other, _)| *other < generation);
                remove_generations(&Vec::from_iter(earlier.map(|(_, path)| path)))
            });
            result.unwrap_or_else(|error| tracing::debug!("{error}"));
        });
    }
}

impl Drop for Background {
    fn drop(&mut self) {
        self.is_stopped.store(true, Ordering::Relaxed);
    }
}

fn spawn_thread(
    sender: &CommandSender,
    work: impl FnOnce(&CommandSender) + Send + 'static,
) -> Result<()> {
    let sender = sender.clone();
    let result = thread::Builder::new().name("publisher".into()).spawn(move || {
        if catch_unwind(AssertUnwindSafe(|| work(&sender))).is_err() {
            sender.send(Command::ReportPanic);
        }
    });
    result.map(drop).map_err(|error| {
        OutputError::Other(format!("cannot start a thread to publish output: {error}"))
    })
}
