//! Detects a job or a step that Slurm would end when a node fails.
//!
//! Slurm reports neither `--no-kill` flag, so this reads the command lines that could have set them.

use std::collections::HashMap;

use super::{SlurmStep, describe_batch_job, find_field, run_slurm_command};

/// Returns one warning for each missing option. It finds `srun` only on this host, which is the case
/// for task 0 of a batch job.
pub fn list_warnings(step: &SlurmStep) -> anyhow::Result<Vec<String>> {
    let show = |arguments: &[&str]| run_slurm_command("scontrol", arguments);
    let job_id = step.job_id.to_string();
    let mut warnings = Vec::new();
    let Some(job) = describe_batch_job(step.job_id)? else { return Ok(warnings) };
    let script = show(&["write", "batch_script", &job_id, "-"])?;
    let directives = script.lines().filter_map(|line| line.strip_prefix("#SBATCH"));
    let submit_line = job.lines().filter_map(|line| line.trim().strip_prefix("SubmitLine="));
    let words = directives
        .chain(submit_line)
        .flat_map(|line| line.split_whitespace().take_while(|word| !word.starts_with('#')));
    if !has_no_kill(words, std::env::var("SBATCH_NO_KILL").ok()) {
        warnings.push(
            "the job script lacks `#SBATCH --no-kill`; unless sbatch had that option, Slurm ends the \
             job when a node fails"
                .to_owned(),
        );
    }

    if step.is_one_per_node {
        return Ok(warnings);
    }
    let step = show(&["show", "step", &format!("{job_id}.{}", step.step_id)])?;
    if let Some(command_line) = read_srun_command_line(&step) {
        let config = show(&["show", "config"])?;
        let config = config.lines().filter_map(|line| line.split_once('='));
        let config = config.map(|(name, value)| (name.trim(), value.trim())).collect();
        let options: Vec<_> =
            command_line.split('\0').take_while(|&word| word != "agent").collect();
        warnings.extend(list_step_warnings(&options, &config, |name| std::env::var(name).ok()));
    }
    Ok(warnings)
}

fn read_srun_command_line(step: &str) -> Option<String> {
    let location = find_field(step, "SrunHost:Pid")?;
    let (host, pid) = location.rsplit_once(':')?;
    let is_local = host.split('.').next() == crate::host::get_host_name().split('.').next();
    std::fs::read_to_string(format!("/proc/{pid}/cmdline")).ok().filter(|_| is_local)
}

fn has_no_kill<'a>(words: impl Iterator<Item = &'a str>, variable: Option<String>) -> bool {
    let options =
        words.filter_map(|word| word.strip_prefix("--no-kill").or(word.strip_prefix("-k")));
    let value = options.last().map(|value| value.trim_start_matches('=').to_owned()).or(variable);
    value.is_some_and(|value| !["off", "no"].contains(&value.to_lowercase().as_str()))
}

fn list_step_warnings(
    options: &[&str],
    config: &HashMap<&str, &str>,
    get_variable: impl Fn(&str) -> Option<String>,
) -> Vec<String> {
    // The option overrides the variable, which overrides slurm.conf.
    let is_enabled = |long: &str, short: &str, variable: &str, parameter: &str| {
        let option = options.iter().enumerate().rev().find_map(|(index, word)| {
            let suffix = word.strip_prefix(long).or(word.strip_prefix(short))?;
            Some(match suffix.trim_start_matches('=') {
                "" => options.get(index + 1).copied().unwrap_or_default(),
                value => value,
            })
        });
        let value = option.map(str::to_owned).or(get_variable(variable));
        let value = value.as_deref().or(config.get(parameter).copied()).unwrap_or("0");
        !["0", "0 sec", "no"].contains(&value.to_lowercase().as_str())
    };
    let checks = [
        (
            !has_no_kill(options.iter().copied(), get_variable("SLURM_NO_KILL")),
            "--no-kill",
            "a node fails",
        ),
        (
            is_enabled("--kill-on-bad-exit", "-K", "SLURM_KILL_BAD_EXIT", "KillOnBadExit"),
            "--kill-on-bad-exit=0",
            "one of them is killed",
        ),
        (
            is_enabled("--wait", "-W", "SLURM_WAIT", "WaitTime"),
            "--wait=0",
            "one of them has exited",
        ),
    ];
    let missing = checks.into_iter().filter(|&(is_missing, ..)| is_missing);
    missing
        .map(|(_, option, cause)| {
            format!("srun lacks {option}, so Slurm ends all agents when {cause}")
        })
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn options_override_variables_and_the_configuration() {
        let strict = HashMap::from([("KillOnBadExit", "1"), ("WaitTime", "30 sec")]);
        let default = HashMap::from([("KillOnBadExit", "0"), ("WaitTime", "0 sec")]);
        for (options, config, variable, expected_count) in [
            ("srun", &strict, "", 3),
            ("srun --no-kill --kill-on-bad-exit=0 --wait=0", &strict, "", 0),
            ("srun -k -K0 -W 0", &strict, "", 0),
            ("srun -k", &default, "", 0),
            ("srun -k -K respare", &default, "", 1),
            ("srun", &default, "SLURM_NO_KILL", 0),
            ("srun --no-kill=off", &default, "SLURM_NO_KILL", 1),
            ("srun -k", &default, "SLURM_WAIT", 1),
        ] {
            let words: Vec<_> = options.split(' ').collect();
            let warnings =
                list_step_warnings(&words, config, |name| (name == variable).then(|| "1".into()));
            assert_eq!(warnings.len(), expected_count, "{options}: {warnings:?}");
        }
    }
}
