//! Builds the two halves of the image runtime, which `lib.rs` embeds. Stable Cargo has no
//! dependencies on binaries, so this runs another Cargo.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs, io};

const ARTIFACTS: [(&str, &str); 2] = [
    ("respare-image-preload", "librespare_image_preload.so"),
    ("respare-lower-half", "respare-lower-half"),
];

fn main() {
    let output_directory = PathBuf::from(env::var_os("OUT_DIR").expect("cargo sets OUT_DIR"));
    let target = env::var("TARGET").expect("cargo sets TARGET");
    // Clippy runs no rank, and other architectures have no images.
    if env::var_os("CLIPPY_ARGS").is_some() || !target.starts_with("x86_64") {
        println!("cargo::rerun-if-env-changed=CLIPPY_ARGS");
        for (_, name) in ARTIFACTS {
            fs::write(output_directory.join(name), []).expect("cannot write to OUT_DIR");
        }
        return;
    }
    let workspace = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../..");
    // OUT_DIR is TARGET_DIRECTORY/PROFILE/build/PACKAGE/out. All feature sets share one build.
    let build_directory =
        output_directory.ancestors().nth(3).expect("OUT_DIR is nested").join("rank");
    claim_build_directory(&build_directory, &workspace)
        .expect("cannot prepare the build directory");
    let mut command = Command::new(env::var_os("CARGO").expect("cargo sets CARGO"));
    command.current_dir(&workspace).args(["build", "--profile", "rank", "--target", &target]);
    command.arg("--target-dir").arg(&build_directory);
    command.args(ARTIFACTS.iter().flat_map(|(package, _)| ["--package", package]));
    // The lower half confines its mappings by replacing functions of libc, which rustix must call.
    let flags =
        env::var("CARGO_ENCODED_RUSTFLAGS").unwrap_or_default() + "\x1f--cfg=rustix_use_libc";
    command.env("CARGO_ENCODED_RUSTFLAGS", flags.trim_start_matches('\x1f'));
    let status = command.status().expect("cannot run cargo");
    assert!(status.success(), "building the image runtime ended with {status}");
    for (_, name) in ARTIFACTS {
        let artifact = build_directory.join(&target).join("rank").join(name);
        fs::copy(&artifact, output_directory.join(name)).expect("cannot copy an artifact");
    }
    println!("cargo::rerun-if-env-changed=CLIPPY_ARGS");
    println!("cargo::rerun-if-env-changed=CARGO_PROFILE_RANK_STRIP");
    for path in ["Cargo.toml", "Cargo.lock", "crates/core", "crates/rank"] {
        println!("cargo::rerun-if-changed={}", workspace.join(path).display());
    }
}

/// Empties `build_directory` if another copy of the source has used it.
///
/// Cargo identifies the crates by paths relative to `workspace`, and assumes that files in its Git
/// checkouts never change. With a reused target directory, `cargo install --git` would otherwise
/// embed the image runtime of an earlier commit.
fn claim_build_directory(build_directory: &Path, workspace: &Path) -> io::Result<()> {
    let marker = build_directory.join("workspace-path");
    let workspace = workspace.as_os_str().as_encoded_bytes();
    if fs::read(&marker).is_ok_and(|previous| previous != workspace) {
        fs::remove_dir_all(build_directory)?;
    }
    fs::create_dir_all(build_directory)?;
    fs::write(marker, workspace)
}
