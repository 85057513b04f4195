//! Applies random edits to a workspace and to a model, and seals them into records.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{self, OpenOptions};
use std::io::Write;
use std::ops::Range;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use proptest::prelude::*;
use proptest::sample::Index;
use respare_output_client::OutputMode;
use respare_output_client::protocol::{PathCall, ProgramPath, Reply};
use respare_publisher::directory::{HIDDEN_DIRECTORY, OutputDirectory, list_directory};
use respare_publisher::merger::{StdoutChunk, StdoutPosition};
use respare_publisher::name::OutputName;
use respare_publisher::order::NameEvent;
use respare_publisher::publisher::Publisher;
use respare_publisher::record::{BLOCK_BYTES, Batch, OutputRecord, RankState};
use respare_publisher::{claim_output_directory, error};
use respare_types::{Epoch, Generation, JobId, Rank};
use rustix::fs::{FallocateFlags, fallocate};
use tempfile::TempDir;

use crate::rounds::{Usage, Usages};
use crate::sealer::Sealer;
use crate::spread_copies::{CopyShare, CopyTask, Receipts};
use crate::workspace::{Access, Workspace};

const NAMES: [&str; 4] = ["published", "other", "sub/first", "sub/deep/second"];
const LOG_NAME: &str = "stdout/rank-0.log";
const BLOCK: usize = BLOCK_BYTES as usize;

/// The files below a directory.
pub type Tree = BTreeMap<PathBuf, Vec<u8>>;

#[derive(Clone, Debug)]
pub enum Edit {
    Create {
        length: usize,
    },
    Append {
        length: usize,
    },
    Update {
        offset: usize,
        length: usize,
    },
    Truncate {
        length: usize,
    },
    /// Through a descriptor, whose changes the rank logs. `length` 0 stands for `ftruncate`.
    Logged {
        offset: usize,
        length: usize,
    },
    /// Makes the page at `offset` a hole, or writes zeros to it, as far as the file has it.
    Zero {
        offset: usize,
        is_hole: bool,
    },
    /// With `O_TRUNC`, which keeps the inode.
    Rewrite {
        length: usize,
    },
    Remove,
    Rename {
        target_index: usize,
    },
    /// Fills `length` bytes from the start with `value`, through a descriptor without a log, and closes it.
    Fill {
        value: u8,
        length: usize,
    },
    /// Makes every file large from now on.
    LowerThreshold,
    /// Makes this epoch's seal that of a job whose ranks have exited.
    ExitRanks,
}

/// For each epoch, the edits with the index of the name that each changes.
pub type Script = Vec<Vec<(usize, Edit)>>;

pub fn generate_script() -> impl Strategy<Value = Script> {
    let length = || prop_oneof![0..40usize, BLOCK - 2..BLOCK + 2, 0..5 * BLOCK];
    let edit = prop_oneof![
        2 => length().prop_map(|length| Edit::Create { length }),
        4 => length().prop_map(|length| Edit::Append { length }),
        4 => (length(), 1..40usize).prop_map(|(offset, length)| Edit::Update { offset, length }),
        1 => length().prop_map(|length| Edit::Truncate { length }),
        4 => (length(), 0..3usize).prop_map(|(offset, length)| Edit::Logged { offset, length }),
        1 => Just(Edit::Remove),
        1 => (0..2usize).prop_map(|target_index| Edit::Rename { target_index }),
    ];
    let name_index = prop_oneof![Just(0), 0..NAMES.len()];
    prop::collection::vec(prop::collection::vec((name_index, edit), 0..4), 2..6)
}

