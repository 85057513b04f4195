//! The packages work outside the checkout.

use std::process::Command;

use respare_driver::get_binary_directory;

#[test]
fn packages_run_the_demo_and_link_a_fortran_example() {
    let directory = tempfile::tempdir().unwrap();
    // The binaries are up to date, so `true` replaces cargo.
    let script = r#"
        make -C "$REPOSITORY" tarball deb CARGO=true PACKAGE_DIRECTORY="$PWD/package"
        dpkg-deb --extract package/respare_*.deb deb
        mkdir prefix && tar --extract --strip-components=1 --directory prefix --file package/*.tar.gz
        diff -r deb/usr prefix
        rm -r package deb

        export PATH="$PWD/prefix/bin:$PATH" PKG_CONFIG_PATH="$PWD/prefix/lib/pkgconfig"
        respare demo
        make -s -C prefix/share/doc/respare/examples MPICC=mpicc.openmpi "$PWD/respare-examples/c_registered_arrays"
        respare-examples/c_registered_arrays --state-size 64KiB --steps 1 > /dev/null
        examples=prefix/share/doc/respare/examples/fortran
        mpifort.openmpi "$(pkg-config --variable=fortran_source respare)" "$examples/lattice.f90" \
            "$examples/registered_arrays.f90" $(pkg-config --libs respare) -o model
        respare run --ranks 2 -- ./model --state-size 64KiB --steps 10"#;
    let output = Command::new("sh")
        .args(["-ec", script])
        .current_dir(directory.path())
        .env("REPOSITORY", concat!(env!("CARGO_MANIFEST_DIR"), "/../../.."))
        .env("RELEASE_DIRECTORY", get_binary_directory())
        .env_remove("LD_LIBRARY_PATH")
        .output()
        .unwrap();
    let stdout = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success(), "{stdout}{}", String::from_utf8_lossy(&output.stderr));
    assert!(stdout.contains("bit-identical"), "{stdout}");
    assert!(stdout.lines().last().unwrap().starts_with("digest "), "{stdout}");
}
