//! Builds the two halves of the image runtime, which `lib.rs` embeds.

use std::path::PathBuf;
use std::{env, fs};

use respare_preload_build::{NestedBuild, get_workspace};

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
    let build = NestedBuild::prepare("rank", "rank");
    let mut command = build.create_command("build");
    command.args(ARTIFACTS.iter().flat_map(|(package, _)| ["--package", package]));
    // The lower half confines its mappings by replacing functions of libc, which rustix must call.
    let flags =
        env::var("CARGO_ENCODED_RUSTFLAGS").unwrap_or_default() + "\x1f--cfg=rustix_use_libc";
    command.env("CARGO_ENCODED_RUSTFLAGS", flags.trim_start_matches('\x1f'));
    let status = command.status().expect("cannot run cargo");
    assert!(status.success(), "building the image runtime ended with {status}");
    for (_, name) in ARTIFACTS {
        let artifact = build.get_artifact_path(name);
        fs::copy(&artifact, output_directory.join(name)).expect("cannot copy an artifact");
    }
    println!("cargo::rerun-if-env-changed=CLIPPY_ARGS");
    println!("cargo::rerun-if-env-changed=CARGO_PROFILE_RANK_STRIP");
    for path in ["Cargo.toml", "Cargo.lock", "crates/core", "crates/rank"] {
        println!("cargo::rerun-if-changed={}", get_workspace().join(path).display());
    }
}
