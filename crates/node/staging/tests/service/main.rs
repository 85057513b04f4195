//! Drives the output service directly, with shell scripts as ranks.

mod bypass;
mod identities;
mod listings;
mod name_reuse;
mod order;
mod other_writers;
mod overlay;
mod resolution;
mod static_tools;
mod temporary_files;
mod write_log;

use std::fs;
use std::io::Write;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{self, Receiver};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use respare_publisher::{StdoutSink, claim_output_directory};
use respare_staging::{OutputConfig, OutputEvent, OutputService, remove_undo_log};
use respare_types::event::Outcome;
use respare_types::ranks::GenerationPlan;
use respare_types::{Epoch, Generation, Incarnation, JobId, Peer, Rank};
use tempfile::TempDir;

/// The only worker of a job, with directories of its own.
struct Node {
    service: OutputService,
    /// It names the undo log in `$TMPDIR`, which the tests of one process share.
    job_id: JobId,
    events: Receiver<OutputEvent>,
    launch_directory: TempDir,
    output_directory: PathBuf,
    /// `PID/task/TID` of the thread that has sent the first event.
    output_thread: Arc<OnceLock<String>>,
}

impl Node {
    fn start() -> Self {
        Self::start_with_sink(None)
    }

    fn start_with_sink(stdout_sink: Option<StdoutSink>) -> Self {
        let launch_directory = tempfile::tempdir().unwrap();
        let output_directory = launch_directory.path().join("output");
        let job_id = JobId(rand::random());
        claim_output_directory(&output_directory, job_id, false).unwrap();
        fs::write(launch_directory.path().join("input"), "input\n").unwrap();
        let config = OutputConfig {
            output_directory: output_directory.clone(),
            job_id,
            launch_directory: Some(launch_directory.path().into()),
            unprotected_directories: vec![static_tools::TOOL_DIRECTORY.clone()],
            ram_directory: "/dev/shm".into(),
            stdout_sink,
        };
        let (sender, events) = mpsc::channel();
        let output_thread = Arc::<OnceLock<String>>::default();
        let thread = output_thread.clone();
        let on_event = move |event| {
            thread
                .get_or_init(|| fs::read_link("/proc/thread-self").unwrap().display().to_string());
            // No coordinator asks for further samples.
            if !matches!(event, OutputEvent::WritesSampled { .. }) {
                drop(sender.send(event));
            }
        };
        let service = OutputService::spawn(config, on_event).unwrap();
        Self { service, job_id, events, launch_directory, output_directory, output_thread }
    }

    fn launch_rank(&mut self, generation: u64, shared_file_system: bool, script: &str) -> Child {
        let plan = GenerationPlan {
            environment_changes: Default::default(),
            generation: Generation(generation),
            worker_index: 0,
            workers: vec![Peer {
                incarnation: Incarnation(1),
                address: ([127, 0, 0, 1], 0).into(),
            }],
            resume: None,
            undone_time: Default::default(),
            hold_first_call: false,
            shared_file_system,
        };
        self.service.start_generation(&plan, 0..1);
        self.launch_in_generation(script)
    }

    fn launch_in_generation(&mut self, script: &str) -> Child {
        let mut command = Command::new("sh");
        command.args(["-c", script]).current_dir(&self.launch_directory);
        command.stdin(Stdio::piped()).stderr(Stdio::piped());
        let stdout = self.service.configure_rank(Rank(0), &mut command).unwrap();
        command.stdout(stdout).spawn().unwrap()
    }

    fn receive_event(&self) -> OutputEvent {
        self.events.recv_timeout(Duration::from_secs(120)).unwrap()
    }

    fn seal(&self, epoch: u64) -> Vec<u8> {
        self.service.seal(Epoch(epoch), true);
        match self.receive_event() {
            OutputEvent::Sealed { record, .. } => record,
            event => panic!("expected a record, found {event:?}"),
        }
    }

    fn publish(&self, epoch: u64, record: Vec<u8>) {
        self.service.publish(Epoch(epoch), 0, record);
        assert!(matches!(self.receive_event(), OutputEvent::Published { .. }));
    }

    fn read_output(&self, name: &str) -> String {
        fs::read_to_string(self.output_directory.join(name)).unwrap()
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        remove_undo_log(self.job_id);
    }
}

#[test]
fn successor_without_shared_file_system_gets_the_whole_log() {
    let mut node = Node::start();
    node.launch_rank(0, false, "cat input; printf end").wait().unwrap();
    node.publish(1, node.seal(1));
    let successor = Node::start();
    successor.publish(2, node.seal(2));
    assert_eq!(successor.read_output("stdout/rank-0.log"), "input\nend");
}