/// Like [`generate_script`], with files that count as large, and with bytes that return to earlier values.
pub fn generate_large_script() -> impl Strategy<Value = Script> {
    let edit = prop_oneof![
        3 => (0xed..=0xeeu8, BLOCK..5 * BLOCK).prop_map(|(value, length)| Edit::Fill { value, length }),
        2 => (0..2usize).prop_map(|target_index| Edit::Rename { target_index }),
        1 => (0..5 * BLOCK).prop_map(|length| Edit::Rewrite { length }),
        1 => Just(Edit::ExitRanks),
    ];
    let additions = prop::collection::vec((any::<Index>(), any::<Index>(), 0..2usize, edit), 0..8);
    (generate_script(), additions).prop_map(|(mut script, additions)| {
        for (epoch_index, edit_index, name_index, edit) in additions {
            let edits = epoch_index.get_mut(&mut script);
            edits.insert(edit_index.index(edits.len() + 1), (name_index, edit));
        }
        script[0].insert(0, (0, Edit::LowerThreshold));
        script
    })
}

pub struct Scenario {
    root: TempDir,
    pub directory: OutputDirectory,
    pub workspace: Workspace,
    sealer: Sealer,
    model: Tree,
    logged_blocks: BTreeMap<OutputName, Vec<Range<u64>>>,
    call: u64,
    published_epoch: Epoch,
    /// By epoch, from 1. Each holds all batches, as if publishing had always lagged.
    pub records: Vec<OutputRecord>,
    pub expected_trees: Vec<Tree>,
}

impl Scenario {
    /// Starts with one published file, like a resumed generation.
    pub fn create() -> Self {
        // Syncs cost nothing in RAM.
        let root = TempDir::new_in("/dev/shm").unwrap();
        let directory = OutputDirectory::new(&root.path().join("output"), JobId(1));
        claim_output_directory(&directory.root, directory.job_id, false).unwrap();
        let model = Tree::from([(NAMES[0].into(), vec![0xee; 4 * BLOCK + 7])]);
        fs::write(directory.root.join(NAMES[0]), &model[Path::new(NAMES[0])]).unwrap();
        let workspace =
            Workspace::new(directory.clone(), Some(root.path().into()), Generation(0), 0, true);
        let (sealer, records, expected_trees, published_epoch) = Default::default();
        Self {
            root,
            directory,
            workspace,
            sealer,
            model,
            logged_blocks: BTreeMap::new(),
            call: 0,
            published_epoch,
            records,
            expected_trees,
        }
    }

    pub fn seal_script(script: &Script) -> Self {
        let mut scenario = Self::create();
        script.iter().for_each(|edits| scenario.seal_edits(edits));
        scenario
    }

    pub fn seal_edits(&mut self, edits: &[(usize, Edit)]) {
        edits.iter().for_each(|(name_index, edit)| self.apply_edit(NAMES[*name_index], edit));
        let epoch = Epoch(self.records.len() as u64 + 1);
        let accesses = std::mem::take(&mut self.workspace.accesses).into_iter();
        let usages = Usages::from_iter(accesses.map(|(name, access)| {
            let blocks = self.logged_blocks.remove(&name).unwrap_or_default();
            let history = self.workspace.histories.by_name.get(&name).copied().unwrap_or_default();
            (name, Usage { access, blocks, history, ..Usage::default() })
        }));
        self.workspace.segment_states.clear();
        let journal = self.workspace.finish_histories().unwrap();
        self.sealer.evict_files(&self.workspace, &usages, self.published_epoch).unwrap();
        let mut changes = self.sealer.seal_names(&self.workspace, &usages, epoch).unwrap();
        self.sealer.is_final = false;
        let tasks = self.sealer.list_tasks(&self.workspace, &changes);
        let mut receipts = copy_shares(&self.workspace, &tasks, &[2, 0, 1]);
        self.sealer.finish_tasks(&self.workspace, &mut changes, &mut receipts).unwrap();

        let log = self.model.entry(LOG_NAME.into()).or_default();
        let (offset, bytes) = (log.len() as u64, format!("epoch {epoch}\n").into_bytes());
        log.extend(&bytes);
        let chunk = StdoutChunk {
            rank: Rank(0),
            offset,
            position: StdoutPosition::default(),
            keeps_lines_whole: false,
            bytes,
        };
        let mut record = self.records.last().cloned().unwrap_or_default();
        record.ranks = vec![RankState { stdout_length: log.len() as u64, ..RankState::default() }];
        let previous_epoch = record.last_changed_epoch;
        let has_plan = !changes.is_empty() || !journal.is_empty();
        if has_plan {
            record.last_changed_epoch = epoch;
        }
        record.batches.push(Arc::new(Batch {
            plan_count: u32::from(has_plan),
            previous_epoch,
            epoch,
            preceding_bytes: offset,
            chunks: vec![chunk],
            changes,
            journal,
        }));
        self.records.push(record);
        self.expected_trees.push(self.model.clone());
    }

