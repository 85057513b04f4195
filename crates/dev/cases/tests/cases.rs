//! Runs each `cases/AREA/NAME/run.sh`, which exits with 0 if respare is right, with 1 if its bug shows,
//! and with 2 after an error in its set-up.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::process::{Command, ExitCode, Stdio};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use libtest_mimic::{Arguments, Trial};
use procfs::{Current, Meminfo};
use respare_driver::{PosixSession, get_binary_directory, poll_until};

const CASE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/cases");
const SOURCE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../..");
const CASE_TIMEOUT: Duration = Duration::from_secs(600);
const SETUP_ERROR_CODE: i32 = 2;
const WHOLE_HOST_CASE: &str = "thousand-ranks-save-no-epoch";
const WHOLE_HOST_CPU_COUNT: usize = 32;
const WHOLE_HOST_MEMORY_BYTES: u64 = 64 << 30;

/// Runs the case `$1` with the cases `$2` and the build `$3`. Some cases change their user id, so it
/// mounts them in a directory that every user can read. That is no temporary directory, whose files
/// an image would hold.
const LAUNCH_SCRIPT: &str = r#"root=/opt/respare-cases
    bind_directory() { install -d "$root/$2" && mount --bind "$1" "$root/$2" || exit 2; }
    bind_directory "$2" cases
    bind_directory "$3" target/release
    bind_directory "$RESPARE_SOURCE_DIRECTORY/include" include
    exec "$root/cases/$1/run.sh" "$root/target/release""#;

/// A row of `expected-failures.tsv`.
struct ExpectedFailure {
    /// Whether the case can pass by chance.
    is_race: bool,
    /// The case prints one of these texts for the bug, and none for an error in its set-up.
    symptoms: Vec<&'static str>,
}

fn parse_expected_failures() -> Result<BTreeMap<&'static str, ExpectedFailure>> {
    let rows = include_str!("../expected-failures.tsv").lines().skip(1);
    rows.map(|row| match row.split('\t').collect::<Vec<_>>()[..] {
        [name, frequency @ ("always" | "race"), ref symptoms @ ..]
            if !symptoms.is_empty() && !symptoms.contains(&"") =>
        {
            Ok((
                name,
                ExpectedFailure { is_race: frequency == "race", symptoms: symptoms.to_vec() },
            ))
        }
        _ => bail!("expected a name, `always` or `race`, and a symptom; got {row:?}"),
    })
    .collect()
}

/// Returns the exit code, which is `None` after a signal or `CASE_TIMEOUT`, and the output.
fn run_script(area: &str, name: &str) -> Result<(Option<i32>, String)> {
    let log_directory = Path::new(env!("CARGO_TARGET_TMPDIR")).with_file_name("case-logs");
    fs::create_dir_all(&log_directory)?;
    // Another run of this case can be writing its log.
    let log = tempfile::Builder::new()
        .prefix(&format!("{name}."))
        .make_in(&log_directory, |path| fs::File::create_new(path))?;
    let working_directory = tempfile::tempdir()?;
    let mut command = Command::new("unshare");
    command.args(["--mount", "sh", "-c", LAUNCH_SCRIPT, "sh", &format!("{area}/{name}")]);
    command.arg(CASE_DIRECTORY);
    command.arg(get_binary_directory()).current_dir(&working_directory);
    command.env("RESPARE_SOURCE_DIRECTORY", SOURCE_DIRECTORY);
    command.env_remove("CONTROL").env_remove("LD_LIBRARY_PATH");
    command
        .stdin(Stdio::null())
        .stdout(log.as_file().try_clone()?)
        .stderr(log.as_file().try_clone()?);
    let session = PosixSession::start(&mut command)?;
    let status = poll_until(CASE_TIMEOUT, || session.get_exit_status())?;
    let output = String::from_utf8_lossy(&fs::read(&log)?).into_owned();
    log.persist(log_directory.join(format!("{name}.log")))?;
    Ok((status.and_then(|status| status.code()), output))
}

fn check_case(area: &str, name: &str, failure: Option<ExpectedFailure>) -> Result<()> {
    match (run_script(area, name)?, failure) {
        ((Some(0), _), None | Some(ExpectedFailure { is_race: true, .. })) => {}
        ((Some(0), _), Some(_)) => bail!("the case passes; remove it from expected-failures.tsv"),
        ((Some(SETUP_ERROR_CODE), output), _) => bail!("set-up error:\n{output}"),
        ((code, output), None) => bail!("expected exit code 0, got {code:?}:\n{output}"),
        ((code, output), Some(ExpectedFailure { symptoms, .. })) => ensure!(
            code == Some(1) && symptoms.iter().any(|symptom| output.contains(symptom)),
            "expected exit code 1 and one of the symptoms {symptoms:?}, got {code:?}:\n{output}"
        ),
    }
    Ok(())
}

fn is_ignored(name: &str) -> Result<bool> {
    Ok(name == WHOLE_HOST_CASE
        && (std::thread::available_parallelism()?.get() < WHOLE_HOST_CPU_COUNT
            || Meminfo::current()?.mem_total < WHOLE_HOST_MEMORY_BYTES))
}

/// Returns the area of each case, by the case's name.
fn list_case_areas() -> Result<BTreeMap<String, String>> {
    let mut case_areas = BTreeMap::new();
    for area_entry in fs::read_dir(CASE_DIRECTORY)? {
        let area_entry = area_entry?;
        let area = area_entry.file_name().to_string_lossy().into_owned();
        ensure!(!area_entry.path().join("run.sh").exists(), "the case {area} is in no area");
        for case_entry in fs::read_dir(area_entry.path())? {
            let case_entry = case_entry?;
            if case_entry.path().join("run.sh").exists() {
                let name = case_entry.file_name().to_string_lossy().into_owned();
                if let Some(other_area) = case_areas.insert(name.clone(), area.clone()) {
                    bail!("the areas {other_area} and {area} both have a case {name}");
                }
            }
        }
    }
    Ok(case_areas)
}

fn main() -> Result<ExitCode> {
    let mut expected_failures = parse_expected_failures()?;
    let mut trials = Vec::new();
    for (name, area) in list_case_areas()? {
        let failure = expected_failures.remove(&*name);
        let is_ignored = is_ignored(&name)?;
        let trial = Trial::test(format!("{area}::{name}"), move || {
            check_case(&area, &name, failure).map_err(|error| format!("{error:#}").into())
        });
        trials.push(trial.with_ignored_flag(is_ignored));
    }
    ensure!(expected_failures.is_empty(), "unknown cases: {:?}", expected_failures.keys());
    let mut arguments = Arguments::from_args();
    // Cases run in parallel only in the namespaces of `.ci/test`, with a process for each.
    arguments.test_threads.get_or_insert(1);
    Ok(libtest_mimic::run(&arguments, trials).exit_code())
}
