//! Paths, directory handles and child processes resolve names as in an ordinary directory.

use crate::overlay::check_scripts;

#[test]
fn path_suffixes_give_the_kernel_s_results() {
    let script = r#"echo more >> input; python3 -c '
import os, shutil
calls = [os.unlink, os.rmdir, os.mkdir, os.lstat, lambda path: os.chmod(path, 0o700),
         lambda path: os.open(path, os.O_CREAT), lambda path: os.symlink("file", path)]
for pair_call in os.rename, os.link:
    calls += [lambda path, call=pair_call: call("tree/other", path), lambda path, call=pair_call: call(path, "tree/new")]
for index, call in enumerate(calls):
    for name in "file", "directory", "file_link", "directory_link", "missing":
        for suffix in "/", "/.":
            os.makedirs("tree/directory")
            for path in "tree/file", "tree/other":
                open(path, "w").close()
            for target in "file", "directory":
                os.symlink(target, f"tree/{target}_link")
            try:
                call(f"tree/{name}{suffix}")
            except OSError as error:
                print(error.errno, end=" ")
            print(index, name + suffix, sorted(os.listdir("tree")))
            shutil.rmtree("tree")'"#;
    check_scripts(&[script], false);
}

#[test]
fn working_directory_follows_repeated_renames_of_its_ancestor() {
    let script = "echo more >> input; root=$(pwd -P); mkdir -p current/member; cd current/member; \
                  mv $root/current $root/previous; mkdir -p $root/current/member; echo first > notes; \
                  mv $root/previous $root/oldest; mv $root/current $root/previous; \
                  echo second >> notes; env pwd -P | sed s,$root,,; ls . ..; cat /proc/self/cwd/notes";
    check_scripts(&[script], false);
}

#[test]
fn staged_script_gets_its_path_and_its_arguments() {
    let script = r#"echo more >> input; mkdir tools
        printf '#! /bin/sh  -eu \necho "$0" "$-" "$#" "$@"\n' > tools/show; chmod +x tools/show
        tools/show 'one word' two; env PATH=tools show three
        python3 -c 'import os; os.waitpid(os.posix_spawn("tools/show", ["show", "four"], {}), 0)'"#;
    check_scripts(&[script], false);
}