    pub fn apply_edit(&mut self, name: &str, edit: &Edit) {
        self.call += 1;
        self.workspace.histories.current_stamp = None;
        let generate_bytes = |length| vec![self.call as u8; length];
        let mut get_path = |mode| {
            let name = OutputName::parse(name).unwrap();
            self.workspace.get_output_path(&name, mode, Some(Rank(0)), self.call).unwrap()
        };
        let locate = |name: &str| ProgramPath {
            base_descriptor: None,
            base: self.root.path().as_os_str().as_bytes().into(),
            path: name.into(),
        };
        let exists = self.model.contains_key(Path::new(name));
        match *edit {
            Edit::Create { length } => {
                let path = get_path(OutputMode::Create);
                fs::write(&path, generate_bytes(length)).unwrap();
                // A file whose close is reported is sealed with a link.
                if length % 2 == 0 {
                    self.workspace.histories.current_stamp = None;
                    self.workspace.record_close(&path).unwrap();
                }
                self.model.insert(name.into(), generate_bytes(length));
            }
            Edit::Append { length } => {
                fs::write(get_path(OutputMode::Append), generate_bytes(length)).unwrap();
                self.model.entry(name.into()).or_default().extend(generate_bytes(length));
            }
            Edit::Update { offset, length } => {
                let path = get_path(OutputMode::Update);
                let content = self.model.entry(name.into()).or_default();
                assert!(
                    fs::read(&path).unwrap_or_default() == *content,
                    "UPDATE of {name} is stale"
                );
                let file = OpenOptions::new().write(true).create(true).truncate(false).open(path);
                file.unwrap().write_all_at(&generate_bytes(length), offset as u64).unwrap();
                content.resize(content.len().max(offset + length), 0);
                content[offset..offset + length].copy_from_slice(&generate_bytes(length));
            }
            Edit::Truncate { length } if exists => {
                open_existing(&mut self.workspace, locate(name), 0).set_len(length as u64).unwrap();
                // `truncate` makes the rank's log invalid.
                self.workspace.accesses.insert(OutputName::parse(name).unwrap(), Access::Write);
                self.model.entry(name.into()).or_default().resize(length, 0);
            }
            Edit::Logged { offset, length } if exists => {
                let file = open_existing(&mut self.workspace, locate(name), 0);
                let content = self.model.entry(name.into()).or_default();
                let end_block = if length == 0 {
                    file.set_len(offset as u64).unwrap();
                    content.resize(offset, 0);
                    u64::MAX
                } else {
                    file.write_all_at(&generate_bytes(length), offset as u64).unwrap();
                    content.resize(content.len().max(offset + length), 0);
                    content[offset..offset + length].copy_from_slice(&generate_bytes(length));
                    (offset + length).div_ceil(BLOCK) as u64
                };
                let blocks = self.logged_blocks.entry(OutputName::parse(name).unwrap());
                blocks.or_default().push((offset / BLOCK) as u64..end_block);
            }
            Edit::Rewrite { length } if exists => {
                let file = open_existing(&mut self.workspace, locate(name), libc::O_TRUNC);
                file.write_all_at(&generate_bytes(length), 0).unwrap();
                file.set_len(length as u64).unwrap();
                self.model.insert(name.into(), generate_bytes(length));
            }
            Edit::Zero { offset, is_hole } if exists => {
                let file = open_existing(&mut self.workspace, locate(name), 0);
                let content = self.model.entry(name.into()).or_default();
                let (start, length) = (offset / 4096 * 4096, content.len());
                let zeros = &mut content[start.min(length)..(start + 4096).min(length)];
                zeros.fill(0);
                let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
                match is_hole {
                    true => fallocate(&file, flags, start as u64, 4096).unwrap(),
                    false => file.write_all_at(zeros, start as u64).unwrap(),
                }
                file.set_modified(UNIX_EPOCH + Duration::from_secs(self.call)).unwrap();
                self.workspace.accesses.insert(OutputName::parse(name).unwrap(), Access::Write);
            }
            Edit::Fill { value, length } if exists => {
                let file = open_existing(&mut self.workspace, locate(name), 0);
                file.write_all_at(&vec![value; length], 0).unwrap();
                let content = self.model.entry(name.into()).or_default();
                content.resize(content.len().max(length), 0);
                content[..length].fill(value);
                let name = OutputName::parse(name).unwrap();
                self.workspace.histories.current_stamp = None;
                self.workspace.record_close(&self.workspace.get_staged_path(&name)).unwrap();
                self.workspace.accesses.insert(name, Access::Write);
            }
            Edit::LowerThreshold => self.workspace.max_small_bytes = 0,
            Edit::ExitRanks => self.sealer.is_final = true,
            Edit::Truncate { .. }
            | Edit::Fill { .. }
            | Edit::Logged { .. }
            | Edit::Rewrite { .. }
            | Edit::Zero { .. } => {}
            Edit::Remove => {
                let result =
                    serve_call(&mut self.workspace, &PathCall::RemoveFile { path: locate(name) });
                assert_eq!(result.is_ok(), self.model.remove(Path::new(name)).is_some());
            }
            Edit::Rename { target_index } => {
                let (source, target) = (locate(name), locate(NAMES[target_index]));
                let result = serve_call(
                    &mut self.workspace,
                    &PathCall::Rename { source, target, flags: 0, source_inode: 0 },
                );
                assert_eq!(result.is_ok(), exists);
                if let Some(content) = self.model.remove(Path::new(name)) {
                    self.model.insert(NAMES[target_index].into(), content);
                }
            }
        }
    }

