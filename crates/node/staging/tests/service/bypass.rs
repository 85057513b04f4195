//! Code that avoids the replaced functions of glibc is staged, or is refused before it changes a file.

#![cfg(target_arch = "x86_64")]

use std::io::Read;
use std::sync::LazyLock;

use respare_staging::OutputEvent;
use respare_types::Epoch;
use respare_types::event::Outcome;

use crate::Node;
use crate::overlay::{check_refusal, check_scripts, run_natively};

const DESCRIBE_SCRIPT: &str = "stat -c '%n %a %s %Y' input; cat input; ls";
const SOURCE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/service/bypass.c");

/// The position-independent executable of `bypass.c`. Its code is also in the executable `*-fixed`, in
/// the library of `*-linked`, and in the libraries `*-N.so`, which have N further sites of `syscall`.
static PROGRAM: LazyLock<String> = LazyLock::new(|| {
    let directory = env!("CARGO_TARGET_TMPDIR");
    let script = format!(
        r#"compile() {{ name=$1; shift; cc "$@" -pthread -ldl -lrt -o $name.$$; mv $name.$$ $name; }}
        compile bypass {SOURCE} -fPIE -pie
        compile bypass-fixed {SOURCE} -no-pie
        compile bypass.so {SOURCE} -fPIC -shared
        compile bypass-linked "$PWD/bypass.so"
        for count in 0 1000 20000; do
            compile bypass-$count.so {SOURCE} -fPIC -shared -DREADS_IN_CONSTRUCTOR -DSITE_COUNT=\"$count\"
        done"#
    );
    run_natively(directory.as_ref(), &script);
    format!("{directory}/bypass")
});

fn list_programs() -> [String; 3] {
    ["", "-fixed", "-linked"].map(|suffix| format!("{}{suffix}", *PROGRAM))
}

/// Requires that `script`, which runs after `preparation`, is refused and has changed no input.
fn check_early_refusal(preparation: &str, script: &str, expected_text: &str) {
    let mut node = Node::start();
    run_natively(node.launch_directory.path(), preparation);
    let expected = run_natively(node.launch_directory.path(), DESCRIBE_SCRIPT);
    check_refusal(&mut node, script, expected_text);
    assert_eq!(run_natively(node.launch_directory.path(), DESCRIBE_SCRIPT), expected, "{script}");
}

#[test]
fn calls_inside_glibc_and_through_syscall_are_staged() {
    for way in ["handle", "attributes", "signals"] {
        check_scripts(&[&format!("{} {way}", *PROGRAM)], false);
    }
}

#[test]
fn lookups_through_a_handle_see_staged_files() {
    for library in ["libc.so.6", "libm.so.6"] {
        for way in ["execve", "execvp", "spawn"] {
            check_scripts(&[&format!("{} lookup {library} {way}", *PROGRAM)], false);
        }
    }
}

#[test]
fn generated_code_sees_staged_files() {
    for launcher in ["", "setarch -R"] {
        for way in ["mmap", "mprotect", "pkey", "syscall", "mremap", "file"] {
            check_scripts(&[&format!("{launcher} {} generate {way}", *PROGRAM)], false);
        }
    }
    for program in list_programs() {
        check_scripts(&[&format!("{program} generate inline")], false);
    }
    check_early_refusal("", &format!("{} segment", *PROGRAM), "SHM_EXEC");
}

#[test]
fn inline_reads_see_staged_files() {
    for launcher in ["", "setarch -R", "setarch -L"] {
        for program in list_programs() {
            check_scripts(&[&format!("{launcher} {program} read")], false);
        }
    }
}

#[test]
fn inline_reads_in_constructors_see_staged_files() {
    for site_count in [0, 1000, 20000] {
        let library = format!("{}-{site_count}.so", *PROGRAM);
        let load = format!("/usr/bin/python3 -c 'import ctypes; ctypes.CDLL(\"{library}\")'");
        check_scripts(&[&load], false);
        check_scripts(&[&format!("LD_PRELOAD=\"$LD_PRELOAD {library}\" /bin/true")], false);
    }
}

#[test]
fn runtime_with_inline_signal_masks_sees_staged_files() {
    for program in list_programs() {
        check_scripts(&[&format!("{program} runtime")], false);
    }
}

#[test]
fn inline_read_that_cannot_be_served_is_refused() {
    let preparation = "echo 'int main() {}' | cc -static -xc - -o tool";
    for program in list_programs() {
        for (arguments, expected_text) in [
            ("thread-pointer", "on threads that glibc has not created"),
            ("blocked", "while it blocked SIGSYS"),
            ("close", "would not see what another process has written"),
            ("execute ./tool", "static executable"),
        ] {
            check_early_refusal(
                preparation,
                &format!("{program} {arguments}; true"),
                expected_text,
            );
        }
    }
}

