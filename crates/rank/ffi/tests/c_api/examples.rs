//! Each example gives the same output under kills as under a plain `mpiexec`.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use anyhow::Result;
use respare_driver::{compare_directories, get_binary_directory, list_published_files, poll_until};

use crate::support::{
    Family, TIMEOUT, Workspace, get_repository_path, run_command, test_both_families,
    wait_for_saved_step,
};

test_both_families!(
    c_registered_arrays,
    c_restart_files,
    fortran_registered_arrays,
    fortran_restart_files
);

const ARGUMENTS: [&str; 4] = ["--state-size", "64KiB", "--steps", "130"];

fn build_example(workspace: &Workspace, family: Family, name: &str) -> Result<PathBuf> {
    let program = workspace.get_path(name);
    run_command(
        Command::new("make")
            .current_dir(get_repository_path("examples"))
            .env("MPICC", family.get_tool("mpicc"))
            .env("MPIFC", family.get_tool("mpifort"))
            .env("LIBRARY_DIRECTORY", get_binary_directory())
            .env("BUILD_DIRECTORY", program.parent().expect("the path is absolute"))
            .arg(&program),
    )?;
    Ok(program)
}

fn check_example(family: Family, name: &str) -> Result<()> {
    let workspace = Workspace::create()?;
    let program = build_example(&workspace, family, name)?;
    let plain_directory = workspace.get_path("plain");
    fs::create_dir(&plain_directory)?;
    let plain_stdout = run_command(
        Command::new("timeout")
            .arg("120")
            .args(family.get_launcher().split(' '))
            .arg("3")
            .arg(&program)
            .args(ARGUMENTS)
            .current_dir(&plain_directory),
    )?;
    assert!(plain_stdout.contains("digest "));
    assert!(!list_published_files(&plain_directory)?.is_empty());

    let command = workspace.create_job(&program, 3)?.with_option("--ranks-per-node", 2);
    for snapshot in ["image", "regions"] {
        let command = command.clone().with_option("--snapshot", snapshot);
        let result = workspace.run_under_kills(&command.with_arguments(ARGUMENTS))?;
        assert_eq!(String::from_utf8_lossy(&result.stdout), plain_stdout, "{snapshot}");
        fs::remove_dir_all(result.output_directory.join("stdout"))?;
        assert_eq!(compare_directories(&plain_directory, &result.output_directory)?, [""; 0]);
    }
    Ok(())
}

fn c_registered_arrays(family: Family) -> Result<()> {
    check_example(family, "c_registered_arrays")
}

fn c_restart_files(family: Family) -> Result<()> {
    check_example(family, "c_restart_files")
}

fn fortran_registered_arrays(family: Family) -> Result<()> {
    check_example(family, "fortran_registered_arrays")
}

fn fortran_restart_files(family: Family) -> Result<()> {
    check_example(family, "fortran_restart_files")
}

/// Returns the length of each pooled buffer that process `pid` holds.
fn list_buffer_lengths(pid: u32) -> Vec<u64> {
    let descriptors = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
    let is_buffer = |path: &PathBuf| {
        fs::read_link(path).is_ok_and(|target| target.to_string_lossy().contains("respare-buffer"))
    };
    let buffers = descriptors.map(|entry| entry.path()).filter(is_buffer);
    buffers.filter_map(|path| Some(fs::metadata(path).ok()?.len())).collect()
}

/// Returns whether process `pid` has the thread that allocates a reservation.
fn is_reserving(pid: u32) -> Result<bool> {
    let threads = fs::read_dir(format!("/proc/{pid}/task"))?.flatten();
    let mut names = threads.filter_map(|entry| fs::read_to_string(entry.path().join("comm")).ok());
    Ok(names.any(|name| name.trim_end() == "respare-reserve"))
}

#[test]
fn spare_reserves_one_buffer_per_restart_file() -> Result<()> {
    const FILE_BYTES: u64 = 4 << 20;
    let workspace = Workspace::create()?;
    let program = build_example(&workspace, Family::OpenMpi, "c_restart_files")?;
    let command = workspace.create_regions_job(&program, 4)?.with_option("--ranks-per-node", 2);
    let arguments = ["--state-size", &FILE_BYTES.to_string(), "--steps", "130"];
    let mut job = workspace.start_throttled(&command.with_arguments(arguments))?;
    wait_for_saved_step(&mut job, 6)?;

    let cluster = job.get_cluster();
    let pid = cluster.nodes[&cluster.list_spares()[0]].pid.expect("the spare has started");
    let lengths = poll_until(TIMEOUT, || {
        let has_both_files = list_buffer_lengths(pid).iter().sum::<u64>() >= 2 * FILE_BYTES;
        Ok((has_both_files && !is_reserving(pid)?).then(|| list_buffer_lengths(pid)))
    })?;
    assert_eq!(lengths.map(|lengths| lengths.len()), Some(2));
    workspace.finish_throttled(job).map(drop)
}
