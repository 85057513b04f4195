//! Lets a `chdir` that a rollback repeats enter the same directory, although another process has renamed it since.
//!
//! The calls of each rank are counted by name. The next generation of this worker follows the rename in as many
//! calls as the rollback has undone, so a later `chdir` fails as in a plain run.

use std::collections::{BTreeMap, HashMap};

use respare_publisher::directory_inodes::InodeId;
use respare_publisher::directory_search::SearchLimits;
use respare_publisher::error::Result;
use respare_publisher::name::OutputName;
use respare_types::{Epoch, Rank};

use crate::workspace::Workspace;

/// Bounds the memory of a program that walks a large tree.
const MAX_NAME_COUNT: usize = 65_536;

#[derive(Clone, Copy)]
struct CallCount {
    /// Of the directory that the last call has entered.
    inode: InodeId,
    count: u64,
}

type CallCounts = HashMap<(Rank, OutputName), CallCount>;

fn add_calls(counts: &mut CallCounts, key: (Rank, OutputName), calls: CallCount) {
    if let Some(old) = counts.get_mut(&key) {
        *old = CallCount { count: old.count + calls.count, ..calls };
    } else if counts.len() < MAX_NAME_COUNT {
        counts.insert(key, calls);
    }
}

#[derive(Default)]
pub struct DirectoryChanges {
    /// The rank of the current call; `None` in a repeated initialization.
    pub rank: Option<Rank>,
    sealed_epoch: Epoch,
    /// By the last seal before the call.
    completed_calls: BTreeMap<Epoch, CallCounts>,
    /// Those that a rollback has undone, and the program has yet to repeat.
    undone_calls: CallCounts,
}

impl DirectoryChanges {
    /// Returns the state of the next generation, which resumes `epoch`.
    pub fn roll_back_to(&mut self, epoch: Epoch) -> Self {
        let mut undone_calls = std::mem::take(&mut self.undone_calls);
        for (key, calls) in self.completed_calls.split_off(&epoch).into_values().flatten() {
            add_calls(&mut undone_calls, key, calls);
        }
        Self { sealed_epoch: epoch, undone_calls, ..Self::default() }
    }

    pub fn record_seal(&mut self, epoch: Epoch, published_epoch: Epoch) {
        self.sealed_epoch = epoch;
        self.completed_calls = self.completed_calls.split_off(&published_epoch);
    }

    /// Returns whether the current rank has yet to repeat a `chdir` to a name below `ancestor`.
    pub fn has_undone_call(&self, ancestor: &OutputName) -> bool {
        let mut keys = self.undone_calls.keys();
        keys.any(|(rank, name)| {
            Some(*rank) == self.rank && name.as_path().starts_with(ancestor.as_path())
        })
    }

    fn take_undone_call(&mut self, key: &(Rank, OutputName)) {
        match self.undone_calls.get_mut(key) {
            Some(calls) if calls.count > 1 => calls.count -= 1,
            _ => drop(self.undone_calls.remove(key)),
        }
    }
}

impl Workspace {
    /// Records that a `chdir` to `name` has entered the directory `entered_name`.
    pub fn record_directory_change(
        &mut self,
        name: &OutputName,
        entered_name: &OutputName,
    ) -> Result<()> {
        let Some(rank) = self.directory_changes.rank else { return Ok(()) };
        let inode =
            match self.is_published_in_place(name) && self.is_directory_published(entered_name)? {
                true => self.directory.find_published_inode(entered_name)?,
                false => None,
            };
        let (changes, key) = (&mut self.directory_changes, (rank, name.clone()));
        changes.take_undone_call(&key);
        if let Some(inode) = inode {
            let counts = changes.completed_calls.entry(changes.sealed_epoch).or_default();
            add_calls(counts, key, CallCount { inode, count: 1 });
        }
        Ok(())
    }

    /// Returns the present name of the directory that an undone `chdir` to the now absent `name` has entered.
    pub fn find_repeated_directory(&mut self, name: &OutputName) -> Result<Option<OutputName>> {
        let Some(rank) = self.directory_changes.rank else { return Ok(None) };
        let key = (rank, name.clone());
        let Some(&CallCount { inode, .. }) = self.directory_changes.undone_calls.get(&key) else {
            return Ok(None);
        };
        // The program itself has removed or renamed it.
        if self.directory.find_published_inode(name)? == Some(inode) {
            return Ok(None);
        }
        let new_name = self.search_new_name(name, inode, SearchLimits::start_search());
        if let Some(new_name) = new_name
            && self.find_entry(&new_name)?.is_some_and(|entry| entry.metadata.is_dir())
        {
            return Ok(Some(new_name));
        }
        // Each further search could take its whole timeout too.
        self.directory_changes.undone_calls.retain(|_, calls| calls.inode != inode);
        Ok(None)
    }
}
