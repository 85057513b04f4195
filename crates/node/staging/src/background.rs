//! Runs syncing, publishing and clean-up on other threads.

mod stdout_queue;

use std::collections::{BTreeMap, BTreeSet};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use respare_publisher::directory::{
    OutputDirectory, list_generations, remove_generations, sync_path,
};
use respare_publisher::durability::sync_path_if_present;
use respare_publisher::error::{OutputError, Result};
use respare_publisher::parallel::{SYNCS_PER_THREAD, process_slices};
use respare_publisher::publisher::Publisher;
use respare_publisher::record::{OutputRecord, encode};
use respare_publisher::stdout_publisher::{
    create_sealed_update, get_prepared_stdout_path, prepare_stdout, remove_prepared_stdout,
};
use respare_publisher::{StdoutPosition, StdoutSink, prepare_plans};
use respare_types::{Epoch, Generation};

use self::stdout_queue::StdoutQueue;
use crate::server::Command;
use crate::service::{CommandSender, OutputEvent};
use crate::spread_copies::CopiedParts;
use crate::workspace::Workspace;

const PUBLICATION_RETRY_DELAY: Duration = Duration::from_secs(2);
const THREAD_NAME: &str = "publisher";

type EndlessWork = Box<dyn FnOnce() + Send>;

pub struct PublishResult {
    publisher: Box<Publisher>,
    epoch: Epoch,
    record: Result<Arc<OutputRecord>>,
}

pub struct Background {
    directory: OutputDirectory,
    /// `stdout_queue` takes it and its thread at the first record.
    sink: Option<(StdoutSink, std::io::Result<mpsc::Sender<EndlessWork>>)>,
    stdout_queue: Option<StdoutQueue>,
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
    /// The files that this worker has stored stdout in, with the last epoch that wrote each.
    stdout_files: BTreeMap<PathBuf, Epoch>,
}

impl Background {
    pub fn new(
        directory: OutputDirectory,
        sink: Option<StdoutSink>,
        sender: CommandSender,
    ) -> Self {
        Self {
            directory,
            sink: sink.map(|sink| (sink, reserve_thread(sender.clone()))),
            stdout_queue: None,
            sender,
            publisher: None,
            is_publishing: false,
            is_stopped: Arc::default(),
            queued: None,
            unanswered_epochs: Vec::new(),
            published: None,
            oldest_generation: Generation(0),
            stdout_files: BTreeMap::new(),
        }
    }

    /// Returns the last epoch that this node has published, with its record.
    pub fn get_published(&self) -> Option<(Epoch, &OutputRecord)> {
        self.published.as_ref().map(|(epoch, record)| (*epoch, &**record))
    }

    /// Returns the last epoch whose stdout has left this node.
    pub fn get_forwarded_epoch(&self) -> Epoch {
        self.stdout_queue.as_ref().map_or(Epoch(u64::MAX), StdoutQueue::get_forwarded_epoch)
    }

    pub fn add_record(&mut self, epoch: Epoch, worker_index: u32, record: Vec<u8>) -> Result<()> {
        self.unanswered_epochs.push(epoch);
        self.queued = Some((epoch, worker_index, record));
        self.start_publishing()
    }

    fn get_stdout_queue(&mut self) -> Result<Option<StdoutQueue>> {
        if let Some((sink, thread)) = self.sink.take() {
            let (queue, forward_entries) = StdoutQueue::new(sink);
            let thread = thread.map_err(report_forwarding_error)?;
            thread.send(Box::new(forward_entries)).expect("the thread waits for its work");
            self.stdout_queue = Some(queue);
        }
        Ok(self.stdout_queue.clone())
    }

    fn start_publishing(&mut self) -> Result<()> {
        let Some((epoch, worker_index, bytes)) = self.queued.take_if(|_| !self.is_publishing)
        else {
            return Ok(());
        };
        self.is_publishing = true;
        let queue = self.get_stdout_queue()?;
        let create = || {
            Box::new(Publisher::new(
                self.directory.clone(),
                worker_index,
                queue.clone().map(|queue| Arc::new(move |update| queue.push_update(update)) as _),
                self.is_stopped.clone(),
            ))
        };
        let mut publisher = self.publisher.take().unwrap_or_else(create);
        let (directory, is_stopped) = (self.directory.clone(), self.is_stopped.clone());
        spawn_thread(&self.sender, move |sender| {
            let record = postcard::from_bytes(&bytes).map_err(|error| {
                OutputError::Other(format!(
                    "the output record of epoch {epoch} is malformed: {error}"
                ))
            });
            drop(bytes);
            let record = record.and_then(|record: OutputRecord| {
                // Each attempt writes its bytes again. The coordinator limits the wait.
                while let Err(error) = publisher.publish(epoch, &record) {
                    if !error.is_outage() {
                        return Err(error);
                    }
                    sender.send(Command::ReportPublicationError(error.to_string()));
                    thread::sleep(PUBLICATION_RETRY_DELAY);
                    if is_stopped.load(Ordering::Relaxed) {
                        return Err(error);
                    }
                }
                let is_final = record.watermark == StdoutPosition::End;
                let result = queue.iter().try_for_each(|queue| queue.finish_epoch(epoch, is_final));
                result.map_err(report_forwarding_error)?;
                if queue.is_none_or(|queue| queue.get_forwarded_epoch() >= epoch)
                    && let Some(path) =
                        get_prepared_stdout_path(&directory, worker_index, epoch, &record)
                {
                    remove_prepared_stdout(&directory, path);
                }
                Ok(Arc::new(record))
            });
            sender.send(Command::FinishPublishing(PublishResult { publisher, epoch, record }));
        });
        Ok(())
    }

