//! `--run-id`: a repeated command repeats the result of its run, takes it over, or starts it again.
//!
//! The record of a key is the directory `.respare/id-KEY`. Each file in it is created once, by an exclusive link.
//!
//! | File | Content |
//! |---|---|
//! | `command` | What all commands with this key have in common |
//! | `attempt-N*` | The N-th start; see [`attempt`] |
//! | `result` | The exit status on one line, and then stdout |

mod attempt;
mod stored_result;

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, ensure};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use respare_publisher::directory::HIDDEN_DIRECTORY;
use respare_slurm::shared_file::{find_value, propose_value};

use super::arguments::RunArguments;
use super::take_over::{TakeOver, is_take_over_possible};
use crate::console::print_diagnostic;
use crate::job_directory::repeat_during_outage;
pub use attempt::{Attempt, record_stop_request};
use attempt::{AttemptState, JobRecord};
use stored_result::StoredResult;

const ESCAPED_CHARACTERS: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.');
/// A file name has at most 255 bytes, and can get a suffix with the user id.
const MAX_ESCAPED_KEY_BYTES: usize = 230;
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// What a command has to do.
pub enum Continuation {
    /// It has printed the stored stdout.
    Exit(ExitCode),
    TakeOver(TakeOver),
    Start(Attempt),
}

pub struct RunRecord {
    key: String,
    directory: PathBuf,
}

pub fn parse_run_id(text: &str) -> anyhow::Result<String> {
    // An unset variable must not make all runs one.
    ensure!(!text.trim().is_empty(), "the key is empty");
    let length = utf8_percent_encode(text, ESCAPED_CHARACTERS).to_string().len();
    ensure!(
        length <= MAX_ESCAPED_KEY_BYTES,
        "the key takes {length} bytes in a file name, and the limit is {MAX_ESCAPED_KEY_BYTES}"
    );
    Ok(text.into())
}

/// Omits the options that differ between the batch jobs of one task, such as the hosts and `--events`.
fn describe_command(arguments: &RunArguments) -> anyhow::Result<String> {
    let options = &arguments.job;
    let mut words = vec![format!("--ranks={}", options.layout.ranks)];
    if let Some(path) = &options.requested_output_directory {
        words.push(format!("--output-directory={:?}", PathBuf::from_iter(path.components())));
    }
    if options.multi_prog {
        let digest = blake3::hash(&std::fs::read(&options.command[0])?);
        words.push(format!("--multi-prog(digest {:.16})", digest.to_hex()));
    }
    words.extend(options.command.iter().map(|word| format!("{word:?}")));
    Ok(words.join(" "))
}

impl RunRecord {
    pub fn open_record(key: &str, arguments: &RunArguments) -> anyhow::Result<Self> {
        let name = format!("id-{}", utf8_percent_encode(key, ESCAPED_CHARACTERS));
        // The record has the location and the permissions of a job directory.
        let mut options = arguments.job.clone();
        options.requested_output_directory = None;
        options
            .choose_output_directory(&name)
            .context("--run-id needs a writable launch directory")?;
        Ok(Self { key: key.into(), directory: options.output_directory })
    }

    /// Fails if the key belongs to another command. With `is_final`, it records this one if the key has none;
    /// a command that is refused at its start must not do that.
    pub fn check_command(&self, arguments: &RunArguments, is_final: bool) -> anyhow::Result<()> {
        let path = self.directory.join("command");
        if !is_final && find_value(&path)?.is_none() {
            return Ok(());
        }
        let command = describe_command(arguments).context("cannot read the --multi-prog file")?;
        let first_command = propose_value(&path, &command)?;
        ensure!(
            first_command == command,
            "--run-id {:?} belongs to the command {first_command}, and this is {command}; choose \
             another key, or remove {}",
            self.key,
            self.directory.display()
        );
        Ok(())
    }

