//! Attributes of files, memory and the process are the same after a restore, or refuse the cut.

use anyhow::Result;
use respare_mpi_tests::{Mpi, Program, get_program_path};

fn compile_variant(variant: &str) -> Result<Program> {
    let program = Program::compile(Mpi::OpenMpi4, &get_program_path("attributes.c"), &[])?;
    Ok(program.with_argument(variant))
}

#[test]
fn outputs_keep_their_device_and_inode_numbers() -> Result<()> {
    let mut program = compile_variant("file_numbers")?;
    program.check_restores()?;
    program.options.push(("--output-directory", ".".into()));
    program.run_under_kills().map(drop)
}

#[test]
fn temporary_directory_keeps_its_inode_and_time() -> Result<()> {
    compile_variant("temporary_directory")?.check_restores()
}

#[test]
fn process_keeps_its_attributes() -> Result<()> {
    compile_variant("process")?.check_restores()
}

#[test]
fn scratch_file_with_an_extended_attribute_is_refused() -> Result<()> {
    let file = tempfile::NamedTempFile::new()?;
    // tmpfs has such attributes only from Linux 6.6 on.
    match rustix::fs::fsetxattr(&file, "user.name", b"", rustix::fs::XattrFlags::empty()) {
        Err(rustix::io::Errno::NOTSUP) => Ok(()),
        _ => compile_variant("extended_attribute")?.check_refusal("with extended attributes"),
    }
}

#[test]
fn privileged_change_of_capabilities_is_refused() -> Result<()> {
    compile_variant("dropped_capability")?.check_refusal("CapBnd")
}
