//! `respare mpiexec` and `respare srun`: `respare run` for the command lines that workflow managers build.

mod mpiexec;
mod srun;

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::process::ExitCode;

use anyhow::{Context, ensure};

pub use mpiexec::translate_mpiexec;
pub use srun::translate_srun;

const OPTIONS_VARIABLE: &str = "RESPARE_OPTIONS";

#[derive(clap::Args)]
pub struct DropInArguments {
    /// The launcher's flags, the program and its arguments. A flag that respare cannot honour is refused.
    /// The variable RESPARE_OPTIONS can have options of `respare run`.
    #[arg(
        value_name = "ARGUMENT",
        required = true,
        trailing_var_arg = true,
        allow_hyphen_values = true
    )]
    words: Vec<OsString>,
}

/// The part of a command line between two colons.
#[derive(Default)]
struct Section {
    rank_count: Option<u32>,
    ranks_per_node: Option<u32>,
    /// Further options of the colon form.
    options: Vec<OsString>,
    command: Vec<OsString>,
}

/// What a launcher's command line means for `respare run`.
#[derive(Default)]
pub struct Translation {
    options: Vec<OsString>,
    variables: Vec<(OsString, OsString)>,
    sections: Vec<Section>,
    /// The format of `--label-stdout`, in which `%W` stands for the width of the last rank.
    label: Option<&'static str>,
}

impl Translation {
    /// Replaces an earlier value, as launchers do with a repeated flag.
    fn set_option(&mut self, name: &str, value: impl Into<OsString>) {
        let prefix = format!("--{name}=");
        self.options.retain(|word| !word.as_encoded_bytes().starts_with(prefix.as_bytes()));
        self.options.push(OsString::from_iter([prefix.into(), value.into()]));
    }

    /// Returns the arguments of `respare run`.
    fn list_arguments(mut self) -> anyhow::Result<Vec<OsString>> {
        ensure!(self.sections.iter().all(|it| !it.command.is_empty()), "a program is missing");
        let rank_counts = self.sections.iter().map(|section| section.rank_count.map(u64::from));
        let rank_count: u64 = rank_counts.sum::<Option<_>>().context(
            "each program needs -n, since the job's hosts include those for the parity and the spares",
        )?;
        self.set_option("ranks", rank_count.to_string());
        if let Some(label) = self.label {
            let width = (rank_count - 1).to_string().len();
            self.set_option("label-stdout", label.replace("%W", &format!("%{width}")));
        }
        // Launchers apply it to all programs if only the first has it.
        if self.sections[1..].iter().all(|section| section.ranks_per_node.is_none())
            && let Some(count) = self.sections[0].ranks_per_node.take()
        {
            self.set_option("ranks-per-node", count.to_string());
        }
        let is_multi_prog = self.options.iter().any(|word| word == "--multi-prog");
        let mut words = self.options;
        for (index, section) in self.sections.into_iter().enumerate() {
            words.push(if index == 0 { "--" } else { ":" }.into());
            let counts = [("-n", section.rank_count), ("-ppn", section.ranks_per_node)];
            for (name, count) in counts.into_iter().filter(|_| !is_multi_prog) {
                words.extend(count.into_iter().flat_map(|it| [name.into(), it.to_string().into()]));
            }
            words.extend(section.options.into_iter().chain(section.command));
        }
        Ok(words)
    }
}

/// Replaces this process by the `respare run` that `translate_words` derives from `arguments`.
pub fn execute_run(
    arguments: &DropInArguments,
    translate_words: fn(&[OsString]) -> anyhow::Result<Translation>,
) -> anyhow::Result<ExitCode> {
    let mut translation = translate_words(&arguments.words)?;
    let text = std::env::var_os(OPTIONS_VARIABLE).unwrap_or_default();
    let own_options = text.to_str().and_then(shlex::split).with_context(|| {
        format!("{OPTIONS_VARIABLE} is {text:?}; expected UTF-8 words with closed quotes")
    })?;
    check_own_options(&own_options)?;
    let mut command = crate::executables::create_own_command()?;
    command.envs(std::mem::take(&mut translation.variables));
    command.arg("run").args(own_options).args(translation.list_arguments()?);
    Err(command.exec()).context("cannot start `respare run`")
}

/// A word that belongs to no option would become the program, with the translation as its arguments.
fn check_own_options(words: &[String]) -> anyhow::Result<()> {
    let parser = <crate::run::RunArguments as clap::Args>::augment_args(clap::Command::new("run"));
    let parser = parser.no_binary_name(true).mut_args(|argument| argument.required(false));
    let matches = parser.try_get_matches_from(words).map_err(|error| {
        anyhow::anyhow!("{OPTIONS_VARIABLE} is invalid: {}", format_first_line(&error))
    })?;
    let stray_word = matches.get_raw("command").and_then(|mut words| words.next());
    let stray_word = stray_word.or(words.last().filter(|word| *word == "--").map(AsRef::as_ref));
    stray_word.map_or(Ok(()), |word| {
        anyhow::bail!("{OPTIONS_VARIABLE} has {word:?}, which is no option of `respare run`")
    })
}