    /// Creates the empty file `name` with `O_CREAT` and `flags`.
    pub fn create_empty_file(&mut self, name: &str, flags: i32) {
        let base = self.root.path().as_os_str().as_bytes().into();
        let path = ProgramPath { base_descriptor: None, base, path: name.into() };
        let flags = (libc::O_WRONLY | libc::O_CREAT | flags) as u32;
        let reply = serve_call(&mut self.workspace, &PathCall::Open { path, flags });
        let Ok(Reply::Path(path)) = reply else { panic!("expected a path, found {reply:?}") };
        fs::File::create_new(OsString::from_vec(path)).unwrap();
        self.model.insert(name.into(), Vec::new());
    }

    /// Appends `bytes` to the file `name`, which can be an absolute path, and which the model omits.
    pub fn append_bytes(&mut self, name: &str, bytes: &[u8]) {
        self.workspace.histories.current_stamp = None;
        let base = self.root.path().as_os_str().as_bytes().into();
        let path = ProgramPath { base_descriptor: None, base, path: name.into() };
        let flags = (libc::O_WRONLY | libc::O_CREAT | libc::O_APPEND) as u32;
        let reply = serve_call(&mut self.workspace, &PathCall::Open { path, flags });
        let Ok(Reply::Path(path)) = reply else { panic!("expected a path, found {reply:?}") };
        let path = PathBuf::from(OsString::from_vec(path));
        let mut file = OpenOptions::new().append(true).create(true).open(&path).unwrap();
        // Each version gets its own time, although the file system's clock advances in ticks.
        self.call += 1;
        let modified = UNIX_EPOCH + Duration::from_secs(self.call);
        file.write_all(bytes).and_then(|()| file.set_modified(modified)).unwrap();
        self.workspace.histories.current_stamp = None;
        self.workspace.record_close(&path).unwrap();
    }

