//! Builds the libraries that the agent embeds, from the build scripts of the crates that embed them.
//! Stable Cargo has no dependencies on binaries, so this runs another Cargo.

#![forbid(unsafe_code)]

use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs, io};

fn get_variable(name: &str) -> String {
    env::var(name).unwrap_or_else(|_| panic!("cargo has not set {name}"))
}

/// Returns the root of the workspace, in the build script of one of its crates.
pub fn get_workspace() -> PathBuf {
    Path::new(&get_variable("CARGO_MANIFEST_DIR")).join("../../..")
}

fn run_command(command: &mut Command) {
    let status = command.status().unwrap_or_else(|error| panic!("cannot run {command:?}: {error}"));
    assert!(status.success(), "{command:?} ended with {status}");
}

/// A target directory inside the outer Cargo's, which all of its feature sets share.
pub struct NestedBuild {
    directory: PathBuf,
    profile: &'static str,
}

impl NestedBuild {
    pub fn prepare(directory_name: &str, profile: &'static str) -> Self {
        // OUT_DIR is TARGET_DIRECTORY/PROFILE/build/PACKAGE/out.
        let output_directory = PathBuf::from(get_variable("OUT_DIR"));
        let parent = output_directory.ancestors().nth(3).expect("OUT_DIR is nested");
        let directory = parent.join(directory_name);
        claim_directory(&directory, &get_workspace()).expect("cannot prepare the build directory");
        Self { directory, profile }
    }

    /// Returns the command that runs Cargo's `subcommand`.
    pub fn create_command(&self, subcommand: &str) -> Command {
        let mut command = Command::new(get_variable("CARGO"));
        command.current_dir(get_workspace()).args([subcommand, "--profile", self.profile]);
        command.args(["--target", &get_variable("TARGET"), "--target-dir"]).arg(&self.directory);
        command
    }

    pub fn get_artifact_path(&self, name: &str) -> PathBuf {
        self.directory.join(get_variable("TARGET")).join(self.profile).join(name)
    }
}

/// Empties `build_directory` if another copy of the source has used it.
///
/// Cargo identifies the crates by paths relative to `workspace`, and assumes that files in its Git
/// checkouts never change. With a reused target directory, `cargo install --git` would otherwise
/// embed the libraries of an earlier commit.
fn claim_directory(build_directory: &Path, workspace: &Path) -> io::Result<()> {
    let marker = build_directory.join("workspace-path");
    let workspace = workspace.as_os_str().as_encoded_bytes();
    if fs::read(&marker).is_ok_and(|previous| previous != workspace) {
        fs::remove_dir_all(build_directory)?;
    }
    fs::create_dir_all(build_directory)?;
    fs::write(marker, workspace)
}

/// A crate of `crates/preload`, as a shared object.
///
/// The C compiler links it from a static archive, since a `cdylib` exports no function of a C file.
#[derive(Default)]
pub struct Library<'a> {
    pub package: &'a str,
    pub cargo_arguments: &'a [&'a str],
    /// Further arguments of the C compiler, whose paths are relative to `crates/preload`.
    pub compiler_arguments: &'a [&'a str],
}

impl<'a> Library<'a> {
    pub fn new(package: &'a str) -> Self {
        Self { package, ..Self::default() }
    }

    /// Writes `NAME.so`, the archive `NAME.a` and the version script `NAME.map` to `OUT_DIR`.
    pub fn build(&self, name: &str) {
        let library = Path::new(&get_variable("OUT_DIR")).join(name).with_extension("so");
        println!("cargo::rerun-if-env-changed=CLIPPY_ARGS");
        // Clippy runs no rank.
        if env::var_os("CLIPPY_ARGS").is_some() {
            return fs::write(library, []).expect("cannot write to OUT_DIR");
        }
        let workspace = get_workspace();
        for path in ["Cargo.toml", "crates/preload", "crates/rank/interpose"] {
            println!("cargo::rerun-if-changed={}", workspace.join(path).display());
        }
        let archive = library.with_extension("a");
        fs::copy(self.build_archive(), &archive).expect("cannot copy the archive");
        let symbol_list = library.with_extension("map");
        fs::write(&symbol_list, include_str!("../local_symbols.map"))
            .expect("cannot write to OUT_DIR");

        let mut command =
            cc::Build::new().std("gnu11").opt_level(2).debug(false).get_compiler().to_command();
        command.current_dir(workspace.join("crates/preload"));
        command.args(["-shared", "-s", "-Wl,--gc-sections", "-Xlinker", "--version-script"]);
        command.arg("-Xlinker").arg(symbol_list).args(self.compiler_arguments);
        command.arg("-Wl,--whole-archive").arg(archive).arg("-Wl,--no-whole-archive");
        run_command(command.args(["-Wl,--as-needed", "-ldl", "-o"]).arg(library));
    }

    fn build_archive(&self) -> PathBuf {
        let build = NestedBuild::prepare(&get_variable("CARGO_PKG_NAME"), "preload");
        let mut command = build.create_command("rustc");
        command.args(["--crate-type", "staticlib", "--package", self.package]);
        run_command(command.args(self.cargo_arguments).env("CARGO_INCREMENTAL", "0"));
        build.get_artifact_path(&format!("lib{}.a", self.package.replace('-', "_")))
    }
}
