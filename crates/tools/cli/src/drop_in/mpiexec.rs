//! The flags of the `mpiexec` of Open MPI, MPICH, Intel MPI and Cray's PALS. They have one or two dashes.

use std::collections::BTreeSet;
use std::ffi::OsString;

use anyhow::{Context, bail};

use super::{Section, Translation};

/// These MCA frameworks decide where Open MPI's own launcher puts the ranks.
const PLACEMENT_PARAMETER_PREFIXES: [&str; 3] = ["rmaps", "hwloc_base_binding", "hwloc_base_cpu"];

/// A flag, with the words after it.
struct Flag<'a, 'b> {
    name: &'a str,
    /// The text after a `=`.
    attached_value: Option<&'a str>,
    words: &'b mut &'a [OsString],
}

impl Flag<'_, '_> {
    fn take_value(&mut self) -> anyhow::Result<OsString> {
        let value = self.attached_value.take().map(OsString::from);
        let value = value.or_else(|| self.words.split_off_first().cloned());
        value.with_context(|| format!("{} lacks its value", self.name))
    }

    fn take_count(&mut self) -> anyhow::Result<u32> {
        let value = self.take_value()?;
        let count = value.to_str().and_then(|text| text.parse().ok()).filter(|&count| count > 0);
        count.with_context(|| format!("{} needs a positive number, and has {value:?}", self.name))
    }

    /// Returns what `convert_value` gives for the value in lower case.
    fn take_choice<T>(&mut self, convert_value: impl Fn(&str) -> Option<T>) -> anyhow::Result<T> {
        let value = self.take_value()?.to_string_lossy().into_owned();
        convert_value(&value.to_lowercase())
            .with_context(|| format!("`respare mpiexec` cannot honour {} {value}", self.name))
    }
}

pub fn translate_mpiexec(words: &[OsString]) -> anyhow::Result<Translation> {
    let mut translation = Translation::default();
    for mut words in words.split(|word| word == ":") {
        let mut section = Section::default();
        while let Some(word) =
            words.first().and_then(|it| it.to_str()).filter(|it| it.starts_with('-'))
        {
            words = &words[1..];
            if word == "--" {
                break;
            }
            let (name, attached_value) =
                word.split_once('=').map_or((word, None), |(name, value)| (name, Some(value)));
            let mut flag = Flag { name, attached_value, words: &mut words };
            apply_flag(&mut flag, &mut section, &mut translation)?;
            if flag.attached_value.is_some() {
                bail!("{name} takes no value, and is given as {word}");
            }
        }
        translation.sections.push(Section { command: words.into(), ..section });
    }
    Ok(translation)
}

fn apply_flag(
    flag: &mut Flag,
    section: &mut Section,
    translation: &mut Translation,
) -> anyhow::Result<()> {
    match flag.name.trim_start_matches('-') {
        "n" | "np" | "c" => section.rank_count = Some(flag.take_count()?),
        "ppn" | "perhost" | "npernode" | "N" => section.ranks_per_node = Some(flag.take_count()?),
        "pernode" => section.ranks_per_node = Some(1),
        "map-by" => {
            section.ranks_per_node = flag.take_choice(parse_mapping)?.or(section.ranks_per_node)
        }
        "rank-by" => flag.take_choice(|it| ["slot", "core"].contains(&it).then_some(()))?,
        "wdir" | "wd" | "chdir" => section.options.extend(["-wdir".into(), flag.take_value()?]),
        "x" => section.options.extend(["-x".into(), flag.take_value()?]),
        "env" => {
            let (name, value) = take_assignment(flag)?;
            section.options.extend(["-env".into(), name, value]);
        }
        "genv" => translation.variables.push(take_assignment(flag)?),
        kind @ ("mca" | "gmca" | "pmixmca") => {
            let name = flag.take_value()?.to_string_lossy().into_owned();
            if PLACEMENT_PARAMETER_PREFIXES.iter().any(|prefix| name.starts_with(prefix))
                && !name.ends_with("oversubscribe")
            {
                bail!(
                    "`respare mpiexec` cannot honour {} {name}; use --map-by or --bind-to",
                    flag.name
                );
            }
            let prefix = if kind == "pmixmca" { "PMIX_MCA_" } else { "OMPI_MCA_" };
            translation.variables.push((format!("{prefix}{name}").into(), flag.take_value()?));
        }
        "bind-to" | "cpu-bind" => translation.set_option("bind", flag.take_choice(parse_binding)?),
        "host" | "hosts" | "H" => translation.set_option("hosts", flag.take_value()?),
        "hostfile" | "machinefile" | "f" => translation.set_option("host-file", flag.take_value()?),
        "iface" => translation.set_option("interface", flag.take_value()?),
        "label" => translation.label = Some("%t: "),
        "l" | "prepend-rank" => translation.label = Some("[%t] "),
        "tag-output" => translation.label = Some("[1,%t]<stdout>:"),
        // A bound rank gets an equal share of its node's cores.
        "d" | "depth" => _ = flag.take_count()?,
        // respare always does what these ask for.
        "oversubscribe" | "allow-run-as-root" | "genvall" | "envall" | "line-buffer" => {}
        _ => bail!("`respare mpiexec` cannot honour {}; remove it", flag.name),
    }
    Ok(())
}

/// Takes `NAME VALUE` or `NAME=VALUE`.
fn take_assignment(flag: &mut Flag) -> anyhow::Result<(OsString, OsString)> {
    let word = flag.take_value()?;
    match word.to_str().and_then(|text| text.split_once('=')) {
        Some((name, value)) => Ok((name.into(), value.into())),
        None => Ok((word, flag.take_value()?)),
    }
}

/// Returns the value of `--bind` for a unit of binding, which can also be one of `srun`.
pub(super) fn parse_binding(text: &str) -> Option<&'static str> {
    match text.strip_suffix('s').unwrap_or(text) {
        "none" | "no" => Some("none"),
        "core" | "hwthread" | "thread" | "depth" => Some("cores"),
        "numa" | "ldom" | "socket" | "package" => Some("numa"),
        _ => None,
    }
}

/// Returns the ranks per node of a mapping that puts consecutive ranks on a node, if it has a number.
fn parse_mapping(text: &str) -> Option<Option<u32>> {
    let fields = text.split([':', ',']);
    let fields = fields.filter(|field| !field.starts_with("pe=") && *field != "oversubscribe");
    match Vec::from_iter(fields)[..] {
        [] | ["slot" | "core"] => Some(None),
        ["ppr", count, unit] => {
            let count = count.parse::<u32>().ok().filter(|&count| count > 0)?;
            count.checked_mul(count_units_per_node(unit)?).map(Some)
        }
        _ => None,
    }
}

/// The hosts of a job are alike, so this one stands for all.
fn count_units_per_node(unit: &str) -> Option<u32> {
    let (directory, file_name) = match unit {
        "node" => return Some(1),
        "socket" | "package" => ("/sys/devices/system/cpu", "topology/physical_package_id"),
        "numa" => ("/sys/devices/system/node", "cpulist"),
        _ => return None,
    };
    let entries = std::fs::read_dir(directory).ok()?.flatten();
    let values = entries.filter_map(|it| std::fs::read_to_string(it.path().join(file_name)).ok());
    let count = BTreeSet::from_iter(values.filter(|value| !value.trim().is_empty())).len();
    (count > 0).then_some(count as u32)
}
