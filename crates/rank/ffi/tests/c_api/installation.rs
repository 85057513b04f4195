//! `make install` gives a prefix against which pkg-config and CMake projects build.

use std::process::Command;

use anyhow::Result;
use respare_driver::{JobCommand, get_binary_directory};

use crate::support::{TIMEOUT, Workspace, get_repository_path, run_command};

#[test]
fn programs_build_against_an_installed_prefix() -> Result<()> {
    let workspace = Workspace::create()?;
    let prefix = workspace.get_path("prefix");
    let run_script = |script: &str| {
        run_command(
            Command::new("sh")
                .args(["-ec", script])
                .current_dir(workspace.get_path("."))
                .env("REPOSITORY", get_repository_path("."))
                .env("RELEASE_DIRECTORY", get_binary_directory())
                .env("PREFIX", &prefix)
                .env("PKG_CONFIG_PATH", prefix.join("lib/pkgconfig"))
                .env_remove("LD_LIBRARY_PATH"),
        )
    };
    run_script(r#"make -C "$REPOSITORY" install-built"#)?;
    run_script(r#"grep -q -e --ranks "$PREFIX/share/bash-completion/completions/respare""#)?;

    let stdout = run_script(
        r#"programs="$REPOSITORY/crates/rank/ffi/tests/programs"
        c++ -x c++ "$programs/arguments.c" $(pkg-config --cflags --libs respare) -o shared
        cc "$programs/arguments.c" $(pkg-config --cflags respare) "$PREFIX/lib/librespare.a" \
            -lpthread -lm -ldl -o static
        gfortran "$(pkg-config --variable=fortran_source respare)" "$programs/fortran_types.f90" \
            $(pkg-config --libs respare) -o fortran
        ./shared; ./static; ./fortran"#,
    )?;
    assert_eq!(stdout, "passed\n".repeat(3));

    run_script(
        r#"cmake -S "$REPOSITORY/examples" -B build -DCMAKE_PREFIX_PATH="$PREFIX" \
            -DMPI_EXECUTABLE_SUFFIX=.openmpi
        cmake --build build"#,
    )?;
    let program = workspace.get_path("build/fortran_restart_files");
    let command = JobCommand::new(prefix.join("bin/respare"), program).with_option("--ranks", 2);
    let result = command.with_arguments(["--steps", "10"]).run(TIMEOUT)?;
    result.check_success()?;
    assert!(result.get_digest().is_some());
    Ok(())
}