/// Omits the usage, which would be that of another command.
pub fn format_first_line(error: &clap::Error) -> String {
    let text = error.to_string();
    text.lines().next().unwrap_or_default().trim_start_matches("error: ").to_owned()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the variables and the arguments, or the error.
    fn translate_line(line: &str) -> String {
        let words = Vec::from_iter(line.split(' ').map(OsString::from));
        let translate_words = if words[0] == "srun" { translate_srun } else { translate_mpiexec };
        let result = translate_words(&words[1..]).and_then(|mut translation| {
            let variables = std::mem::take(&mut translation.variables).into_iter();
            let variables = variables.map(|(name, value)| [name, value].join("=".as_ref()));
            Ok(Vec::from_iter(variables.chain(translation.list_arguments()?)).join(" ".as_ref()))
        });
        result.map_or_else(|error| format!("{error:#}"), |line| line.into_string().unwrap())
    }

    #[test]
    fn translates_the_lines_of_workflow_managers() {
        for (line, expected) in [
            (
                "mpiexec --mca io ompio -wdir /w/a -np 4 -map-by ppr:2:node /w/a/x : -wdir /w/b -np 1 --map-by=ppr:1:node:PE=2 y -n",
                "OMPI_MCA_io=ompio --ranks=5 -- -n 4 -ppn 2 -wdir /w/a /w/a/x : -n 1 -ppn 1 -wdir /w/b y -n",
            ),
            (
                "mpiexec --bind-to core --bind-to none -npernode 2 -x A -env B 1 -genv C -2 -n 2 a : -n 2 b",
                "C=-2 --bind=none --ranks=4 --ranks-per-node=2 -- -n 2 -x A -env B 1 a : -n 2 b",
            ),
            (
                "mpiexec --label --line-buffer -n 12 --machinefile hosts --oversubscribe -- a --label",
                "--host-file=hosts --ranks=12 --label-stdout=%t:  -- -n 12 a --label",
            ),
            (
                "srun --label -n12 -c 2 --cpu_bind=sockets --cpu_bind=verbose --kill-on-bad-exit --mpi=pmix_v3 a -l",
                "SLURM_CPUS_PER_TASK=2 SRUN_CPUS_PER_TASK=2 --bind=numa --ranks=12 --label-stdout=%2t:  -- -n 12 a -l",
            ),
            (
                "srun -N 2 --ntasks-per-node=4 -m block:cyclic --export=ALL,A=1=2 --multi-prog conf x",
                "SRUN_EXPORT_ENV=ALL A=1=2 --multi-prog --ranks=8 --ranks-per-node=4 -- conf x",
            ),
            (
                "srun --chdir /w -n 8 --nodes=2 a : -D /v -n 1 -N1 b",
                "--ranks=9 -- -n 8 -ppn 4 -wdir /w a : -n 1 -ppn 1 -wdir /v b",
            ),
        ] {
            assert_eq!(translate_line(line), expected);
        }
    }

    #[test]
    fn refusals_name_the_flag() {
        for (line, expected) in [
            ("mpiexec -n 2 --timeout 5 a", "cannot honour --timeout"),
            ("mpiexec -n 2 --map-by node a", "cannot honour --map-by node"),
            ("mpiexec -n 2 --map-by ppr:2:node:SPAN a", "cannot honour --map-by ppr:2:node:SPAN"),
            ("mpiexec -n 2 --bind-to l3cache a", "cannot honour --bind-to l3cache"),
            (
                "mpiexec -n 2 --mca rmaps_base_mapping_policy node a",
                "--mca rmaps_base_mapping_policy",
            ),
            ("mpiexec -n 0 a", "-n needs a positive number"),
            ("mpiexec -np", "-np lacks its value"),
            ("mpiexec -n 2", "a program is missing"),
            ("mpiexec -n 2 a : b", "each program needs -n"),
            ("srun -n 2 --output=log a", "'--output'"),
            ("srun -n 2 -m cyclic a", "cannot honour --distribution=cyclic"),
            ("srun -n 2 --kill-on-bad-exit=0 a", "--kill-on-bad-exit"),
            ("srun -n 2 --cpu-bind=map_cpu:0,4 a", "cannot honour --cpu-bind=map_cpu:0,4"),
            ("srun -n 2 --export=NONE a", "cannot honour --export=NONE"),
            ("srun -n 10 -N 4 a", "cannot honour --nodes=4"),
            ("srun -n 2 -D /w --multi-prog conf", "--multi-prog"),
        ] {
            let message = translate_line(line);
            assert!(message.contains(expected), "{line}: {message}");
        }
    }

    #[test]
    fn own_options_cannot_name_a_program() {
        let check_text = |text| check_own_options(&shlex::split(text).unwrap());
        assert!(check_text("").is_ok() && check_text("--parity 1 --on-finish 'a b'").is_ok());
        for (text, expected) in [
            ("parity 1", "\"parity\""),
            ("--parity", "--parity"),
            ("--", "\"--\""),
            ("--no", "--no"),
        ] {
            assert!(check_text(text).unwrap_err().to_string().contains(expected), "{text}");
        }
    }
}
