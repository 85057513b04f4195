//! Stores the identities of all published names in a few immutable files.
//!
//! ```text
//! identity-tables/latest     a marker with the name of the newest table
//! identity-tables/table-X    the name of the previous table, and the identities that differ from its own
//! ```
//!
//! A new table absorbs each predecessor that is not over twice as large, so `n` names need at most about
//! `log2(n)` files, and each identity is written that often.

use std::collections::HashMap;
use std::fs::File;
use std::io::{ErrorKind, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};

use crate::attributes::open_for_reading;
use crate::directory::{
    OutputDirectory, generate_unique_name, list_directory, read_marker, rename_path, report_damage,
};
use crate::error::{IoContext, IoTolerance, Result};
use crate::identity::Identity;
use crate::name::OutputName;
use crate::publisher::reach_fault_point;
use crate::publishing_lock::PublishingLock;
use crate::record::encode;

const TABLES_DIRECTORY: &str = "identity-tables";
const LATEST_NAME: &str = "latest";

/// By the key of a name. `None` hides the identity in an earlier table.
type Identities = HashMap<u128, Option<Identity>>;

#[derive(Debug)]
struct Table {
    file_name: PathBuf,
    identities: Identities,
}

/// The newest table is first.
type Tables = Vec<Arc<Table>>;

/// The tables that this process has read last.
#[derive(Clone, Debug, Default)]
pub(crate) struct TableCache(Arc<Mutex<Tables>>);

fn compute_table_key(name: &OutputName) -> u128 {
    u128::from_str_radix(&name.compute_key(), 16).expect("a key has 32 hexadecimal digits")
}

fn find_identity(tables: &[Arc<Table>], key: u128) -> Option<Identity> {
    *tables.iter().find_map(|table| table.identities.get(&key))?
}

/// Reads the tables from `file_name` on. Returns `None` if one of them is absent.
fn read_tables(
    directory: &Path,
    file_name: &Path,
    cached: &[Arc<Table>],
) -> Result<Option<Tables>> {
    let (mut tables, mut next_name) = (Tables::new(), Some(file_name.to_owned()));
    while let Some(file_name) = next_name {
        if let Some(index) = cached.iter().position(|table| table.file_name == file_name) {
            tables.extend_from_slice(&cached[index..]);
            break;
        }
        let (path, mut bytes) = (directory.join(&file_name), Vec::new());
        let result = open_for_reading(&path).and_then(|mut file| file.read_to_end(&mut bytes));
        let result = result.tolerate(ErrorKind::NotFound);
        if result
            .tolerate(ErrorKind::StaleNetworkFileHandle)
            .context("read", &path)?
            .flatten()
            .is_none()
        {
            return Ok(None);
        }
        let identities;
        (next_name, identities) = postcard::from_bytes(&bytes)
            .map_err(|error| report_damage(&path, format!("expected identities: {error}")))?;
        tables.push(Arc::new(Table { file_name, identities }));
    }
    Ok(Some(tables))
}

impl OutputDirectory {
    fn read_identity_tables(&self) -> Result<Tables> {
        let directory = self.staging.join(TABLES_DIRECTORY);
        let lock_cache = || self.identity_tables.0.lock().unwrap_or_else(PoisonError::into_inner);
        let mut incomplete_name = None;
        while let Some(file_name) = read_marker(&directory.join(LATEST_NAME))? {
            let cached = lock_cache().clone();
            if let Some(tables) = read_tables(&directory, &file_name, &cached)? {
                lock_cache().clone_from(&tables);
                return Ok(tables);
            }
            // A publisher removes a table only after it has replaced the marker.
            if incomplete_name.replace(file_name.clone()) == Some(file_name) {
                return Err(ErrorKind::NotFound.into()).context("read the tables in", &directory);
            }
        }
        Ok(Tables::new())
    }

