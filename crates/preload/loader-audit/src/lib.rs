//! A library for `LD_AUDIT`, which gives the dynamic loader the held versions of replaced libraries;
//! see staging's `code_files.rs` and rtld-audit(7). It uses no libc, whose second copy would bypass
//! staging.
//!
//! A library that is loaded by its path takes its name and its `$ORIGIN` from the path that this
//! library returns. That is therefore an alias: /proc/PID/fd, a number of "/." that identifies the
//! replaced path, "/../fd/" and the descriptor.

#![no_std]

use core::ffi::{CStr, c_char, c_int, c_long, c_uint};
use core::iter;
use core::mem::MaybeUninit;

use respare_interpose::{
    ByteString, LinkMap, PATH_MAX, PathBuffer, borrow_text, export, parse_number,
};

respare_interpose::define_runtime!();

const ALIAS_END: &[u8] = b"/../fd/";
const MAX_PADDING_COUNT: usize = PATH_MAX / 2 - 32;
/// The flag of `la_objsearch` for a name as the program has passed it.
const LA_SER_ORIG: c_uint = 1;

#[derive(Clone, Copy)]
struct Replacement {
    path: &'static [u8],
    held_path: &'static [u8],
}

struct State {
    /// The value of `REPLACED_CODE_VARIABLE` in `protocol.rs`: two lines for each replacement.
    replacements: Option<&'static [u8]>,
    /// For each number of "/.", 0 or else 1 plus the index of the replacement that has this alias.
    aliases: [u32; MAX_PADDING_COUNT],
    resolved_path: PathBuffer,
    held_path: PathBuffer,
}

/// Zeros are its initial value.
static mut STATE: MaybeUninit<State> = MaybeUninit::zeroed();

/// # Safety
/// The caller must be called by the loader, which holds its lock.
unsafe fn get_state() -> &'static mut State {
    // SAFETY: the lock excludes other threads, and zeros are a valid state.
    unsafe { &mut *(&raw mut STATE).cast() }
}

#[used]
#[unsafe(link_section = ".init_array")]
static CONSTRUCTOR: unsafe extern "C" fn(c_int, *const *const c_char, *const *const c_char) =
    read_replacements;

unsafe extern "C" fn read_replacements(
    _: c_int,
    _: *const *const c_char,
    variables: *const *const c_char,
) {
    // SAFETY: the loader passes the environment, which ends with a null pointer and is never freed.
    let entries = (0..).map_while(|index| unsafe { borrow_text(*variables.add(index)) });
    let value =
        entries.filter_map(|entry| entry.to_bytes().strip_prefix(b"RESPARE_REPLACED_CODE=")).last();
    // SAFETY: the loader calls constructors.
    unsafe { get_state() }.replacements = value;
}

impl State {
    fn list_replacements(&self) -> impl Iterator<Item = Replacement> + use<> {
        let mut lines = self.replacements.unwrap_or_default().split(|&byte| byte == b'\n');
        iter::from_fn(move || Some(Replacement { path: lines.next()?, held_path: lines.next()? }))
    }

    /// If `name` starts with the directory of an alias, stores the path for which it stands in
    /// `resolved_path`. That is never longer.
    fn resolve_alias(&mut self, name: &[u8]) -> Option<()> {
        let mut rest = parse_number(name.strip_prefix(b"/proc/")?, 10).1.strip_prefix(b"/fd")?;
        let mut padding_count = 0;
        while rest.starts_with(b"/./") {
            rest = &rest[2..];
            padding_count += 1;
        }
        let rest = rest.strip_prefix(ALIAS_END)?;
        let index = self.aliases.get(padding_count)?.checked_sub(1)?;
        let Replacement { path, held_path } = self.list_replacements().nth(index as usize)?;
        let (directory, own_name) = path.split_file_name();
        let file_name = if rest == held_path.get_file_name() { own_name } else { rest };
        self.resolved_path.assign_parts(&[directory, file_name]).ok()
    }

    /// Stores the alias of the replacement at `index` in `held_path`, unless its path is too long.
    fn format_alias(&mut self, index: usize, replacement: Replacement) -> Option<()> {
        let number = index as u32 + 1;
        let padding_count = (replacement.path.len().div_ceil(2)..MAX_PADDING_COUNT)
            .find(|&count| [0, number].contains(&self.aliases[count]))?;
        self.aliases[padding_count] = number;
        let (directory, descriptor) = replacement.held_path.split_file_name();
        self.held_path.assign_parts(&[directory.strip_suffix(b"/")?]).ok()?;
        let mut parts = iter::repeat_n(&b"/."[..], padding_count).chain([ALIAS_END, descriptor]);
        parts.try_for_each(|part| self.held_path.append_text(part)).ok()
    }

    /// If `name` starts with `$ORIGIN` and the caller of `dlopen` was loaded by an alias, stores the path for which it
    /// stands in `resolved_path`.
    ///
    /// # Safety
    /// `cookie` is that of `la_objsearch`.
    unsafe fn expand_origin(&mut self, name: &[u8], cookie: *const usize) -> Option<()> {
        let rest = name.strip_prefix(b"$ORIGIN/").or(name.strip_prefix(b"${ORIGIN}/"))?;
        // SAFETY: such a name has a caller, for which `la_objopen` has stored 0 or its address.
        let object = unsafe { (*cookie as *const LinkMap).as_ref() }?;
        self.resolved_path
            .assign_parts(&[object.get_name().to_bytes().split_file_name().0, rest])
            .ok()
    }

    /// Returns the path that the loader must open for `name`. It copies that before the next call.
    fn translate_name(
        &mut self,
        name: &CStr,
        is_expanded: bool,
        needs_alias: bool,
    ) -> *const c_char {
        let is_resolved = is_expanded || self.resolve_alias(name.to_bytes()).is_some();
        let name = if is_resolved { self.resolved_path.as_c_str() } else { name };
        // `dlopen` passes the held path itself for a relative name, which only the agent can resolve.
        let found = self.list_replacements().enumerate().find(|(_, replacement)| {
            [replacement.path, replacement.held_path].contains(&name.to_bytes())
        });
        let name = name.as_ptr();
        let result = found.and_then(|(index, replacement)| {
            if needs_alias {
                self.format_alias(index, replacement)
            } else {
                self.held_path.assign_parts(&[replacement.held_path]).ok()
            }
        });
        result.map_or(name, |()| self.held_path.as_c_pointer())
    }
}

export! {
    fn la_version(version: c_uint) -> c_uint = version;

    fn la_objsearch(name: *const c_char, cookie: *mut usize, flag: c_uint) -> *const c_char = {
        let (state, name) = (get_state(), CStr::from_ptr(name));
        let is_expanded = state.expand_origin(name.to_bytes(), cookie).is_some();
        state.translate_name(name, is_expanded, flag == LA_SER_ORIG)
    };

    fn la_objopen(object: &LinkMap, _namespace: c_long, cookie: *mut usize) -> c_uint = {
        *cookie = 0;
        let state = get_state();
        let name = object.get_name().to_bytes();
        if state.resolve_alias(name).is_some() && state.resolved_path.len() <= name.len() {
            object.name.copy_from(state.resolved_path.as_c_pointer(), state.resolved_path.len() + 1);
            *cookie = (&raw const *object).expose_provenance();
        }
        0
    };
}