#[test]
fn file_without_shared_file_system_is_a_configuration_error() {
    let mut node = Node::start();
    assert!(!node.launch_rank(0, false, "echo > result").wait().unwrap().success());
    let OutputEvent::Fatal(Outcome::Misconfigured(message)) = node.receive_event() else {
        panic!("expected a configuration error");
    };
    assert!(message.contains("\"result\"") && message.contains("shared file system"), "{message}");
}

#[test]
fn output_of_an_aborted_epoch_joins_the_next() {
    let mut node = Node::start();
    node.launch_rank(0, true, "echo printed; echo written > result").wait().unwrap();
    node.seal(1);
    node.service.discard(Epoch(1));
    node.service.discard(Epoch(2));
    assert!(!node.output_directory.join("result").exists());
    node.publish(3, node.seal(3));
    assert_eq!(node.read_output("result"), "written\n");
    assert_eq!(node.read_output("stdout/rank-0.log"), "printed\n");
}

#[test]
fn panic_of_the_publisher_is_a_fault_of_the_node() {
    let mut node = Node::start_with_sink(Some(Arc::new(|_| panic!("planted in the sink"))));
    node.launch_rank(0, true, "echo printed").wait().unwrap();
    node.service.publish(Epoch(1), 0, node.seal(1));
    let event = node.receive_event();
    assert!(matches!(event, OutputEvent::Panicked), "{event:?}");
}

#[test]
fn failed_round_ends_only_its_generation() {
    let mut node = Node::start();
    node.launch_rank(0, true, "echo old > result").wait().unwrap();
    let entries = fs::read_dir(node.output_directory.join(".respare")).unwrap().flatten();
    let mut paths = entries.map(|entry| entry.path().join("generation-0"));
    let workspace = paths.find(|path| path.exists()).unwrap();
    fs::remove_dir_all(&workspace).unwrap();
    std::os::unix::fs::symlink(&workspace, &workspace).unwrap();
    node.service.seal(Epoch(1), true);
    let event = node.receive_event();
    assert!(
        matches!(event, OutputEvent::RoundFailed { generation: Generation(0), .. }),
        "{event:?}"
    );

    node.launch_rank(1, true, "echo new > result").wait().unwrap();
    node.publish(2, node.seal(2));
    assert_eq!(node.read_output("result"), "new\n");
}

#[test]
fn returning_rank_damages_no_result_and_no_input() {
    let mut node = Node::start();
    let script = "exec 3>result 4>>input; echo opened >&2; read line; trap '' PIPE; echo stale; \
                  echo stale >&3; echo stale >&4; rm input; mv result moved; echo stale > result";
    let mut stale_rank = node.launch_rank(0, true, script);
    std::io::Read::read_exact(stale_rank.stderr.as_mut().unwrap(), &mut [0; 7]).unwrap();
    node.launch_rank(1, true, "cat input > result").wait().unwrap();
    stale_rank.stdin.take().unwrap().write_all(b"\n").unwrap();
    assert!(!stale_rank.wait_with_output().unwrap().status.success());

    node.publish(1, node.seal(1));
    assert_eq!(node.read_output("result"), "input\n");
    assert_eq!(node.read_output("stdout/rank-0.log"), "");
    assert_eq!(fs::read_dir(&node.output_directory).unwrap().count(), 3);
    assert_eq!(fs::read_to_string(node.launch_directory.path().join("input")).unwrap(), "input\n");
}

#[test]
fn common_tools_work_in_the_staged_directory() {
    let mut node = Node::start();
    let script = "set -e; mkdir -p a/b empty; cp input a/b/copy; sed -i s/in/out/ a/b/copy; \
                  tar cf archive.tar a; rm -r a; tar xf archive.tar; rm archive.tar; \
                  (cd a/b; cat ../../input copy > both); ln a/b/both link; touch stamp; \
                  find a -type f | sort; echo *";
    let output = node.launch_rank(0, true, script).wait_with_output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    node.publish(1, node.seal(1));
    let listing = "a/b/both\na/b/copy\na empty input link output stamp\n";
    assert_eq!(node.read_output("stdout/rank-0.log"), listing);
    assert_eq!(node.read_output("link"), "input\noutput\n");
    assert!(node.output_directory.join("empty").is_dir());
    assert_eq!(fs::read_dir(&node.launch_directory).unwrap().count(), 2);
}
