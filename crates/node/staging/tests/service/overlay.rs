//! Programs see and leave the same files as in an ordinary directory, or are refused.

use std::fs;
use std::io::{Read, Write};
use std::os::unix::fs::symlink;
use std::path::Path;
use std::process::Command;

use respare_driver::Mpi;
use respare_publisher::mark_job_finished;
use respare_staging::OutputEvent;
use respare_types::event::Outcome;

use crate::Node;

/// Prints the type, mode, link target and checksum of every result, and the times set in 2001.
const DESCRIBE_SCRIPT: &str = "
    find . -mindepth 1 \\( -name .respare -o -name stdout \\) -prune -o -printf '%p %y %m %l\\n' \
        -type f -exec cksum {} + | sort
    find . ! -type l ! -newermt 2002-01-01 -printf '%p %T@\\n' | sort";

pub fn run_natively(directory: &Path, script: &str) -> String {
    let output = Command::new("sh").args(["-ec", script]).current_dir(directory).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// Runs each of `scripts` in its own epoch, and with `changes_generation` in its own generation.
/// They must change `input`, so that it is a result.
pub fn check_scripts(scripts: &[&str], changes_generation: bool) {
    let (mut node, reference) = (Node::start(), tempfile::tempdir().unwrap());
    fs::write(reference.path().join("input"), "input\n").unwrap();
    let mut expected_log = String::new();
    for (index, script) in (0..).zip(scripts) {
        expected_log += &run_natively(reference.path(), script);
        let script = format!("exec >> log; set -e; {script}");
        let rank = match changes_generation || index == 0 {
            true => node.launch_rank(index, true, &script),
            false => node.launch_in_generation(&script),
        };
        let output = rank.wait_with_output().unwrap();
        assert!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
        // The second epoch evicts the working copies.
        for epoch in [2 * index + 1, 2 * index + 2] {
            node.publish(epoch, node.seal(epoch));
        }
    }
    mark_job_finished(&node.output_directory, node.job_id, &Outcome::Succeeded).unwrap();
    assert_eq!(node.read_output("log"), expected_log);
    fs::remove_file(node.output_directory.join("log")).unwrap();
    let [actual, expected] =
        [&node.output_directory, reference.path()].map(|path| run_natively(path, DESCRIBE_SCRIPT));
    assert_eq!(actual, expected);
    let launch_listing = run_natively(node.launch_directory.path(), "stat -c '%n %a %s' input; ls");
    assert_eq!(launch_listing, "input 644 6\ninput\noutput\n");
}

#[test]
fn modes_and_times_are_published() {
    let scripts = [
        "seq 100000 > large; echo small > small; mkdir -m 750 private open; echo > private/file",
        "chmod 444 large small; chmod 600 input; chmod 555 private; chmod 1777 open",
        "stat -c '%n %a' large small input open; touch -d 2001-02-03 large private; \
         cp -p large copy; mv open moved",
        "chmod u+w small; echo more >> small; stat -c '%n %a %Y' large copy",
    ];
    [false, true]
        .into_iter()
        .for_each(|changes_generation| check_scripts(&scripts, changes_generation));
}

#[test]
fn symbolic_links_are_staged() {
    let scripts = [
        "mkdir run1 run2; ln -s run1 latest; ln -s input alias; ln -s absent dangling; \
         echo first > latest/result; echo more >> alias; cat input; ln -s /dev/null discarded",
        "cat latest/result; ln -sfn run2 latest; echo second > latest/result; echo > discarded; \
         echo created > dangling; mv alias renamed; find . -maxdepth 1 -type l -printf '%p %l\\n' | sort",
        "(cd latest; cat result ../renamed; basename $(pwd -P)); cp -a latest copy; ls copy/; \
         rm dangling; echo regular > dangling; rm run1/result; ln -s ../input run1/result",
    ];
    [false, true]
        .into_iter()
        .for_each(|changes_generation| check_scripts(&scripts, changes_generation));
}

#[test]
fn open_directory_has_the_status_of_its_path() {
    let write = "mkdir -p tree/sub kept; chmod 750 tree; echo > tree/sub/file; chmod 600 input";
    let walk = "python3 -c \"import os, shutil; shutil.copytree('tree', 'copy'); shutil.rmtree('tree')
for path in ['.', 'kept', 'copy']: print(os.path.samestat(os.stat(path), os.fstat(os.open(path, 0))))\"";
    check_scripts(&[write, walk], false);
    check_scripts(&[write, walk], true);
}

#[test]
fn published_file_keeps_its_identity_when_it_is_opened() {
    let write = "for name in a b c; do seq 1000 > $name; done; chmod 600 input";
    let read = "cp a copy; install b installed; tar cf - c | tar xOf - | cksum";
    check_scripts(&[write, read], true);
}

#[test]
fn reader_of_published_file_follows_another_process() {
    let write = "echo first > result; chmod 600 input";
    let read = "exec 3< result; sh -c 'echo second >> result'; cat <&3";
    [false, true]
        .into_iter()
        .for_each(|changes_generation| check_scripts(&[write, read], changes_generation));
}

#[test]
fn staged_programs_and_libraries_run() {
    let tools = tempfile::tempdir().unwrap();
    let (source, path) =
        (concat!(env!("CARGO_MANIFEST_DIR"), "/tests/service/programs.c"), tools.path().display());
    run_natively(
        tools.path(),
        &format!(
            "echo 'int value = 7;' | cc -shared -xc - -o libin_runpath.so
             cc {source} -o programs -ldl -Wl,--enable-new-dtags,-rpath,{path}"
        ),
    );
    let write = format!(
        "mkdir -p tree/sub; cp {path}/libin_runpath.so tree/libfirst.so; ln -s sub tree/link; \
         cp tree/libfirst.so tree/sub/libsecond.so; \
         printf '#!/bin/sh\\necho $1; echo $1 >> calls\\n' > tree/script; chmod +x tree/script"
    );
    let run = format!("PATH=tree:$PATH LD_LIBRARY_PATH=tree/sub {path}/programs");
    check_scripts(&[&format!("{write}; {run}")], false);
    check_scripts(&[&write, &run], true);
}

pub fn check_refusal(node: &mut Node, script: &str, expected_text: &str) {
    check_refusal_with_sharing(node, true, script, expected_text);
}

fn check_refusal_with_sharing(node: &mut Node, is_shared: bool, script: &str, expected_text: &str) {
    node.launch_rank(0, is_shared, script).wait().unwrap();
    let OutputEvent::Fatal(Outcome::Misconfigured(message)) = node.receive_event() else {
        panic!("expected a configuration error for {script}");
    };
    assert!(message.contains(expected_text), "{message}");
}

/// Returns a directory with the executable `system_calls`.
fn compile_system_calls() -> tempfile::TempDir {
    let tools = tempfile::tempdir().unwrap();
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/service/system_calls.c");
    run_natively(tools.path(), &format!("cc {source} -o system_calls"));
    tools
}

#[test]
fn paths_passed_to_syscall_are_staged() {
    let tools = compile_system_calls();
    check_scripts(&[&format!("{}/system_calls", tools.path().display())], false);
}

#[test]
fn spawned_child_changes_an_outside_file_only_when_it_is_published() {
    let tools = compile_system_calls();
    let target = Path::new(env!("CARGO_TARGET_TMPDIR"));
    let is_temporary = target.starts_with("/tmp") || target.starts_with(std::env::temp_dir());
    let home = std::env::home_dir().filter(|_| is_temporary);
    let input = tempfile::NamedTempFile::new_in(home.as_deref().unwrap_or(target)).unwrap();
    fs::write(&input, "input\n").unwrap();
    let command = format!("{}/system_calls {}", tools.path().display(), input.path().display());
    let mut node = Node::start();
    let reader_script = format!("{command} 'read line <&1; test $line = input'");
    assert!(node.launch_rank(0, true, &reader_script).wait().unwrap().success());
    node.launch_in_generation(&format!("{command} 'echo changed'")).wait().unwrap();
    assert_eq!(fs::read_to_string(&input).unwrap(), "input\n");
    node.publish(1, node.seal(1));
    assert_eq!(fs::read_to_string(&input).unwrap(), "changed\n");
}

#[test]
fn write_through_link_to_another_directory_is_published_there() {
    for parent in [std::env::temp_dir(), env!("CARGO_TARGET_TMPDIR").into()] {
        let (mut node, scratch) = (Node::start(), tempfile::tempdir_in(parent).unwrap());
        symlink(scratch.path(), node.launch_directory.path().join("history")).unwrap();
        fs::write(scratch.path().join("old"), "old\n").unwrap();
        let script = format!(
            "set -e; mkdir history/new; cd history/new; echo written > result; mv ../old .; ls ..; \
             ls; /bin/pwd; cat {}/new/result",
            scratch.path().display()
        );
        assert!(node.launch_rank(0, true, &script).wait().unwrap().success());
        assert!(!scratch.path().join("new").exists() && scratch.path().join("old").exists());
        node.publish(1, node.seal(1));
        let expected = format!("new\nold\nresult\n{}/new\nwritten\n", scratch.path().display());
        assert_eq!(node.read_output("stdout/rank-0.log"), expected);
        assert_eq!(fs::read_to_string(scratch.path().join("new/old")).unwrap(), "old\n");
        assert_eq!(fs::read_to_string(scratch.path().join("new/result")).unwrap(), "written\n");
        assert!(!scratch.path().join("old").exists());
    }
}

#[test]
fn outside_input_that_cannot_be_staged_is_readable_and_never_changes() {
    let outside = tempfile::tempdir().unwrap();
    let target = outside.path().join("grid");
    fs::write(&target, "grid\n").unwrap();
    let start_node = || {
        let node = Node::start();
        symlink(&target, node.launch_directory.path().join("grid")).unwrap();
        node
    };
    let mut node = start_node();
    node.launch_rank(0, false, "cat 0<> grid").wait().unwrap();
    node.publish(1, node.seal(1));
    assert_eq!(node.read_output("stdout/rank-0.log"), "grid\n");

    let changes = [
        "write(fileno(stream), \"x\", 1)",
        "pwrite(open(\"grid\", O_RDWR), \"x\", 1, 0)",
        "fputs(\"x\", stream)",
        "ftruncate(fileno(stream), 0)",
        "mmap(0, 1, PROT_WRITE, MAP_SHARED, fileno(stream), 0)",
    ];
    for change in changes {
        let mut node = start_node();
        let script = format!(
            "echo 'int main() {{ FILE *stream = fopen(\"grid\", \"r+\"); {change}; }}' | cc -xc - \
             -o change -include stdio.h -include fcntl.h -include unistd.h -include sys/mman.h"
        );
        run_natively(node.launch_directory.path(), &script);
        check_refusal_with_sharing(&mut node, false, "./change", "--unprotected-directory");
        assert_eq!(fs::read_to_string(&target).unwrap(), "grid\n", "{change}");
    }
}

/// Creates `lib/libvalue.so`, its replacement `new.so`, and programs that print its value.
const LIBRARY_SCRIPT: &str = r#"
    mkdir lib
    build() { source=$1; shift; printf %s "$source" | cc -include stdio.h -include dlfcn.h -include unistd.h -xc - "$@"; }
    build 'int value = 1;' -shared -o lib/libvalue.so
    build 'int value = 2;' -shared -o new.so
    print='extern int value; int main() { printf("%d\n", value); }'
    build "$print" -Llib -lvalue -o plain
    build "$print" -Llib -lvalue -Wl,--enable-new-dtags,-rpath,'$ORIGIN/new:$ORIGIN/lib' -o run-path
    build "$print" -Llib -lvalue -Wl,--disable-new-dtags,-rpath,"$PWD/lib" -o r-path
    build "$print" -Llib -lvalue -Wl,-rpath,'$ORIGIN' -shared -fPIC -o lib/libplugin.so
    build 'int main(int count, char **words) {
        printf("%d\n", *(int *)dlsym(dlopen(words[1], RTLD_NOW), "value"));
        if (count > 2) _exit(0); }' \
        -ldl -Wl,-rpath,'$ORIGIN/lib' -o load"#;