    /// Creates the directory `name`, which the model omits.
    pub fn create_directory(&mut self, name: &str) {
        let name = OutputName::parse(name).unwrap();
        fs::create_dir(self.workspace.create_entry(&name, true, NameEvent::Update).unwrap())
            .unwrap();
    }

    pub fn create_publisher(&self) -> Publisher {
        Publisher::new(self.directory.clone(), 0, None, Default::default())
    }

    /// Publishes the record of the epoch with index `epoch_index`, from 0, as a new node.
    pub fn publish(&self, epoch_index: usize) -> error::Result<()> {
        self.create_publisher().publish(Epoch(epoch_index as u64 + 1), &self.records[epoch_index])
    }

    pub fn publish_last(&self) -> error::Result<()> {
        self.publish(self.records.len() - 1)
    }

    pub fn note_all_published(&mut self) {
        self.published_epoch = Epoch(self.records.len() as u64);
    }

    /// Omits the stdout log. A scenario does not call `prepare_stdout`, so no later command can complete it.
    #[track_caller]
    pub fn assert_files_published(&self) {
        let mut actual = read_tree(&self.directory.root);
        let mut expected = self.expected_trees.last().unwrap().clone();
        actual.remove(Path::new(LOG_NAME));
        expected.remove(Path::new(LOG_NAME));
        assert_eq!(actual, expected);
    }

    #[track_caller]
    pub fn assert_all_published(&self) {
        let (actual, expected) =
            (read_tree(&self.directory.root), self.expected_trees.last().unwrap());
        assert_eq!(Vec::from_iter(actual.keys()), Vec::from_iter(expected.keys()));
        for (name, content) in &actual {
            assert!(*content == expected[name], "{name:?} has the wrong content");
        }
    }
}

/// Lets those of three workers with `worker_indexes` copy their shares of `tasks`.
pub fn copy_shares(workspace: &Workspace, tasks: &[CopyTask], worker_indexes: &[u32]) -> Receipts {
    let token = Arc::default();
    let copy_share = |&index: &u32| {
        let share = CopyShare::new(workspace, tasks.to_vec(), index, 3);
        share.copy_blocks(&Arc::downgrade(&token)).unwrap().into_values().flatten()
    };
    Receipts::new(worker_indexes.iter().flat_map(copy_share))
}

fn serve_call(workspace: &mut Workspace, call: &PathCall) -> error::Result<Reply> {
    let located = workspace.locate_call(call, true)?;
    workspace.serve_path_call(call, located, false, std::process::id())
}

fn open_existing(workspace: &mut Workspace, path: ProgramPath, flags: i32) -> fs::File {
    let reply =
        serve_call(workspace, &PathCall::Open { path, flags: (libc::O_WRONLY | flags) as u32 });
    let Ok(Reply::Path(path) | Reply::CopiedPath { path, .. }) = reply else {
        panic!("expected a path, found {reply:?}");
    };
    OpenOptions::new().write(true).open(OsString::from_vec(path)).unwrap()
}

fn read_tree(directory: &Path) -> Tree {
    let mut tree = Tree::new();
    for path in list_directory(directory).unwrap() {
        let name = Path::new(path.file_name().unwrap());
        if path.is_file() {
            tree.insert(name.into(), fs::read(&path).unwrap());
        } else if name != HIDDEN_DIRECTORY {
            tree.extend(
                read_tree(&path).into_iter().map(|(child, bytes)| (name.join(child), bytes)),
            );
        }
    }
    tree
}
