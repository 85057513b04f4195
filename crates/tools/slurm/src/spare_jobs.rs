//! `--spares-on-demand`: Slurm jobs of one node, each of which adds a spare to the running job.

use std::ffi::{OsStr, OsString};
use std::fs::{self, DirBuilder, File};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::Context;
use respare_publisher::directory::{generate_unique_name, list_directory};

use crate::allocation::{read_number, read_smallest_cpu_count};
use crate::command::{query_job, read_output, run_slurm_command};
use crate::lifetime::query_remaining_time;
use crate::shared_file::get_slurm_directory;
use crate::variables::{create_script_command, matches_any, remove_variables};

const NAME_PREFIX: &str = "respare-spare";
const SCRIPT_NAME: &str = "spare.sh";
/// The fields of `squeue` that a spare job copies, with their options of `sbatch`.
const COPIED_FIELDS: [(&str, &str); 7] = [
    ("%P", "--partition"),
    ("%a", "--account"),
    ("%q", "--qos"),
    ("%v", "--reservation"),
    ("%w", "--wckey"),
    ("%f", "--constraint"),
    ("%x", "--exclude"),
];
/// Without `--exclusive`, a spare could share a host with another node of the job, and fail with it.
const SCRIPT_HEADER: &str = "#!/bin/sh
#SBATCH --nodes=1 --ntasks=1 --exclusive --no-kill --no-requeue --export=ALL --output=%j.out
";

/// The spare jobs of one `respare run`.
pub struct SpareJobs {
    /// It holds their script and their logs. Its unique file name is their job name.
    pub directory: PathBuf,
}

/// Returns a command line in which `sh` takes each of `words` literally.
pub fn format_shell_command(
    words: impl IntoIterator<Item: AsRef<OsStr>>,
) -> anyhow::Result<OsString> {
    let words = Vec::from_iter(words);
    let line = shlex::bytes::try_join(words.iter().map(|word| word.as_ref().as_bytes()))?;
    Ok(OsStr::from_bytes(&line).into())
}

/// Returns the options of `sbatch` for a node like those of the job whose script runs this process.
pub fn list_node_options(slurm_job_id: u32) -> anyhow::Result<Vec<String>> {
    let format = COPIED_FIELDS.map(|(field, _)| field).join("\t");
    let line = query_job(slurm_job_id, &format)?.context("squeue does not list this job")?;
    let mut options = convert_fields(&line);
    let cpu_count = read_smallest_cpu_count();
    options.push(format!("--cpus-per-task={cpu_count}"));
    let megabytes = read_number("SLURM_MEM_PER_CPU").map(|megabytes| megabytes * cpu_count);
    options.extend(megabytes.map(|megabytes| format!("--mem={megabytes}")));
    options.extend(std::env::var("SLURM_MEM_PER_NODE").map(|value| format!("--mem={value}")));
    if let Ok(count) = std::env::var("SLURM_GPUS_ON_NODE") {
        // That variable lacks the type, and another one can compute other bits.
        let gpus = crate::gpus::query_node_gpus(slurm_job_id)?.filter(|gpus| gpus.contains(':'));
        options.push(format!("--gpus-per-node={}", gpus.unwrap_or(count)));
    }
    Ok(options)
}

/// `line` has the values of [`COPIED_FIELDS`].
fn convert_fields(line: &str) -> Vec<String> {
    // An asterisk marks the default wckey.
    let is_set = |value: &str| !["", "(null)"].contains(&value) && !value.starts_with('*');
    let pairs = COPIED_FIELDS.iter().zip(line.split('\t')).filter(|(_, value)| is_set(value));
    pairs.map(|((_, option), value)| format!("{option}={value}")).collect()
}

/// Lists the spare jobs of every launch that has used `output_directory`.
pub fn list_spare_jobs(output_directory: &Path) -> Vec<SpareJobs> {
    let paths = list_directory(&get_slurm_directory(output_directory)).unwrap_or_default();
    let all_jobs = paths.into_iter().map(|directory| SpareJobs { directory });
    all_jobs.filter(|jobs| jobs.get_job_name().starts_with(NAME_PREFIX)).collect()
}

impl SpareJobs {
    pub fn new(output_directory: &Path) -> std::io::Result<Self> {
        let parent = std::path::absolute(get_slurm_directory(output_directory))?;
        Ok(Self { directory: parent.join(generate_unique_name(NAME_PREFIX)) })
    }

    /// Does what [`Self::format_cancel_command`] does.
    pub fn withdraw_queued_jobs(&self) -> anyhow::Result<()> {
        run_slurm_command("scancel", &["--state=PENDING", "--name", &self.get_job_name()]).map(drop)
    }

