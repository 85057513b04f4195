//! Watches a job's stdout and output directory while it runs.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use respare_driver::list_published_files;

use crate::history::{STDOUT_NAME, Sample, get_unix_seconds};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(25);

/// A thread that samples every published file whose metadata has changed.
pub struct Sampler {
    stop_sender: Sender<()>,
    thread: JoinHandle<Vec<Sample>>,
}

impl Sampler {
    pub fn start(stdout_path: PathBuf, output_directory: PathBuf) -> Self {
        let (stop_sender, stop_receiver) = mpsc::channel();
        let thread = thread::spawn(move || {
            let (mut samples, mut versions) = (Vec::new(), BTreeMap::new());
            while stop_receiver.recv_timeout(SAMPLE_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                let names = list_published_files(&output_directory).unwrap_or_default();
                let files = names.into_iter().map(|name| (output_directory.join(&name), name));
                for (path, name) in files.chain([(stdout_path.clone(), STDOUT_NAME.into())]) {
                    let Ok(metadata) = fs::metadata(&path) else { continue };
                    let version = (metadata.ino(), metadata.len(), metadata.modified().ok());
                    if versions.insert(name.clone(), version) != Some(version)
                        && let Ok(content) = fs::read(path)
                    {
                        samples.push(Sample::new(get_unix_seconds(), name, &content));
                    }
                }
            }
            samples
        });
        Self { stop_sender, thread }
    }

    pub fn finish(self) -> Vec<Sample> {
        drop(self.stop_sender);
        self.thread.join().expect("the sampler does not panic")
    }
}