#[test]
fn stale_library_is_never_loaded_silently() {
    let start_node = || {
        let node = Node::start();
        run_natively(node.launch_directory.path(), LIBRARY_SCRIPT);
        node
    };
    let mut node = start_node();
    let script = "./run-path; ./r-path; ./load libplugin.so; cp new.so lib/libvalue.so
                  ./load libvalue.so; ./load '$ORIGIN/lib/libvalue.so'";
    node.launch_rank(0, true, script).wait().unwrap();
    node.publish(1, node.seal(1));
    assert_eq!(node.read_output("stdout/rank-0.log"), "1\n1\n1\n2\n2\n");
    for script in [
        "cp new.so lib/libvalue.so; LD_LIBRARY_PATH=lib ./plain",
        "cp new.so lib/libvalue.so; ./r-path",
        "cp new.so lib/libvalue.so; ./load libplugin.so",
        "cp new.so lib/libvalue.so; ./load libplugin.so _exit",
        "mkdir new; cp new.so new/libvalue.so; ./run-path",
        "rm lib/libvalue.so; ./run-path",
    ] {
        check_refusal(&mut start_node(), script, "libvalue.so, which the job has written");
    }
}

#[test]
fn run_path_through_a_symbolic_link_is_no_stale_library() {
    let (mut node, installation) = (Node::start(), tempfile::tempdir().unwrap());
    symlink(installation.path(), node.launch_directory.path().join("lib")).unwrap();
    run_natively(node.launch_directory.path(), &LIBRARY_SCRIPT.replace("mkdir lib", ""));
    node.launch_rank(0, true, "./run-path; ./r-path; ./load libplugin.so").wait().unwrap();
    node.publish(1, node.seal(1));
    assert_eq!(node.read_output("stdout/rank-0.log"), "1\n1\n1\n");
}

