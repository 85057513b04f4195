//! Runs the binary alone and under `respare run`.

use std::fs;
use std::path::Path;
use std::process::{Command, Output};
use std::time::Duration;

use respare_driver::{JobCommand, get_binary, list_published_files};
use respare_ocean::grid::Grid;
use respare_ocean::physics::{BYTES_PER_CELL, Forcing};
use respare_ocean::serial::SerialModel;

fn run_ocean(directory: &Path, arguments: &[&str]) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_respare-ocean"));
    command.args(arguments).current_dir(directory).output().unwrap()
}

#[test]
fn prints_the_digest_and_replaces_the_files_of_an_earlier_run() {
    let grid = Grid::with_wet_cell_count((256 << 10) / BYTES_PER_CELL);
    let mut expected = SerialModel::new(grid, &[1], Forcing::default());
    expected.run_steps(250).unwrap();
    let directory = tempfile::tempdir().unwrap();
    for size in ["256KiB", " 256 kib\r"] {
        let output =
            run_ocean(directory.path(), &["--state-size", size, "--steps", "250", "--picture"]);
        assert!(output.status.success(), "{output:?}");
        let stdout = String::from_utf8(output.stdout).unwrap();
        assert_eq!(stdout.lines().count(), 3, "{stdout}");
        assert!(stdout.ends_with(&format!("\ndigest {:016x}\n", expected.compute_digest())));
        for (name, line_count) in
            [("diagnostics.csv", 3), ("mooring-0.csv", 3), ("profile-0.csv", 4)]
        {
            let text = fs::read_to_string(directory.path().join(name)).unwrap();
            assert_eq!(text.lines().count(), line_count, "{name}: {text}");
        }
        assert!(fs::read(directory.path().join("flow.png")).unwrap().starts_with(b"\x89PNG"));
    }
}

#[test]
fn rejects_an_invalid_state_size() {
    let directory = tempfile::tempdir().unwrap();
    for size in ["0", "16", "large", "9PB"] {
        let output = run_ocean(directory.path(), &["--state-size", size]);
        assert_eq!(output.status.code(), Some(2));
        assert!(String::from_utf8(output.stderr).unwrap().contains("such as 16MiB"));
    }
}

#[test]
fn seven_uneven_ranks_give_the_digest_and_picture_of_one() {
    let directory = tempfile::tempdir().unwrap();
    let arguments = ["--steps", "100", "--picture", "--moorings", "2", "--state-size"];
    // 5 ranks of 32 KiB and 2 ranks of 256 KiB.
    let expected = run_ocean(directory.path(), &[&arguments[..], &["672KiB"]].concat());
    let result = JobCommand::new(get_binary("respare"), get_binary("respare-ocean"))
        .with_option("--ranks", 7)
        .with_option("--ranks-per-node", 2)
        .with_arguments(arguments)
        .with_arguments(["32KiB", "--large-ranks", "2"])
        .run(Duration::from_secs(120))
        .unwrap();
    result.check_success().unwrap();
    assert!(
        expected.stdout.ends_with(format!("digest {}\n", result.get_digest().unwrap()).as_bytes())
    );
    let [expected_picture, picture] = [directory.path(), &result.output_directory]
        .map(|path| fs::read(path.join("flow.png")).unwrap());
    assert!(picture == expected_picture);
    let files = list_published_files(&result.output_directory).unwrap();
    assert!(
        files.contains(Path::new("mooring-4.csv")) && !files.contains(Path::new("mooring-1.csv"))
    );
}
