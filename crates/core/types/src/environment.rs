//! The settings that a rank inherits from its agent, and that can change its result.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

/// It omits the variables that describe a host.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Environment {
    pub variables: BTreeMap<OsString, OsString>,
    pub umask: Option<u32>,
    pub working_directory: Option<PathBuf>,
}

/// The difference between two values of [`Environment`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EnvironmentChanges {
    /// `None` removes the variable.
    pub variables: BTreeMap<OsString, Option<OsString>>,
    pub umask: Option<u32>,
    pub working_directory: Option<PathBuf>,
}

impl Environment {
    /// Returns what turns this environment into `target`.
    pub fn list_changes(&self, target: &Self) -> EnvironmentChanges {
        let names = self.variables.keys().chain(target.variables.keys());
        let names = names.filter(|&name| self.variables.get(name) != target.variables.get(name));
        let variables = names.map(|name| (name.clone(), target.variables.get(name).cloned()));
        let umask = target.umask.filter(|_| target.umask != self.umask);
        let working_directory = target
            .working_directory
            .clone()
            .filter(|it| Some(it) != self.working_directory.as_ref());
        EnvironmentChanges { variables: variables.collect(), umask, working_directory }
    }

    pub fn apply_changes(&mut self, changes: &EnvironmentChanges) {
        for (name, value) in &changes.variables {
            match value {
                Some(value) => self.variables.insert(name.clone(), value.clone()),
                None => self.variables.remove(name),
            };
        }
        self.umask = changes.umask.or(self.umask);
        self.working_directory =
            changes.working_directory.clone().or(self.working_directory.take());
    }
}

impl EnvironmentChanges {
    /// Changes the variables of `command`. The rest belongs to the process that starts it.
    pub fn configure_command(&self, command: &mut std::process::Command) {
        for (name, value) in &self.variables {
            match value {
                Some(value) => command.env(name, value),
                None => command.env_remove(name),
            };
        }
    }
}
