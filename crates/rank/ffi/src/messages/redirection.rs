//! Makes every reference to a function of the MPI library lead to its hook.
//!
//! The hooks replace the library's dynamic symbols, so the loader and `dlsym` bind later references
//! to them, behind any profiling library. References that are already bound are replaced too, and on
//! x86-64 `entries` covers the addresses that the program has stored elsewhere.

use std::collections::BTreeMap;
use std::ffi::CStr;
use std::io;
use std::sync::OnceLock;
use std::sync::atomic::Ordering;

use super::calls::{IDENTIFYING_NAME, Library};
use super::hooks::{Hook, create_hooks};
use super::imports::{Import, list_definitions, list_imports, list_pointers};
use super::scope::Scope;

/// The hooks of the functions that the library defines, by name.
static INSTALLED_HOOKS: OnceLock<BTreeMap<&str, Hook>> = OnceLock::new();

/// Hooks the MPI library that `object_path` is or uses, unless a library has hooks already.
pub(super) fn hook_library(object_path: &CStr) -> io::Result<()> {
    let is_object = |path: &CStr| path == object_path;
    let has_mpi = || {
        list_definitions(is_object).iter().any(|definition| definition.name == IDENTIFYING_NAME)
            || list_imports(is_object).iter().any(|import| import.name.contains("MPI_"))
    };
    if INSTALLED_HOOKS.get().is_some() || !has_mpi() {
        return Ok(());
    }
    // The executable calls a static MPI directly, and those calls may match the calls of a plugin.
    let library_path = Library::identify(&Scope::new(object_path));
    let Some(library_path) = library_path.filter(|path| !path.is_empty()) else { return Ok(()) };
    let (definitions, mut hooks) = (list_definitions(|_| true), create_hooks());
    let (own_definitions, other_definitions): (Vec<_>, Vec<_>) = definitions
        .into_iter()
        .filter(|definition| hooks.contains_key(&*definition.name))
        .partition(|definition| definition.object_path == library_path);
    hooks.retain(|&name, hook| {
        let definition = own_definitions.iter().find(|definition| definition.name == name);
        definition.inspect(|definition| hook.entry = definition.address).is_some()
    });
    if INSTALLED_HOOKS.set(hooks).is_err() {
        return Ok(());
    }
    let hooks = INSTALLED_HOOKS.get().expect("the hooks are set");
    hooks.values().for_each(|hook| hook.target.store(hook.entry, Ordering::Release));
    #[cfg(target_arch = "x86_64")]
    if let Some((_, code)) =
        hooks.values().find_map(|hook| super::imports::find_segment(hook.entry))
    {
        super::entries::patch_entries(hooks.values(), code)?;
    }
    for definition in &own_definitions {
        // SAFETY: `Library::identify` has pinned the library, and the hook takes the parameters of
        // its function.
        unsafe { definition.redirect(hooks[&*definition.name].address) }?;
    }
    for import in list_imports(|_| true) {
        let Some(hook) = hooks.get(&*import.name) else { continue };
        if import.object_path == library_path || is_component(&import.object_path) {
            bypass_hook(&import, hook)?;
        } else if import.value == hook.entry {
            // SAFETY: as above.
            unsafe { import.word.write(hook.address) }?;
        }
    }
    // A profiling library can have stored a result of `dlsym`. An executable's data can be huge.
    let is_profiler = |path: &CStr| {
        !path.is_empty() && other_definitions.iter().any(|it| *it.object_path == *path)
    };
    let addresses = BTreeMap::from_iter(hooks.values().map(|it| (it.entry, it.address)));
    for (word, value) in list_pointers(is_profiler, |value| addresses.contains_key(&value)) {
        // SAFETY: as above.
        unsafe { word.write(addresses[&value]) }?;
    }
    Ok(())
}

/// Open MPI's components complete their requests by internal calls, so no call of theirs may count.
fn is_component(path: &CStr) -> bool {
    let path = path.to_string_lossy();
    path.rsplit('/').next().unwrap_or_default().trim_start_matches("lib").starts_with("mca_")
}

/// Binds `import`, which belongs to the MPI library or one of its components, to the library's function.
fn bypass_hook(import: &Import, hook: &Hook) -> io::Result<()> {
    if [hook.address, hook.entry].contains(&import.value) || import.is_unbound() {
        // SAFETY: the target is the function that `import` names.
        unsafe { import.word.write(hook.get_target()) }?;
    }
    Ok(())
}

/// Follows the loading of `object_path`, which can be a component of the library.
pub(super) fn exempt_component(object_path: &CStr) -> io::Result<()> {
    let Some(hooks) = INSTALLED_HOOKS.get().filter(|_| is_component(object_path)) else {
        return Ok(());
    };
    list_imports(|path| path == object_path).iter().try_for_each(|import| {
        hooks.get(&*import.name).map_or(Ok(()), |hook| bypass_hook(import, hook))
    })
}