#[test]
fn write_through_link_to_the_output_directory_is_published_at_its_target() {
    let mut node = Node::start();
    symlink(&node.output_directory, node.launch_directory.path().join("history")).unwrap();
    node.launch_rank(0, true, "echo written > history/result").wait().unwrap();
    assert!(!node.output_directory.join("result").exists());
    node.publish(1, node.seal(1));
    assert_eq!(node.read_output("result"), "written\n");
}

#[test]
fn reader_of_input_that_misses_a_write_is_refused() {
    for ending in ["exec 3<&-; kill -9 $$", "exec true"] {
        let script = format!("exec 3< input; sh -c 'exec 3<&-; echo INPUT 1<> input'; {ending}");
        check_refusal(
            &mut Node::start(),
            &script,
            "would not see what another process has written",
        );
    }
}

#[test]
fn static_child_is_refused() {
    let mut node = Node::start();
    run_natively(node.launch_directory.path(), "echo 'int main() {}' | cc -static -xc - -o tool");
    check_refusal(&mut node, "./tool", "static executable");
}

#[test]
fn input_that_is_overwritten_with_its_old_time_is_published() {
    let mut node = Node::start();
    run_natively(node.launch_directory.path(), "touch -d 2001-02-03 input");
    node.launch_rank(0, true, "echo INPUT > input; touch -d 2001-02-03 input").wait().unwrap();
    node.publish(1, node.seal(1));
    assert_eq!(node.read_output("input"), "INPUT\n");
}