#[test]
fn sanitizer_libraries_work_with_the_filter() {
    let source = r#"int main() { return fputs("sanitized", fopen("input", "a")) < 0; }"#;
    let tools = tempfile::tempdir().unwrap();
    for name in ["address", "undefined", "leak"] {
        let compile =
            format!("echo '{source}' | cc -xc - -include stdio.h -fsanitize={name} -o {name}");
        run_natively(tools.path(), &compile);
        let program = tools.path().join(name);
        check_scripts(
            &[&format!("ASAN_OPTIONS=verify_asan_link_order=0 {}", program.display())],
            false,
        );
    }
}

#[test]
fn links_of_proc_lead_to_staged_files() {
    for script in [
        "echo reopened >> /dev/fd/3; cat input",
        "chmod 600 /proc/$$/fd/3; echo first > /proc/self/cwd/new; cat /proc/self/cwd/new",
        "mkdir /proc/self/cwd/tree; mv /proc/self/cwd/input /proc/self/cwd/tree; ls tree; \
         cat /proc/self/root$PWD/tree/input",
    ] {
        check_scripts(&[&format!("exec 3< input; {script}")], false);
    }
}

#[test]
fn inline_change_is_refused_before_the_call() {
    let ways = "open create truncate rename link unlink mkdir symlink chmod utimensat mknod";
    for way in ways.split(' ') {
        check_early_refusal("", &format!("{} {way}", *PROGRAM), "with a direct system call");
    }
    check_early_refusal("", &format!("{} fifo", *PROGRAM), "creates the FIFO");
}

#[test]
fn calls_that_cannot_be_staged_fail() {
    let script = format!("{0} xattr && {0} io_uring", *PROGRAM);
    assert!(Node::start().launch_rank(0, true, &script).wait().unwrap().success());
}

#[test]
fn constructor_of_a_library_meets_the_handler() {
    let source = r#"__attribute__((constructor)) void create(void) { if (!tmpfile()) abort(); }"#;
    let mut node = Node::start();
    let script = format!(
        "echo '{source}' | cc -xc - -include stdio.h -include stdlib.h -shared -fPIC -o libfirst.so
         echo 'int main() {{}}' | cc -xc - -Wl,--no-as-needed,-rpath,\"$PWD\" -L. -lfirst -o child"
    );
    run_natively(node.launch_directory.path(), &script);
    assert!(node.launch_rank(0, true, "./child && true").wait().unwrap().success());
}

#[test]
fn child_without_the_library_cannot_change_a_file() {
    // A static executable with this name may start.
    let source = r#"int main() { unlink("input"); }"#;
    let preparation = format!("echo '{source}' | cc -static -xc - -include unistd.h -o ldconfig");
    check_early_refusal(&preparation, "./ldconfig; true", "killed by SIGSYS");
}

#[test]
fn child_of_the_execve_system_call_is_staged() {
    let source =
        r#"int main() { syscall(SYS_execve, "/bin/cat", (char *[]){"cat", "input", 0}, 0); }"#;
    let tools = tempfile::tempdir().unwrap();
    let compile =
        format!("echo '{source}' | cc -xc - -include unistd.h -include sys/syscall.h -o run");
    run_natively(tools.path(), &compile);
    check_scripts(&[&format!("echo appended >> input; {}/run", tools.path().display())], false);
}

#[test]
fn static_ldconfig_lists_libraries() {
    let script = "LANG=C.UTF-8 /sbin/ldconfig -p > /dev/null";
    assert!(Node::start().launch_rank(0, true, script).wait().unwrap().success());
}

#[test]
fn privileged_program_is_refused() {
    // Only root can give a file to a group that is not its own.
    if rustix::process::geteuid().is_root() {
        let preparation = "cp /bin/true helper; chgrp 1 helper; chmod g+s helper";
        check_early_refusal(preparation, "./helper", "setuid or setgid");
    }
}

#[test]
fn mapping_that_misses_a_write_is_refused() {
    let preparation = r"echo > $(printf 'donn\351es')";
    let start_node = || {
        let node = Node::start();
        run_natively(node.launch_directory.path(), preparation);
        node
    };
    let write = "echo X 1<> input";
    for (command, ending) in [
        (write, "exit"),
        (write, "_exit"),
        (write, "munmap"),
        ("chmod 600 input; echo X 1<> input", "exit"),
        ("mv input first; mv first second; echo X 1<> second", "exit"),
    ] {
        let script = format!("{} map '{command}' {ending}", *PROGRAM);
        check_refusal(&mut start_node(), &script, "through a read-only descriptor");
    }

    let mut node = start_node();
    let mut rank = node.launch_rank(0, true, &format!("{} map '{write}' wait", *PROGRAM));
    rank.stderr.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    node.service.seal(Epoch(1), false);
    let event = node.receive_event();
    let is_refusal = |message: &str| message.contains("through a read-only descriptor");
    assert!(
        matches!(&event, OutputEvent::Fatal(Outcome::Misconfigured(text)) if is_refusal(text)),
        "{event:?}"
    );
    rank.wait().unwrap();

    let mut node = start_node();
    let script = format!("{} map 'mv input moved; echo new > input' munmap", *PROGRAM);
    node.launch_rank(0, true, &script).wait().unwrap();
    node.publish(1, node.seal(1));
    assert_eq!([node.read_output("moved"), node.read_output("input")], ["input\n", "new\n"]);
}
