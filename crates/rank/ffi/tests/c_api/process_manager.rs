//! Agents as the process manager of MPI.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use respare_driver::{JobCommand, Mpi, Rank, Signal, list_published_files};

use crate::support::{
    Family, TIMEOUT, Workspace, check_failure, test_both_families, wait_for_recovery,
    wait_for_saved_step,
};

test_both_families!(
    grouping_and_sums_survive_kills,
    files_of_killed_ranks_are_removed,
    abort_fails_the_job,
    wrong_kind_fails_the_job,
    site_launcher_runs_for_each_generation,
);

fn create_job(family: Family) -> Result<(Workspace, JobCommand)> {
    let workspace = Workspace::create()?;
    let program = workspace.compile_program(&family.get_tool("mpicc"), "reductions.c")?;
    let command = workspace.create_job(program, 3)?.with_option("--ranks-per-node", 2);
    Ok((workspace, command))
}

fn grouping_and_sums_survive_kills(family: Family) -> Result<()> {
    let (workspace, command) = create_job(family)?;
    let reference = command.clone().with_option("--checkpoint-interval", "never").run(TIMEOUT)?;
    let result = workspace.run_under_kills(&command)?;
    let expected = "rank 0 is on a node of 2\nrank 1 is on a node of 2\nrank 2 is on a node of 1\n";
    assert!(result.stdout.ends_with(expected.as_bytes()));
    result.check_identical(&reference)
}

fn files_of_killed_ranks_are_removed(family: Family) -> Result<()> {
    let (workspace, command) = create_job(family)?;
    let ram_directory = tempfile::tempdir_in("/dev/shm")?;
    let command = command.with_option("--ram-directory", ram_directory.path().display());
    let mut job = workspace.start_throttled(&command)?;
    // Generation directories are named mpi-JOB-INCARNATION-GENERATION.
    let list_generations = || -> Result<BTreeSet<String>> {
        let paths = list_published_files(ram_directory.path())?;
        let names = paths.iter().flat_map(|path| path.iter().filter_map(|name| name.to_str()));
        let generations = names.filter_map(|name| name.strip_prefix("mpi-")?.rsplit('-').next());
        Ok(generations.map(str::to_owned).collect())
    };
    wait_for_saved_step(&mut job, 0)?;
    assert_eq!(list_generations()?, ["0".to_owned()].into());
    // UCX has removed its segments by now, and each marker goes with its segment.
    for path in list_published_files(ram_directory.path())? {
        let name = path.to_string_lossy();
        assert!(!name.contains("ucx_shm_posix") && !name.ends_with(".system-v-marker"), "{name}");
    }
    job.signal_node(job.get_cluster().ranks[&Rank(0)].node, Signal::KILL)?;
    wait_for_recovery(&mut job)?;
    assert_eq!(list_generations()?, ["1".to_owned()].into());
    workspace.finish_throttled(job)?;
    assert_eq!(ram_directory.path().read_dir()?.count(), 0);
    Ok(())
}

fn abort_fails_the_job(family: Family) -> Result<()> {
    let (_workspace, command) = create_job(family)?;
    let result = command.with_arguments(["abort"]).run(TIMEOUT)?;
    check_failure(&result, 42, "rank 1 called MPI_Abort with error code 42")
}

fn wrong_kind_fails_the_job(family: Family) -> Result<()> {
    let (workspace, mut command) = create_job(family)?;
    let wrong_kind = if family == Family::Mpich { "pmix" } else { "pmi" };
    let result = command.clone().with_option("--mpi", wrong_kind).run(TIMEOUT)?;
    check_failure(&result, 2, "contradicts")?;

    // Behind a wrapper the library is unknown, and each rank starts as a world of one.
    // Open MPI 4 fails to start if another such rank removes their common session directory.
    let script = r#"OMPI_MCA_orte_tmpdir_base=$(mktemp -d) exec "$@""#;
    command.program.insert(0, workspace.write_script(script)?.into());
    let result = command.with_option("--mpi", "none").run(TIMEOUT)?;
    check_failure(&result, 1, "MPI_COMM_WORLD has this process as rank 0 of 1")
}

