//! A file keeps its device and inode numbers for as long as it does in a plain run.

use std::fs;

use crate::Node;
use crate::overlay::check_scripts;

/// Defines `record PATH LABEL`, and `compare PATH LABEL`, which prints whether the numbers are equal.
const FUNCTIONS: &str = "
    record() { stat -c %d:%i $1 > .$2; }
    compare() {
        by_path=$(stat -c %d:%i $1); by_descriptor=$(stat -c %d:%i - < $1)
        test $by_path = $by_descriptor
        if [ $by_path = $(cat .$2) ]; then echo $1 is $2; else echo $1 is not $2; fi
    }
";

fn check_identities(scripts: &[&str]) {
    let scripts = scripts.iter().chain(&["rm .[a-z]"]).map(|script| format!("{FUNCTIONS}{script}"));
    let scripts = Vec::from_iter(scripts);
    for changes_generation in [false, true] {
        check_scripts(&Vec::from_iter(scripts.iter().map(String::as_str)), changes_generation);
    }
}

#[test]
fn numbers_outlast_publications_and_follow_renames() {
    check_identities(&[
        "echo > small; seq 100000 > large; mkdir tree; echo > tree/leaf; record input i
         record small s; record large l; record tree t; record tree/leaf f",
        "compare small s; compare large l; compare tree t; compare tree/leaf f; compare input i
         echo more >> input; echo other > small; echo more >> large; echo > tree/other",
        "compare small s; compare large l; compare tree t; compare input i
         mv small moved; mv large small; mv tree forest; mv input large",
        "compare moved s; compare small l; compare forest t; compare forest/leaf f; compare large i
         echo > input; compare input i; cp -p moved copy; record copy c; mv copy moved",
        "compare moved c; compare moved s; compare input i",
    ]);
}

#[test]
fn open_file_keeps_its_numbers_after_its_name_is_reused() {
    let follow = "python3 -c \"import os
for path in ['log.1', 'input']:
    first = os.stat(path)
    opened = os.open(path, os.O_RDWR)
    duplicate = os.dup(opened)
    os.close(opened)
    os.remove(path)
    open(path, 'w').close()
    print(os.path.samestat(first, os.fstat(duplicate)), os.path.samestat(first, os.stat(path)))\"";
    check_identities(&["echo > log.1; record log.1 l", follow]);
}

#[test]
fn file_from_a_temporary_directory_keeps_its_numbers() {
    check_identities(&[
        "path=$(mktemp); echo text > $path; record $path m; mv $path input; compare input m",
        "compare input m",
    ]);
}

#[test]
fn rollback_restores_the_numbers() {
    let mut node = Node::start();
    let mut run_script = |generation, script: &str| {
        let script = format!("set -e; {FUNCTIONS}{script}");
        assert!(node.launch_rank(generation, true, &script).wait().unwrap().success());
        let record = node.seal(generation + 1);
        if generation != 1 {
            node.publish(generation + 1, record);
        }
    };
    run_script(0, "echo 1 > first; echo 2 > second; record first f; record second s");
    run_script(1, "mv first second; echo 3 > first");
    run_script(2, "{ compare first f; compare second s; } > result");
    assert_eq!(node.read_output("result"), "first is f\nsecond is s\n");
}

#[test]
fn no_other_file_shows_the_inode_of_a_replaced_one() {
    let mut node = Node::start();
    let (original, directory) =
        (node.output_directory.join("result"), tempfile::tempdir().unwrap());
    fs::write(&original, "old").unwrap();
    // A second link stands for a later file to which the kernel gives the freed inode.
    let link = directory.path().join("link");
    fs::hard_link(&original, &link).unwrap();
    let script = format!("{FUNCTIONS}record result r; echo new > result");
    node.launch_rank(0, true, &script).wait().unwrap();
    node.publish(1, node.seal(1));
    let link = link.display();
    let script = format!("{FUNCTIONS}{{ compare result r; compare {link} r; }} > log");
    node.launch_rank(1, true, &script).wait().unwrap();
    node.publish(2, node.seal(2));
    assert_eq!(node.read_output("log"), format!("result is r\n{link} is not r\n"));
}

#[test]
fn file_that_is_updated_in_place_keeps_its_numbers() {
    for change in ["echo more >> result", "chmod 600 result"] {
        let mut node = Node::start();
        fs::write(node.output_directory.join("result"), "old").unwrap();
        let scripts = [
            format!("record result r; {change}"),
            "{ compare result r; mv result moved; compare moved r; } > log".to_owned(),
        ];
        for (generation, script) in (0..).zip(scripts) {
            let script = format!("set -e; {FUNCTIONS}{script}");
            assert!(node.launch_rank(generation, true, &script).wait().unwrap().success());
            node.publish(generation + 1, node.seal(generation + 1));
        }
        assert_eq!(node.read_output("log"), "result is r\nmoved is r\n", "{change}");
    }
}

#[test]
fn large_file_keeps_its_numbers_and_link_count_without_a_copy() {
    check_identities(&[
        "truncate -s 17M large; record large l; chmod 600 input",
        "compare large l; mv large moved; stat -c %h moved",
        "compare moved l; stat -c %h moved",
    ]);
}
