//! Passes events to the reporter on a thread of their own, so that a slow file system or reader
//! cannot delay heartbeats.

use std::io;
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use respare_types::event::EventRecord;

use crate::config::Reporter;

/// How long the control thread waits for its events before it acts on them.
const MAX_WRITE_TIMEOUT: Duration = Duration::from_millis(50);
/// Beyond this backlog, events are dropped.
const CAPACITY: usize = 1 << 20;

/// Dropping the queue waits until every event is written.
pub(crate) struct EventQueue {
    writer: Option<(mpsc::Sender<EventRecord>, JoinHandle<()>)>,
    acknowledgements: mpsc::Receiver<()>,
    write_timeout: Duration,
    unwritten_count: usize,
    /// Whether the writer has missed a timeout and not caught up since.
    is_behind: bool,
}

impl EventQueue {
    pub fn spawn(reporter: Arc<dyn Reporter>, failure_timeout: Duration) -> io::Result<Self> {
        let (sender, records) = mpsc::channel();
        let (acknowledger, acknowledgements) = mpsc::channel();
        let thread =
            std::thread::Builder::new().name("respare-events".into()).spawn(move || {
                for record in records {
                    reporter.report_event(record);
                    acknowledger.send(()).expect("the queue outlives its thread");
                }
            })?;
        Ok(Self {
            writer: Some((sender, thread)),
            acknowledgements,
            write_timeout: MAX_WRITE_TIMEOUT.min(failure_timeout / 16),
            unwritten_count: 0,
            is_behind: false,
        })
    }

    pub fn push_event(&mut self, record: EventRecord) {
        if let Some((sender, _)) = self.writer.as_ref().filter(|_| self.unwritten_count < CAPACITY)
        {
            self.unwritten_count += usize::from(sender.send(record).is_ok());
        }
    }

    /// Waits briefly for the writer, so that a decision is normally in the log before its effects.
    pub fn flush_events(&mut self) {
        let deadline =
            Instant::now() + if self.is_behind { Duration::ZERO } else { self.write_timeout };
        while self.unwritten_count > 0
            && self
                .acknowledgements
                .recv_timeout(deadline.saturating_duration_since(Instant::now()))
                .is_ok()
        {
            self.unwritten_count -= 1;
        }
        self.is_behind = self.unwritten_count > 0;
    }
}

impl Drop for EventQueue {
    fn drop(&mut self) {
        if let Some((sender, thread)) = self.writer.take() {
            drop(sender);
            // A panic of the writer has been reported already.
            let _ = thread.join();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Mutex;

    use respare_publisher::StdoutUpdate;
    use respare_types::event::Event;

    use super::*;

    #[derive(Default)]
    struct RecordingReporter(Mutex<Vec<Option<u64>>>);

    impl Reporter for RecordingReporter {
        fn report_event(&self, record: EventRecord) {
            self.0.lock().unwrap().push(record.sequence);
        }

        fn report_stdout(&self, _: StdoutUpdate) {}
    }

    #[test]
    fn blocked_writer_neither_blocks_the_caller_nor_loses_events() {
        let reporter = Arc::new(RecordingReporter::default());
        let mut queue = EventQueue::spawn(reporter.clone(), Duration::from_secs(2)).unwrap();
        let blocked = reporter.0.lock().unwrap();
        for sequence in 0..3 {
            queue.push_event(EventRecord::create_now(Event::JobStarted, Some(sequence)));
            queue.flush_events();
        }
        assert!(blocked.is_empty());
        drop((blocked, queue));
        assert_eq!(*reporter.0.lock().unwrap(), [Some(0), Some(1), Some(2)]);
    }
}