    /// Writes the script with which each spare job runs `command` in the current directory.
    pub fn write_script(&self, command: &[OsString]) -> anyhow::Result<()> {
        let mut script = OsString::from(SCRIPT_HEADER);
        // `sh` would drop variables, but an agent that joins adopts those of the job.
        script.push(format_shell_command([Path::new("cd"), &std::env::current_dir()?])?);
        script.extend([" && exec ".as_ref(), &*format_shell_command(command)?, "\n".as_ref()]);
        let path = self.directory.join(SCRIPT_NAME);
        // The script is submitted again and again, so nobody else may edit it.
        fs::create_dir_all(self.directory.parent().expect("the directory has a parent"))
            .and_then(|()| DirBuilder::new().mode(0o700).create(&self.directory))
            .and_then(|()| fs::write(&path, script.as_bytes()))
            .with_context(|| format!("cannot write {}", path.display()))
    }

    fn get_job_name(&self) -> String {
        self.directory.file_name().unwrap_or_default().to_string_lossy().into_owned()
    }

    /// Returns the file whose modification time tells when a request last relied on `spare_job`.
    fn get_request_path(&self, spare_job: &str) -> PathBuf {
        self.directory.join(format!("{spare_job}.requested"))
    }

    /// Returns a queued job whose request has reached `timeout`. It keeps its position in the queue.
    fn find_overdue_job(&self, timeout: Duration) -> anyhow::Result<Option<String>> {
        let name = self.get_job_name();
        let arguments = ["--noheader", "--me", "--states=PENDING", "--format=%A", "--name", &name];
        let read_age =
            |job| self.get_request_path(job).metadata().ok()?.modified().ok()?.elapsed().ok();
        // The timeout has begun before the submission, and on another clock.
        let is_overdue = |age| age >= timeout.mul_f64(0.75);
        let jobs = run_slurm_command("squeue", &arguments)?;
        Ok(jobs.lines().find(|&job| read_age(job).is_some_and(is_overdue)).map(Into::into))
    }

    /// Requests one node for the remaining time of the job `main_job_id`.
    pub fn request_node(
        &self,
        main_job_id: u32,
        timeout: Duration,
        node_options: &[String],
    ) -> anyhow::Result<()> {
        let requested_at = SystemTime::now();
        let spare_job = match self.find_overdue_job(timeout)? {
            Some(spare_job) => spare_job,
            None => self.submit_job(main_job_id, node_options)?,
        };
        // Without the file, the job may get one spare too many.
        let _ = File::create(self.get_request_path(&spare_job))
            .and_then(|file| file.set_modified(requested_at));
        Ok(())
    }

    /// Returns the id of the new job.
    fn submit_job(&self, main_job_id: u32, node_options: &[String]) -> anyhow::Result<String> {
        let mut sbatch = create_script_command("sbatch");
        // They describe the main job, and `sbatch` would take them as options or pass them on.
        remove_variables(&mut sbatch, |name| {
            matches_any(name, "SLURM* SBATCH_* SRUN_*")
                && !matches_any(name, "SLURM_CONF* SLURM_JWT")
        });
        sbatch.args(["--parsable", "--job-name", &self.get_job_name()]);
        if let Some((remaining, limit)) = query_remaining_time(main_job_id)? {
            // The stop margin of the spare job must come after that of the main job.
            let minutes = (remaining.as_secs() / 60 + 2).min(limit.as_secs().div_ceil(60));
            sbatch.arg(format!("--time={minutes}"));
        }
        let output =
            read_output(sbatch.args(node_options).arg(SCRIPT_NAME).current_dir(&self.directory))?;
        // In a federation, the cluster's name follows.
        Ok(output.split(';').next().unwrap_or_default().into())
    }

    /// Returns the command that withdraws the jobs which have not started. The others end by themselves.
    pub fn format_cancel_command(&self) -> anyhow::Result<OsString> {
        format_shell_command(["scancel", "--state=PENDING", "--name", &self.get_job_name()])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_fields_that_are_set_become_options() {
        assert_eq!(
            convert_fields("compute\tocean\t(null)\t(null)\t*default\tib&(a|b)"),
            ["--partition=compute", "--account=ocean", "--constraint=ib&(a|b)"]
        );
        assert_eq!(
            convert_fields("all\t(null)\tlong\tcampaign\tkey\t(null)\tn[1-2]"),
            [
                "--partition=all",
                "--qos=long",
                "--reservation=campaign",
                "--wckey=key",
                "--exclude=n[1-2]"
            ]
        );
    }
}
