//! The PBS job in which `respare run` is called: its hosts, its failure policy and its walltime.

use std::collections::BTreeMap;
use std::process::{Command, Stdio};
use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};

use crate::host_file::{Host, read_host_file};

/// It starts a task of the job on another host, without a shell.
pub const REMOTE_START_PROGRAM: &str = "pbs_tmrsh";
/// The hosts report the used walltime every 2 minutes by default.
const MAX_USAGE_AGE: Duration = Duration::from_secs(5 * 60);

/// Returns `None` outside a PBS job. Slurm's `qsub` wrapper sets PBS's variables too.
pub fn read_job_id() -> Option<String> {
    std::env::var("PBS_JOBID").ok().filter(|_| std::env::var_os("SLURM_JOB_ID").is_none())
}

/// Returns no hosts outside the script of a PBS job.
pub fn read_hosts() -> anyhow::Result<Vec<Host>> {
    let Some(path) = read_job_id().and(std::env::var_os("PBS_NODEFILE")) else {
        return Ok(Vec::new());
    };
    read_host_file(path.as_ref()).with_context(|| {
        format!("cannot use PBS_NODEFILE {}; pass --local to run on this host", path.display())
    })
}

/// What `qstat -f` shows of a job.
pub struct JobAttributes(BTreeMap<String, String>);

impl JobAttributes {
    pub fn query_server(job_id: &str) -> anyhow::Result<Self> {
        let mut qstat = Command::new("qstat");
        let output = qstat.args(["-f", job_id]).env("TZ", "UTC0").stdin(Stdio::null()).output();
        let output = output.context("cannot run qstat; add PBS's commands to PATH")?;
        let errors = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "qstat failed: {}", errors.trim());
        Ok(Self::parse_text(&String::from_utf8_lossy(&output.stdout)))
    }

    /// A line that begins with a tab continues the value before it.
    fn parse_text(text: &str) -> Self {
        let text = text.replace("\n\t", "");
        let pairs = text.lines().filter_map(|line| line.strip_prefix("    ")?.split_once(" = "));
        Self(pairs.map(|(name, value)| (name.into(), value.trim().into())).collect())
    }

    /// Returns whether the job continues after the failure of a host other than its first.
    pub fn tolerates_node_failures(&self) -> bool {
        self.0.get("tolerate_node_failures").is_some_and(|value| value == "all")
    }

    /// Returns the CPUs that the job has on its smallest host. `exec_host` is like `n1/0*4+n2/1`.
    pub fn count_cpus_per_host(&self) -> Option<u32> {
        let mut cpu_counts = BTreeMap::<&str, u32>::new();
        for chunk in self.0.get("exec_host")?.split('+') {
            let (host, share) = chunk.split_once('/')?;
            let count = share.split_once('*').map_or(Some(1), |(_, count)| count.parse().ok())?;
            *cpu_counts.entry(host).or_default() += count;
        }
        cpu_counts.into_values().min().filter(|&count| count > 0)
    }

    fn get_duration(&self, name: &str) -> anyhow::Result<Option<Duration>> {
        let parse_duration = |text: &String| {
            let add_field = |sum: u64, field: &str| Some(60 * sum + field.parse::<u64>().ok()?);
            let seconds = text.split(':').try_fold(0, add_field);
            seconds.with_context(|| format!("qstat shows {name} = {text}; expected HH:MM:SS"))
        };
        Ok(self.0.get(name).map(parse_duration).transpose()?.map(Duration::from_secs))
    }

    /// Returns the remaining time and the walltime limit, or `None` for a job without a limit.
    pub fn compute_remaining_time(
        &self,
        now: SystemTime,
    ) -> anyhow::Result<Option<(Duration, Duration)>> {
        let Some(limit) = self.get_duration("Resource_List.walltime")? else { return Ok(None) };
        let start_text = self.0.get("stime").context("qstat shows no stime")?;
        let start_time = httpdate::parse_http_date(start_text)
            .with_context(|| format!("qstat shows stime = {start_text}"))?;
        let elapsed = now.duration_since(start_time).unwrap_or_default();
        // A suspension does not count as walltime.
        let used = self.get_duration("resources_used.walltime")?;
        let elapsed = used.map_or(elapsed, |used| elapsed.clamp(used, used + MAX_USAGE_AGE));
        Ok(Some((limit.saturating_sub(elapsed), limit)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const QSTAT_TEXT: &str = "Job Id: 7.server\n    resources_used.walltime = 00:10:00\n    \
        exec_host = n1/0*4+n2/0*2+n\n\t2/1*2+n3/0*8\n    Resource_List.walltime = 48:00:00\n    \
        stime = Thu Jan  1 01:00:00 1970\n    tolerate_node_failures = all\n";

    #[test]
    fn reads_wrapped_attributes() {
        let attributes = JobAttributes::parse_text(QSTAT_TEXT);
        assert_eq!(attributes.count_cpus_per_host(), Some(4));
        assert!(attributes.tolerates_node_failures());
        let text = QSTAT_TEXT.replace("= all", "= job_start");
        assert!(!JobAttributes::parse_text(&text).tolerates_node_failures());
    }

    #[test]
    fn remaining_time_omits_suspensions() {
        let attributes = JobAttributes::parse_text(QSTAT_TEXT);
        for (minutes_since_start, expected_used_minutes) in [(11, 11), (600, 15), (2, 10)] {
            let now = SystemTime::UNIX_EPOCH + Duration::from_mins(60 + minutes_since_start);
            let (remaining, limit) = attributes.compute_remaining_time(now).unwrap().unwrap();
            assert_eq!(limit, Duration::from_hours(48));
            assert_eq!(limit - remaining, Duration::from_mins(expected_used_minutes));
        }
    }
}
