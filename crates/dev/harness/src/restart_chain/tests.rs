//! Each rule rejects a damaged directory.

use std::fs;

use tempfile::TempDir;

use super::{ChainDirectory, Observations, create_content};

/// Returns the files of 2 ranks after step 2.
fn create_directory() -> (TempDir, ChainDirectory) {
    let root = tempfile::tempdir().unwrap();
    let directory = ChainDirectory { path: root.path().into(), rank_count: 2 };
    for (name, content) in [
        ("data-1", create_content(1, 0)),
        ("data-2", create_content(2, 0)),
        ("restart-2/rank-0", create_content(2, 0)),
        ("restart-2/rank-1", create_content(2, 1)),
        ("log-0", b"1 0\n2 0\n".into()),
        ("log-1", b"1 0\n2 1\n".into()),
        ("pointer", b"2\n".into()),
        ("ready-1", vec![]),
        ("ready-2", vec![]),
    ] {
        replace_file(&directory, name, Some(&content));
    }
    (root, directory)
}

fn replace_file(directory: &ChainDirectory, name: &str, content: Option<&[u8]>) {
    let path = directory.path.join(name);
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    content.map_or_else(|| fs::remove_file(&path), |content| fs::write(&path, content)).unwrap();
}

#[test]
fn final_check_rejects_each_impossible_state() {
    let damages: [(&str, Option<&[u8]>); 13] = [
        ("restart-2/rank-1", None),
        ("restart-2/rank-1", Some(b"")),
        ("restart-1/rank-0", Some(b"")),
        ("restart-3/rank-0", Some(b"")),
        ("pointer", Some(b"")),
        ("pointer.new", Some(b"3\n")),
        ("ready-1", None),
        ("ready-3", Some(b"")),
        ("data-2", Some(b"")),
        ("data-4", Some(b"")),
        ("log-1", Some(b"1 0\n")),
        ("diagnostics", Some(b"1\n")),
        ("temporary", Some(b"")),
    ];
    for (name, content) in damages {
        let (_root, directory) = create_directory();
        assert_eq!(directory.check_crash_state().unwrap(), 2);
        replace_file(&directory, name, content);
        assert!(directory.check_crash_state().is_err(), "{name} with {content:?} is accepted");
    }
}

#[test]
fn observer_rejects_each_change_out_of_order() {
    let damages: [(&str, Option<&[u8]>); 7] = [
        ("log-1", Some(b"1 0\n")),
        ("log-1", Some(b"1 0\n2 0\n3 0\n4 0\n")),
        ("restart-2/rank-0", None),
        ("pointer", Some(b"3\n")),
        ("pointer", Some(b"1\n")),
        ("ready-3", Some(b"")),
        ("ready-4", Some(b"")),
    ];
    for (name, content) in damages {
        let ((_root, directory), mut observations) = (create_directory(), Observations::default());
        observations.observe_directory(&directory).unwrap();
        replace_file(&directory, name, content);
        let result = observations.observe_directory(&directory);
        assert!(result.is_err(), "{name} with {content:?} is accepted");
    }
}

#[test]
fn observer_rejects_a_ready_marker_before_its_pointer() {
    let (_root, directory) = create_directory();
    replace_file(&directory, "data-3", Some(&create_content(3, 0)));
    replace_file(&directory, "ready-3", Some(b""));
    let error = Observations::default().observe_directory(&directory).unwrap_err();
    assert_eq!(error.to_string(), "ready-3 exists while the pointer names step 2");
}
