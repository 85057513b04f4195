//! Mappings that a site's configuration brings into a program, and shared anonymous memory.
//!
//! The name services need root, because each test mounts their directories in its own namespace.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixListener;
use std::path::Path;
use std::process::Command;
use std::sync::{Arc, Mutex};
use std::thread;

use anyhow::{Context, Result, ensure};
use respare_driver::{Event, PosixSession, poll_until};
use respare_mpi_tests::{Mpi, Program, TIMEOUT, get_program_path, test_every_mpi};

fn compile_variant(variant: &str) -> Result<Program> {
    let program = Program::compile(Mpi::OpenMpi4, &get_program_path("site_memory.c"), &[])?;
    Ok(program.with_argument(variant))
}

test_every_mpi!(memory_hooks_of_mpi_leave_the_heap_alone, |mpi| {
    let program = Program::compile(mpi, &get_program_path("site_memory.c"), &[])?;
    program.with_argument("moving_heap").check_restores()
});

/// Moves the calling thread and its future children to a mount namespace, and runs `script` there.
fn mount_privately(script: &str) -> Result<()> {
    // SAFETY: the call unshares no descriptor table.
    unsafe { rustix::thread::unshare_unsafe(rustix::thread::UnshareFlags::NEWNS) }?;
    let script = format!("mount --make-rprivate /\n{script}");
    ensure!(Command::new("sh").args(["-ec", &script]).status()?.success(), "{script} failed");
    Ok(())
}

#[test]
fn privileged_lookups_map_the_cache_of_nscd_again() -> Result<()> {
    for persistence in ["yes", "no"] {
        mount_privately(
            "mount -t tmpfs tmpfs /run && mount -t tmpfs tmpfs /var/cache
             mkdir /run/nscd /var/cache/nscd",
        )?;
        let settings = ["passwd", "hosts"].map(|name| {
            format!("enable-cache {name} yes\nshared {name} yes\npersistent {name} {persistence}\n")
        });
        fs::write("/run/nscd.conf", settings.concat())?;
        let options = ["--foreground", "--config-file", "/run/nscd.conf"];
        let _daemon = PosixSession::start(Command::new("/usr/sbin/nscd").args(options))?;
        let is_listening = || Ok(Path::new("/run/nscd/socket").exists().then_some(()));
        poll_until(TIMEOUT, is_listening)?.context("nscd has not started")?;
        compile_variant("nscd")?.check_restores()?;
    }
    Ok(())
}

/// Stands in for sssd. Each request increments a number in the cache, which is also the answer.
fn start_sssd() -> io::Result<()> {
    let cache = File::create("/var/lib/sss/mc/passwd")?;
    cache.write_all_at(&0xf000_0001_u64.to_le_bytes(), 0)?;
    let listener = UnixListener::bind("/var/lib/sss/pipes/nss")?;
    let state = Arc::new(Mutex::new((cache, 0u32)));
    thread::spawn(move || {
        for mut connection in listener.incoming().flatten() {
            let state = state.clone();
            thread::spawn(move || -> io::Result<()> {
                while connection.read(&mut [0])? == 1 {
                    let (cache, number) = &mut *state.lock().unwrap();
                    *number += 1;
                    cache.write_all_at(&number.to_le_bytes(), 4)?;
                    connection.write_all(&number.to_le_bytes())?;
                }
                Ok(())
            });
        }
    });
    Ok(())
}

#[test]
fn privileged_lookups_connect_to_sssd_again() -> Result<()> {
    mount_privately(
        "mount -t tmpfs tmpfs /var/lib && mkdir -p /var/lib/sss/mc /var/lib/sss/pipes",
    )?;
    start_sssd()?;
    compile_variant("sssd")?.check_restores()
}

#[test]
fn image_holds_only_the_used_pages_of_shared_anonymous_memory() -> Result<()> {
    let result = compile_variant("sparse_shared_memory")?.run_under_kills()?;
    let is_large = |event: &Event| matches!(event, Event::EpochSaved { state_bytes, .. } if *state_bytes > 64 << 20);
    ensure!(result.count_events(is_large) == 0, "an epoch has more than 64 MiB");
    Ok(())
}

#[test]
fn anonymous_pages_at_two_addresses_are_refused() -> Result<()> {
    compile_variant("aliased_memory")?.check_refusal("the same anonymous pages at two addresses")
}

#[test]
fn writable_memory_of_another_rank_is_refused() -> Result<()> {
    let program = compile_variant("foreign_memory")?;
    program.check_refusal("/mem for writing")?;
    program.check_refusal("/task/")
}

fn compile_with_huge_page_directory(variant: &str) -> Result<Program> {
    let mut program = compile_variant(variant)?;
    mount_privately(
        "mount -t tmpfs tmpfs /mnt && mkdir /mnt/huge && mount -t hugetlbfs none /mnt/huge",
    )?;
    program.variables.push(("HUGE_PAGE_DIRECTORY", "/mnt/huge".into()));
    Ok(program)
}

#[test]
fn privileged_closed_huge_page_file_is_refused() -> Result<()> {
    compile_with_huge_page_directory("closed_huge_page_file")?
        .check_refusal("shared mapping of a hugetlbfs file with a name")
}

#[test]
fn privileged_names_on_hugetlbfs_are_rolled_back() -> Result<()> {
    compile_with_huge_page_directory("huge_page_names")?.run_under_kills()?;
    ensure!(fs::read_dir("/mnt/huge")?.count() == 0, "the job has left an entry in /mnt/huge");
    Ok(())
}

#[test]
fn privileged_huge_page_file_that_lasts_until_a_cut_is_refused() -> Result<()> {
    compile_with_huge_page_directory("lasting_huge_page_file")?
        .check_refusal("has not unlinked the hugetlbfs file")
}

#[test]
fn privileged_removal_of_an_existing_huge_page_file_is_refused() -> Result<()> {
    let program = compile_with_huge_page_directory("removed_huge_page_file")?;
    File::create("/mnt/huge/existing")?;
    program.check_refusal("changes the existing hugetlbfs file")?;
    ensure!(Path::new("/mnt/huge/existing").exists(), "the job has removed the file");
    Ok(())
}

#[test]
fn privileged_heap_of_huge_pages_grows_after_a_restore() -> Result<()> {
    // The kernel allocates these pages only while a process uses them.
    let limit_path = "/proc/sys/vm/nr_overcommit_hugepages";
    // Another run of this test would restore the limit too early.
    let lock = File::open(limit_path)?;
    lock.lock()?;
    let previous_limit = fs::read_to_string(limit_path)?;
    let program = compile_with_huge_page_directory("huge_pages")?;
    // The job needs 36 pages, but the limit is the host's, and the MPI libraries of other tests take such pages too.
    fs::write(limit_path, "8192")?;
    let result = program.run_under_kills();
    fs::write(limit_path, previous_limit)?;
    result.map(drop)
}
