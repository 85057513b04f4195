//! A name passes between a file, a directory and a symbolic link, wherever the epochs fall.

use std::fs;

use crate::Node;
use crate::overlay::{check_scripts, run_natively};

const SETUP_SCRIPT: &str = "echo more >> input; mkdir -p target/sub; echo kept > target/sub/child";
const CREATION_SCRIPTS: [&str; 3] = [
    "echo file > name",
    "mkdir -p name/sub; ls name/sub; echo new >> name/sub/child; chmod 750 name",
    "ln -s target name",
];
const LISTING_SCRIPT: &str = "find name target -printf '%p %y\\n' | sort; cat target/sub/child";

fn list_type_changes() -> impl Iterator<Item = (&'static str, String)> {
    let pairs = CREATION_SCRIPTS.into_iter().flat_map(|old| CREATION_SCRIPTS.map(|new| (old, new)));
    pairs.filter(|(old, new)| old != new).map(|(old, new)| (old, format!("rm -r name; {new}")))
}

#[test]
fn name_changes_its_type_in_one_epoch() {
    for (old, change) in list_type_changes() {
        let old = format!("{SETUP_SCRIPT}; {old}; {LISTING_SCRIPT}");
        let change = format!("{change}; {LISTING_SCRIPT}");
        check_scripts(&[&format!("{old}; {change}"), LISTING_SCRIPT], false);
        for changes_generation in [false, true] {
            check_scripts(&[&old, &change, LISTING_SCRIPT], changes_generation);
        }
    }
}

#[test]
fn name_of_an_input_changes_its_type() {
    for (old, change) in list_type_changes() {
        let (mut node, reference) = (Node::start(), tempfile::tempdir().unwrap());
        for directory in [node.launch_directory.path(), reference.path()] {
            run_natively(directory, &format!("{SETUP_SCRIPT}; {old}"));
        }
        // The second generation sees only what is published.
        for (generation, script) in (0..).zip([change.as_str(), "true"]) {
            let script = format!("{script}; {LISTING_SCRIPT}");
            let rank = node.launch_rank(generation, true, &format!("set -e; ({script}) >&2"));
            let output = String::from_utf8(rank.wait_with_output().unwrap().stderr).unwrap();
            assert_eq!(output, run_natively(reference.path(), &script), "{old}; {change}");
            node.publish(generation + 1, node.seal(generation + 1));
        }
        let child = node.launch_directory.path().join("target/sub/child");
        assert_eq!(fs::read_to_string(child).unwrap(), "kept\n");
    }
}