    /// Returns the requested epochs that are now published.
    pub fn finish_publishing(&mut self, result: PublishResult) -> Result<Vec<Epoch>> {
        self.published = Some((result.epoch, result.record?));
        self.publisher = Some(result.publisher);
        self.is_publishing = false;
        self.start_publishing()?;
        Ok(self.unanswered_epochs.extract_if(.., |epoch| *epoch <= result.epoch).collect())
    }

    /// Reports `record` once its plans, their sealed files and their stdout would survive the loss of this node.
    pub fn finish_sealing(
        &mut self,
        generation: Generation,
        epoch: Epoch,
        &Workspace { worker_index, is_shared_file_system, .. }: &Workspace,
        record: &OutputRecord,
        stall: Duration,
    ) -> Result<()> {
        if let Some(queue) = self.get_stdout_queue()? {
            let update = create_sealed_update(worker_index, epoch, record);
            queue.push_update(update).map_err(report_forwarding_error)?;
        }
        let sealed = self.directory.get_sealed_path();
        let names = record.batches.iter().flat_map(|batch| batch.list_sealed_file_names());
        let paths = Vec::from_iter(names.map(|name| sealed.join(name)));
        let event = OutputEvent::Sealed { epoch, stall, record: encode(record) };
        let stdout_path = get_prepared_stdout_path(&self.directory, worker_index, epoch, record)
            .filter(|_| is_shared_file_system);
        if stdout_path.is_none() && !record.batches.iter().any(|batch| batch.has_plan()) {
            self.sender.send(Command::FinishSealing(Ok(event)));
            return Ok(());
        }
        let (directory, batches) = (self.directory.clone(), record.batches.clone());
        let ranks = record.ranks.clone();
        self.stdout_files.extend(stdout_path.clone().map(|path| (path, epoch)));
        let needed_epochs = [Some(epoch), self.get_published().map(|(epoch, _)| epoch)];
        let outdated_files = Vec::from_iter(
            self.stdout_files.extract_if(.., |_, epoch| !needed_epochs.contains(&Some(*epoch))),
        );
        spawn_thread(&self.sender, move |sender| {
            let result = process_slices(&paths, SYNCS_PER_THREAD, |paths| {
                paths.iter().try_for_each(|path| sync_path_if_present(path))
            });
            let parents = BTreeSet::from_iter(paths.iter().filter_map(|path| path.parent()));
            let result = result.and_then(|_| parents.into_iter().try_for_each(sync_path));
            let result = result.and_then(|()| {
                prepare_plans(&directory, worker_index, generation, epoch, &batches)
            });
            // The record has the text too, so a failing file system does not cost the epoch.
            if let Some(path) = stdout_path
                && let Err(error) = prepare_stdout(&directory, &path, generation, &ranks, &batches)
            {
                tracing::debug!("{error}");
            }
            sender.send(Command::FinishSealing(result.map(|()| event)));
            for (path, _) in outdated_files {
                remove_prepared_stdout(&directory, path);
            }
        });
        Ok(())
    }

    /// Runs `work`, this worker's part of the large copies of a round.
    pub fn start_copies(
        &self,
        generation: Generation,
        work: impl FnOnce() -> Result<CopiedParts> + Send + 'static,
    ) {
        spawn_thread(&self.sender, move |sender| {
            sender.send(Command::FinishCopies { generation, parts: work() })
        });
    }

    /// Frees disk space; whatever remains is removed at the job's end.
    pub fn remove_generations_before(&mut self, generation: Generation) {
        if std::mem::replace(&mut self.oldest_generation, generation) == generation {
            return;
        }
        let directory = self.directory.clone();
        spawn_thread(&self.sender, move |_| {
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

fn report_forwarding_error(error: std::io::Error) -> OutputError {
    OutputError::Other(format!("cannot forward stdout: {error}"))
}

fn run_reporting_panic(sender: &CommandSender, work: impl FnOnce(&CommandSender)) {
    if catch_unwind(AssertUnwindSafe(|| work(sender))).is_err() {
        sender.send(Command::ReportPanic);
    }
}

fn spawn_thread(sender: &CommandSender, work: impl FnOnce(&CommandSender) + Send + 'static) {
    let sender = sender.clone();
    respare_shard::run_on_new_thread(THREAD_NAME, move || run_reporting_panic(&sender, work));
}

/// Starts a thread that waits for work without an end, which no other thread could take at `ulimit -u`.
fn reserve_thread(sender: CommandSender) -> std::io::Result<mpsc::Sender<EndlessWork>> {
    let (work_sender, receiver) = mpsc::channel::<EndlessWork>();
    let run = move || receiver.recv().map(|work| run_reporting_panic(&sender, |_| work()));
    thread::Builder::new().name(THREAD_NAME.into()).spawn(run).map(|_| work_sender)
}
