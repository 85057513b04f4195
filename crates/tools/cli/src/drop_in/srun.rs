//! The flags of `srun`.

use std::ffi::OsString;

use anyhow::{Context, anyhow, bail, ensure};
use clap::{Parser, value_parser};

use super::mpiexec::parse_binding;
use super::{Section, Translation, format_first_line};

#[derive(Parser)]
#[command(no_binary_name = true, disable_help_flag = true, args_override_self = true)]
struct SrunFlags {
    #[arg(short = 'n', long, value_parser = value_parser!(u32).range(1..))]
    ntasks: Option<u32>,
    #[arg(short = 'N', long, value_parser = value_parser!(u32).range(1..))]
    nodes: Option<u32>,
    #[arg(long, alias = "tasks-per-node", value_parser = value_parser!(u32).range(1..))]
    ntasks_per_node: Option<u32>,
    #[arg(short = 'c', long, value_parser = value_parser!(u32).range(1..))]
    cpus_per_task: Option<u32>,
    #[arg(short = 'D', long)]
    chdir: Option<OsString>,
    #[arg(short = 'l', long)]
    label: bool,
    #[arg(long)]
    multi_prog: bool,
    #[arg(long)]
    mpi: Option<String>,
    #[arg(long, alias = "cpu_bind")]
    cpu_bind: Vec<String>,
    #[arg(short = 'm', long)]
    distribution: Option<String>,
    #[arg(long)]
    export: Option<String>,
    #[arg(long, require_equals = true, num_args = 0..=1, default_missing_value = "ALL")]
    propagate: Option<String>,
    // respare always does what the remaining flags ask for.
    #[arg(short = 'K', long, require_equals = true, num_args = 0..=1, value_parser = ["1"])]
    kill_on_bad_exit: Option<String>,
    #[arg(long, value_parser = ["nomultithread", "compute_bound"])]
    hint: Option<String>,
    #[arg(short = 'k', long, aliases = ["overlap", "whole"])]
    no_kill: bool,
    #[arg(trailing_var_arg = true)]
    command: Vec<OsString>,
}

pub fn translate_srun(words: &[OsString]) -> anyhow::Result<Translation> {
    let mut translation = Translation::default();
    let is_heterogeneous = words.iter().any(|word| word == ":");
    for words in words.split(|word| word == ":") {
        let flags = SrunFlags::try_parse_from(words).map_err(|error| {
            anyhow!("`respare srun` cannot honour a flag: {}", format_first_line(&error))
        })?;
        if flags.multi_prog {
            ensure!(
                flags.chdir.is_none() && !is_heterogeneous,
                "`respare srun` cannot honour --multi-prog together with --chdir or a colon"
            );
            translation.options.push("--multi-prog".into());
        }
        flags.apply_job_flags(&mut translation)?;
        translation.sections.push(flags.into_section(is_heterogeneous)?);
    }
    Ok(translation)
}

impl SrunFlags {
    fn apply_job_flags(&self, translation: &mut Translation) -> anyhow::Result<()> {
        let describe_refusal =
            |name, value| format!("`respare srun` cannot honour --{name}={value}");
        if self.label {
            translation.label = Some("%Wt: ");
        }
        for value in &self.cpu_bind {
            for unit in value.split(',').filter(|it| !["v", "verbose", "q", "quiet"].contains(it)) {
                let binding =
                    parse_binding(unit).with_context(|| describe_refusal("cpu-bind", value))?;
                translation.set_option("bind", binding);
            }
        }
        if let Some(value) = &self.distribution {
            // The later fields only order the ranks on a node's sockets.
            let is_block = matches!(value.split([':', ',']).next(), Some("block" | "*"));
            ensure!(
                is_block,
                "{}; ranks fill the nodes in blocks",
                describe_refusal("distribution", value)
            );
        }
        match &self.mpi {
            Some(name) if name == "cray_shasta" => {
                translation.set_option("mpi-launcher", "srun --mpi=cray_shasta")
            }
            // The ranks are offered both interfaces.
            Some(name) if name.starts_with("pmix") || name == "pmi2" || name == "none" => {}
            Some(name) => bail!(describe_refusal("mpi", name)),
            None => {}
        }
        let mut set_variable =
            |name: &str, value: &str| translation.variables.push((name.into(), value.into()));
        if let Some(count) = self.cpus_per_task {
            set_variable("SLURM_CPUS_PER_TASK", &count.to_string());
            set_variable("SRUN_CPUS_PER_TASK", &count.to_string());
        }
        self.propagate.iter().for_each(|limits| set_variable("SLURM_PROPAGATE", limits));
        if let Some(value) = &self.export {
            let exports_all = value.split(',').any(|item| item.eq_ignore_ascii_case("ALL"));
            ensure!(
                exports_all && !value.contains(['"', '\'']),
                "{}; it needs ALL, and no quotes",
                describe_refusal("export", value)
            );
            set_variable("SRUN_EXPORT_ENV", "ALL");
            for (name, value) in value.split(',').filter_map(|item| item.split_once('=')) {
                set_variable(name, value);
            }
        }
        Ok(())
    }

    fn into_section(self, is_heterogeneous: bool) -> anyhow::Result<Section> {
        let read_job_count = || std::env::var("SLURM_NTASKS").ok()?.parse().ok();
        let rank_count = (self.ntasks)
            .or(self.nodes.zip(self.ntasks_per_node).and_then(|(nodes, it)| nodes.checked_mul(it)))
            .or_else(|| read_job_count().filter(|&count| count > 0 && !is_heterogeneous));
        let mut ranks_per_node = self.ntasks_per_node;
        if let Some((node_count, rank_count)) = self.nodes.zip(rank_count) {
            let count = *ranks_per_node.get_or_insert(rank_count.div_ceil(node_count));
            ensure!(
                rank_count.div_ceil(count) == node_count
                    && (self.ntasks_per_node.is_some() || rank_count % node_count == 0),
                "`respare srun` cannot honour --nodes={node_count} with {rank_count} ranks, since it fills \
                 each worker before the next; pass only --ntasks-per-node"
            );
        }
        let options = self.chdir.into_iter().flat_map(|path| ["-wdir".into(), path]).collect();
        Ok(Section { rank_count, ranks_per_node, options, command: self.command })
    }
}