    /// Returns the identity with which this job has published `name`.
    pub fn read_published_identity(&self, name: &OutputName) -> Result<Option<Identity>> {
        Ok(find_identity(&self.read_identity_tables()?, compute_table_key(name)))
    }
}

impl PublishingLock {
    /// Stores `identities`, in which `None` stands for a removed name, unless the lock is lost.
    pub(crate) fn write_identities<'a>(
        &self,
        identities: impl Iterator<Item = (&'a OutputName, Option<Identity>)>,
    ) -> Result<()> {
        let tables = self.directory.read_identity_tables()?;
        let mut identities =
            Identities::from_iter(identities.map(|(name, it)| (compute_table_key(name), it)));
        identities.retain(|key, identity| find_identity(&tables, *key) != *identity);
        if identities.is_empty() {
            return Ok(());
        }
        let mut kept_tables = &tables[..];
        while let Some((table, earlier_tables)) = kept_tables.split_first()
            && table.identities.len() <= 2 * identities.len()
        {
            for (key, identity) in &table.identities {
                identities.entry(*key).or_insert(*identity);
            }
            kept_tables = earlier_tables;
        }
        identities.retain(|key, identity| find_identity(kept_tables, *key) != *identity);
        let directory = self.directory.staging.join(TABLES_DIRECTORY);
        let (file_name, marker) = (generate_unique_name("table"), directory.join(LATEST_NAME));
        let path = directory.join(&file_name);
        let bytes = encode(&(kept_tables.first().map(|table| &table.file_name), identities));
        self.directory.create_staging_directory(&directory)?;
        self.use_temporary_path(&path, None, |temporary| {
            File::create_new(temporary)
                .and_then(|mut file| file.write_all(&bytes).and_then(|()| file.sync_all()))
                .context("write", &path)?;
            reach_fault_point()?;
            rename_path(temporary, &path)
        })?;
        self.write_marker(file_name.as_ref(), &marker)?;
        let is_used = |entry: &PathBuf| {
            [&path, &marker].contains(&entry)
                || kept_tables.iter().any(|table| entry.ends_with(&table.file_name))
        };
        let entries = list_directory(&directory)?;
        entries.iter().filter(|entry| !is_used(entry)).try_for_each(|it| self.remove_entry(it))
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};
    use respare_types::JobId;

    use super::*;

    #[test]
    fn reader_follows_random_publications_in_a_logarithmic_number_of_files() {
        let root = tempfile::tempdir().unwrap();
        crate::claim_output_directory(root.path(), JobId(1), false).unwrap();
        let create_directory = || OutputDirectory::new(root.path(), JobId(1));
        let (reader, mut random) = (create_directory(), StdRng::seed_from_u64(1));
        let names = (0..300).map(|index| OutputName::from_path(index.to_string().as_ref()));
        let names = Vec::from_iter(names.flatten());
        let mut lock = PublishingLock::acquire(&create_directory()).unwrap();
        let mut expected = HashMap::new();
        for publication_index in 0..100 {
            let changes = HashMap::<_, _>::from_iter((0..random.random_range(0..12)).map(|_| {
                let name = &names[random.random_range(0..names.len())];
                (name, random.random_bool(0.7).then(Identity::generate))
            }));
            if publication_index % 10 == 9 {
                let successor = PublishingLock::acquire(&create_directory()).unwrap();
                successor.fence_predecessors().unwrap();
                let lost_change = (&names[0], Some(Identity::generate()));
                assert!(lock.write_identities([lost_change].into_iter()).is_err());
                lock = successor;
            }
            lock.write_identities(changes.clone().into_iter()).unwrap();
            expected.extend(changes);
            for name in names.iter().filter(|_| publication_index % 3 == 0) {
                let identity = reader.read_published_identity(name).unwrap();
                assert_eq!(identity, expected.get(name).copied().flatten());
            }
            assert!(list_directory(&reader.staging.join(TABLES_DIRECTORY)).unwrap().len() <= 10);
        }
    }
}