    /// Waits while the run starts or ends. A new attempt gets the job directory `job_name`.
    pub fn choose_continuation(
        &self,
        arguments: &mut RunArguments,
        job_name: &str,
    ) -> anyhow::Result<Continuation> {
        let output_directory = arguments.job.requested_output_directory.clone();
        let output_directory = std::path::absolute(
            output_directory.unwrap_or(Path::new(HIDDEN_DIRECTORY).join(job_name)),
        )?;
        let mut is_wait_reported = false;
        loop {
            let (attempt, state) = self.inspect_last_attempt(arguments)?;
            self.check_command(arguments, false)?;
            // A launcher stores the result before it removes what `state` was read from.
            if let Some(exit_code) = self.print_result(arguments, &state)? {
                return Ok(Continuation::Exit(exit_code));
            }
            match state {
                AttemptState::Unfinished => {
                    if let Some(attempt) = attempt.claim_next(&output_directory)? {
                        return Ok(Continuation::Start(attempt));
                    }
                }
                AttemptState::Running(Some(job)) if is_take_over_possible(&arguments.job) => {
                    let mut options = arguments.job.clone();
                    options.requested_output_directory = Some(job.output_directory);
                    if let Some(take_over) = TakeOver::find_job(&mut options)? {
                        print_diagnostic(&format!("run {:?} is running; taking it over", self.key));
                        arguments.job.output_directory = options.output_directory;
                        return Ok(Continuation::TakeOver(take_over));
                    }
                }
                _ if std::mem::replace(&mut is_wait_reported, true) => {}
                _ => print_diagnostic(&format!(
                    "waiting for the earlier command of run {:?}",
                    self.key
                )),
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    fn inspect_last_attempt(
        &self,
        arguments: &RunArguments,
    ) -> anyhow::Result<(Attempt, AttemptState)> {
        repeat_during_outage(arguments.job.get_unrecoverable_timeout(), || {
            let attempt = Attempt::find_last(&self.directory)?;
            let state = attempt.read_state()?;
            Ok((attempt, state))
        })
    }

    /// For a command whose take-over has come too late. Returns `None` unless the run has finished.
    pub fn print_missed_result(
        &self,
        arguments: &RunArguments,
    ) -> anyhow::Result<Option<ExitCode>> {
        loop {
            let (_, state) = self.inspect_last_attempt(arguments)?;
            let exit_code = self.print_result(arguments, &state)?;
            if exit_code.is_some() || !matches!(state, AttemptState::Running(_)) {
                return Ok(exit_code);
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    /// Returns `None` unless the run has finished.
    fn print_result(
        &self,
        arguments: &RunArguments,
        state: &AttemptState,
    ) -> anyhow::Result<Option<ExitCode>> {
        if let AttemptState::Finished(job, exit_status) = state {
            self.store_result(arguments, job, *exit_status)?;
        }
        let Some(result) = StoredResult::open(&self.directory)? else { return Ok(None) };
        print_diagnostic(&format!(
            "run {:?} has already finished with status {}; to run it again, remove {}",
            self.key,
            result.exit_status,
            self.directory.display()
        ));
        result.print_stdout().map(Some)
    }

    fn store_result(
        &self,
        arguments: &RunArguments,
        job: &JobRecord,
        exit_status: u8,
    ) -> anyhow::Result<()> {
        StoredResult::store(&self.directory, job, exit_status, arguments.node.label_stdout.clone())
            .with_context(|| {
                format!("cannot store the result of --run-id in {}", self.directory.display())
            })
    }

    /// Call it once the job's end is recorded, and before its journal or its directory is removed.
    pub fn conclude_attempt(&self, arguments: &RunArguments) -> anyhow::Result<()> {
        match Attempt::find_last(&self.directory)?.read_state()? {
            AttemptState::Finished(job, exit_status) => {
                self.store_result(arguments, &job, exit_status)
            }
            _ => Ok(()),
        }
    }
}