#[test]
fn every_mpi_runs_behind_a_wrapper_without_an_option() -> Result<()> {
    for mpi in Mpi::ALL {
        let workspace = Workspace::create()?;
        let program = workspace.compile_with_mpi(mpi, "reductions.c")?;
        let reference = workspace.create_job(&program, 3)?.with_option("--ranks-per-node", 2);
        let mut command = reference.clone();
        command.program = vec![workspace.write_script(r#""$1"; exit"#)?.into(), program.into()];
        let reference = reference.with_option("--checkpoint-interval", "never").run(TIMEOUT)?;
        workspace.run_under_kills(&command)?.check_identical(&reference)?;
    }
    Ok(())
}

fn site_launcher_runs_for_each_generation(family: Family) -> Result<()> {
    let (workspace, command) = create_job(family)?;
    let launcher = format!("{} $RESPARE_RANK_COUNT", family.get_launcher());
    let command = command.with_option("--mpi-launcher", launcher);
    let reference = command.clone().with_option("--checkpoint-interval", "never").run(TIMEOUT)?;
    let result = workspace.run_under_kills(&command)?;
    // The launcher, which sees one host, is the process manager.
    assert!(result.stdout.ends_with(b"rank 2 is on a node of 3\n"));
    result.check_identical(&reference)?;

    let result = command.with_option("--mpi-launcher", "false").run(TIMEOUT)?;
    check_failure(&result, 1, "--mpi-launcher, which ended with exit status: 1")
}

/// Stands in for PALS, which makes a directory for each launch, and for Cray's PMI and MPI.
#[test]
fn mpi_writes_in_the_spool_directory_of_the_launcher() -> Result<()> {
    let spools = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
    let (workspace, mut command) = create_job(Family::OpenMpi)?;
    let script = r#"set -e; cd "$PALS_SPOOL_DIR"; echo $$ > new.$$; mv new.$$ pmi_attribs; cd "$OLDPWD"
                    # With this pipe, a restore repeats the script.
                    [ "$SNAPSHOT" != regions ] || exec 9<<END

END
                    OMPI_MCA_btl_vader_backing_directory=$PALS_SPOOL_DIR exec "$@""#;
    command.program.insert(0, workspace.write_script(script)?.into());
    let launcher = format!(
        "env PALS_SPOOL_DIR=$(mktemp -d -p {}) {} $RESPARE_RANK_COUNT",
        spools.path().display(),
        Family::OpenMpi.get_launcher()
    );
    let command = command.with_option("--mpi-launcher", launcher);
    let reference = command.clone().with_option("--checkpoint-interval", "never").run(TIMEOUT)?;
    for snapshot in ["image", "regions"] {
        let command = command.clone().with_option("--snapshot", snapshot);
        let command = command.with_variable("SNAPSHOT", snapshot);
        workspace.run_under_kills(&command)?.check_identical(&reference)?;
    }
    // Only regions repeat the script. A staged file of a restored generation would not be there.
    let directories = std::fs::read_dir(&spools)?.flatten();
    let used_count = directories.filter(|it| it.path().join("pmi_attribs").exists()).count();
    assert!(used_count >= 4, "only {used_count} launches have written pmi_attribs");
    Ok(())
}

#[test]
fn reduction_order_is_that_of_mpiexec_and_under_regions_constant() -> Result<()> {
    for mpi in Mpi::ALL {
        let workspace = Workspace::create()?;
        let program = workspace.compile_with_mpi(mpi, "reduction_order.c")?;
        let run_job = |rank_count, ranks_per_node, snapshot| {
            let command = workspace.create_job(&program, rank_count)?.with_arguments([snapshot]);
            let command = command.with_option("--snapshot", snapshot);
            let result = command.with_option("--ranks-per-node", ranks_per_node).run(TIMEOUT)?;
            result.check_success().with_context(|| format!("{mpi:?}")).map(|()| result.stdout)
        };
        run_job(5, 3, "regions")?;
        for (snapshot, argument) in [("regions", "last"), ("image", "image")] {
            let reference = mpi.create_mpiexec(4).arg(&program).arg(argument).output()?.stdout;
            let stdout = run_job(4, 4, snapshot)?;
            assert_eq!(str::from_utf8(&stdout)?, str::from_utf8(&reference)?, "{mpi:?}");
        }
    }
    Ok(())
}

#[test]
fn user_cannot_override_the_reduction_order() -> Result<()> {
    const NAME: &str = "MPIR_CVAR_POSIX_NUM_COLLS_THRESHOLD";
    let workspace = Workspace::create()?;
    let program = workspace.compile_with_mpi(Mpi::Mpich5, "reduction_order.c")?;
    let command = workspace.create_job(&program, 4)?.with_option("--ranks-per-node", 4);
    let mut wrapped = command.clone();
    // The value is not MPICH's default, which is 5.
    wrapped.program.splice(0..0, ["env".into(), format!("{NAME}=7").into()]);
    let use_regions = |command: JobCommand| {
        command.with_arguments(["regions"]).with_option("--snapshot", "regions")
    };
    use_regions(command).with_variable(NAME, "5").run(TIMEOUT)?.check_success()?;
    let result = wrapped.clone().with_arguments(["image"]).run(TIMEOUT)?;
    result.check_success()?;
    let expected =
        Mpi::Mpich5.create_mpiexec(4).env(NAME, "7").arg(&program).arg("image").output()?.stdout;
    assert_eq!(str::from_utf8(&result.stdout)?, str::from_utf8(&expected)?);
    check_failure(&use_regions(wrapped).run(TIMEOUT)?, 2, &format!("has {NAME}=7"))
}

#[test]
fn colon_form_starts_several_programs_in_one_world() -> Result<()> {
    for mpi in Mpi::ALL {
        let workspace = Workspace::create()?;
        let program = workspace.compile_with_mpi(mpi, "application_number.c")?;
        let command = workspace.create_job(&program, 4)?.with_option("--ranks-per-node", 2);
        let command = command.with_arguments(["ocean", ":", "-n", "3", "env"]);
        let result = command.with_arguments([program]).with_arguments(["ice"]).run(TIMEOUT)?;
        result.check_success().with_context(|| format!("{mpi:?}"))?;
        let expected = "0 ocean 0 3\n1 ice 1 3\n2 ice 1 3\n3 ice 1 3\n";
        assert_eq!(str::from_utf8(&result.stdout)?, expected, "{mpi:?}");
    }
    Ok(())
}