#[test]
fn glob_works_with_glibc_2_28() {
    let prefix = Mpi::Mpich5.get_prefix().unwrap().with_file_name("glibc");
    let directory = tempfile::tempdir().unwrap();
    let script = format!(
        "root={}/x86_64-conda-linux-gnu/sysroot output={}
         compile() {{
             cc -nostdinc -isystem $root/usr/include -isystem $(cc -print-file-name=include) \\
                 --sysroot=$root -B$root/usr/lib64 -L$root/usr/lib64 -D_GNU_SOURCE -O2 \"$@\"
         }}
         compile -shared -fPIC {}/../../preload/staging/c/*.c -Wl,--gc-sections,-z,defs \\
             -Wl,--version-script=$output/preload.map,--whole-archive,$output/preload.a,--no-whole-archive \\
             -ldl -o preload.so
         echo 'int main() {{ glob_t g; glob(\"/et*\", GLOB_MARK, 0, &g); puts(*g.gl_pathv); }}' |
             compile -include glob.h -include stdio.h -xc - -o list
         LD_PRELOAD=./preload.so $root/lib64/ld-2.28.so --library-path $root/lib64 ./list",
        prefix.display(),
        env!("OUT_DIR"),
        env!("CARGO_MANIFEST_DIR")
    );
    assert_eq!(run_natively(directory.path(), &script), "/etc/\n");
}

#[test]
fn unchanged_copy_neither_overwrites_nor_hides_an_edit_by_the_user() {
    let mut node = Node::start();
    let path = node.output_directory.join("control");
    fs::write(&path, "run\n").unwrap();
    node.launch_rank(0, true, "cat 0<> control").wait().unwrap();
    fs::write(&path, "stop\n").unwrap();
    node.publish(1, node.seal(1));
    node.launch_in_generation("cat 0<> control").wait().unwrap();
    node.publish(2, node.seal(2));
    assert_eq!(node.read_output("control"), "stop\n");
    assert!(node.read_output("stdout/rank-0.log").ends_with("stop\n"));
}

#[test]
fn write_to_a_file_that_was_sealed_by_a_link_stays_staged() {
    let mut node = Node::start();
    node.launch_rank(0, true, "dd if=/dev/zero of=data bs=100000 count=1").wait().unwrap();
    let record = node.seal(1);
    node.launch_in_generation("echo more >> data").wait().unwrap();
    node.publish(1, record);
    assert_eq!(node.read_output("data").len(), 100_000);
    node.publish(2, node.seal(2));
    assert_eq!(node.read_output("data"), "\0".repeat(100_000) + "more\n");
}

#[test]
fn restored_files_keep_their_inode_numbers_and_no_other_file_gets_them() {
    let tools = tempfile::tempdir().unwrap();
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/service/identity.c");
    run_natively(tools.path(), &format!("cc -D_GNU_SOURCE {source} -ldl -o identity"));
    let script = tools.path().join("identity").display().to_string();
    let result = Node::start().launch_rank(0, true, &script).wait_with_output().unwrap();
    assert!(result.status.success(), "{}", String::from_utf8_lossy(&result.stderr));
}

#[test]
fn lines_that_another_job_appends_are_not_overwritten() {
    for is_existing in [false, true] {
        let mut node = Node::start();
        let path = node.output_directory.join("log");
        if is_existing {
            fs::write(&path, "old\n").unwrap();
        }
        node.launch_rank(0, true, "echo own >> log").wait().unwrap();
        fs::write(&path, "old\nother\n").unwrap();
        node.service.seal(respare_types::Epoch(1), true);
        let event = node.receive_event();
        assert!(
            matches!(&event, OutputEvent::RoundFailed { message, .. } if message.contains("to 10 bytes")),
            "{event:?}"
        );
    }
}

#[test]
fn new_file_inherits_the_group_of_its_published_directory() {
    let mut node = Node::start();
    run_natively(&node.output_directory, "mkdir project; chgrp 4321 project; chmod g+s project");
    node.launch_rank(0, true, "echo > project/result").wait().unwrap();
    node.publish(1, node.seal(1));
    let metadata = node.output_directory.join("project/result").metadata().unwrap();
    assert_eq!(std::os::unix::fs::MetadataExt::gid(&metadata), 4321);
}

#[test]
fn lines_that_another_job_appends_after_the_seal_are_not_overwritten() {
    // The other job's line equals this job's, so only the length tells them apart.
    for old_content in ["", "old\n"] {
        let mut node = Node::start();
        let path = node.output_directory.join("log");
        if !old_content.is_empty() {
            fs::write(&path, old_content).unwrap();
        }
        node.launch_rank(0, true, "echo line >> log").wait().unwrap();
        let record = node.seal(1);
        run_natively(&node.output_directory, "echo line >> log");
        node.service.publish(respare_types::Epoch(1), 0, record);
        let event = format!("{:?}", node.receive_event());
        assert!(event.contains("give each job its own file"), "{event}");
        mark_job_finished(&node.output_directory, node.job_id, &Outcome::Failed(event)).unwrap();
        for name in ["log", ".respare/unpublished/files/log"] {
            assert_eq!(node.read_output(name), format!("{old_content}line\n"), "{name}");
        }
    }
}

#[test]
fn descriptor_of_another_appender_stays_attached_to_the_published_file() {
    let mut node = Node::start();
    let path = node.output_directory.join("log");
    let mut file = fs::File::options().create(true).append(true).open(path).unwrap();
    file.write_all(b"first\n").unwrap();
    node.launch_rank(0, true, "echo own >> log").wait().unwrap();
    node.publish(1, node.seal(1));
    file.write_all(b"last\n").unwrap();
    assert_eq!(node.read_output("log"), "first\nown\nlast\n");
}

#[test]
fn reader_of_renamed_input_is_refused_only_if_it_misses_a_write() {
    let append = "echo more >> moved";
    // The last rank exits, so its descriptor is closed before the cut.
    let cases =
        [("true", "read line", false), (append, "read line", true), (append, "exec true", true)];
    for (command, ending, is_refused) in cases {
        let mut node = Node::start();
        // A file in the output directory is published in place. It must be older than the job.
        fs::write(node.output_directory.join("table"), "old\n").unwrap();
        run_natively(&node.output_directory, "touch -d tomorrow .respare/job");
        let script = format!(
            "exec 3< table; sh -c 'exec 3<&-; mv table moved'; echo >&2; read line; \
             sh -c 'exec 3<&-; {command}'; echo >&2; {ending}"
        );
        let mut rank = node.launch_rank(0, true, &script);
        rank.stderr.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        for epoch in 1..=3 {
            node.publish(epoch, node.seal(epoch));
        }
        assert!(!node.output_directory.join("table").exists());
        rank.stdin.as_mut().unwrap().write_all(b"\n").unwrap();
        rank.stderr.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        if ending == "exec true" {
            rank.wait().unwrap();
        }
        node.service.seal(respare_types::Epoch(4), true);
        let event = format!("{:?}", node.receive_event());
        let expected_text = if is_refused { "close it before the rename" } else { "Sealed" };
        assert!(event.contains(expected_text), "{event}");
        rank.wait().unwrap();
    }
}

#[test]
fn write_that_a_mapping_or_a_restored_reader_of_a_renamed_input_misses_is_refused() {
    let tools = tempfile::tempdir().unwrap();
    let source = "int main() { int file = open(\"table\", O_RDONLY); \
        if (mmap(0, 1, PROT_READ, MAP_SHARED, file, 0) == MAP_FAILED) return 1; \
        close(file); rename(\"table\", \"moved\"); write(2, \"\\n\", 1); getchar(); }";
    fs::write(tools.path().join("map.c"), source).unwrap();
    let headers = "-include fcntl.h -include stdio.h -include sys/mman.h -include unistd.h";
    run_natively(tools.path(), &format!("cc {headers} map.c -o map"));
    let mapper = format!("exec {}/map", tools.path().display());
    let reader = "exec 3< table; sh -c 'exec 3<&-; mv table moved'; echo >&2; read line";
    // A holder that has exited two cuts before the write misses nothing.
    for (script, generation, is_refused) in
        [(&*mapper, 0, true), (reader, 1, true), (&mapper, 0, false)]
    {
        let mut node = Node::start();
        fs::write(node.output_directory.join("table"), "old\n").unwrap();
        run_natively(&node.output_directory, "touch -d tomorrow .respare/job");
        let mut rank = node.launch_rank(0, true, script);
        rank.stderr.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        for epoch in 1..=3 {
            node.publish(epoch, node.seal(epoch));
            if !is_refused {
                rank.wait().unwrap();
            }
        }
        let mut writer = match generation {
            0 => node.launch_in_generation("echo more >> moved"),
            _ => node.launch_rank(generation, true, "echo more >> moved"),
        };
        writer.wait().unwrap();
        node.service.seal(respare_types::Epoch(4), true);
        let event = format!("{:?}", node.receive_event());
        assert!(event.contains(if is_refused { "before the rename" } else { "Sealed" }), "{event}");
        rank.wait().unwrap();
    }
}
