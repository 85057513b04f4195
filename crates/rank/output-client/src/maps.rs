//! Parses `/proc/PID/maps` without allocating per line, since every cut waits for that.

use std::ffi::OsStr;
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

/// One line of `/proc/PID/maps`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MapsEntry<'a> {
    pub range: Range<usize>,
    pub protection: i32,
    pub is_shared: bool,
    pub offset: u64,
    /// The major and the minor number.
    pub device: (u32, u32),
    pub inode: u64,
    /// A path, a name in brackets, or nothing.
    pub name: &'a [u8],
}

impl<'a> MapsEntry<'a> {
    pub fn parse(line: &'a [u8]) -> Option<Self> {
        let mut fields = line.splitn(6, |&byte| byte == b' ');
        let mut take_field = || str::from_utf8(fields.next()?).ok();
        let parse_address = |text| usize::from_str_radix(text, 16).ok();
        let (start, end) = take_field()?.split_once('-')?;
        let range = parse_address(start)?..parse_address(end)?;
        let [read, write, execute, sharing] = *take_field()?.as_bytes() else { return None };
        let offset = u64::from_str_radix(take_field()?, 16).ok()?;
        let (major, minor) = take_field()?.split_once(':')?;
        let device = (u32::from_str_radix(major, 16).ok()?, u32::from_str_radix(minor, 16).ok()?);
        let inode = take_field()?.parse().ok()?;
        let flags =
            [(read, libc::PROT_READ), (write, libc::PROT_WRITE), (execute, libc::PROT_EXEC)];
        let protection =
            flags.iter().filter(|(letter, _)| *letter != b'-').map(|flag| flag.1).sum();
        let name = fields.next().unwrap_or_default().trim_ascii_start();
        Some(Self { range, protection, is_shared: sharing == b's', offset, device, inode, name })
    }

    pub fn get_path(&self) -> &'a Path {
        OsStr::from_bytes(self.name).as_ref()
    }

    /// Returns whether every process gets this mapping from the kernel.
    pub fn is_kernel_mapping(&self) -> bool {
        self.name.starts_with(b"[v") || self.name == b"[uprobes]"
    }
}

pub fn iterate_entries(maps: &[u8]) -> impl Iterator<Item = MapsEntry<'_>> {
    let lines = maps.split(|&byte| byte == b'\n').filter(|line| !line.is_empty());
    lines.map(|line| MapsEntry::parse(line).expect("the kernel writes well-formed lines"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_names_with_spaces_and_lines_without_one() {
        let entry = MapsEntry::parse(b"1000-3000 r-xs 00002000 fe:00 42      /a b (deleted)");
        let expected = MapsEntry {
            range: 0x1000..0x3000,
            protection: libc::PROT_READ | libc::PROT_EXEC,
            is_shared: true,
            offset: 0x2000,
            device: (0xfe, 0),
            inode: 42,
            name: b"/a b (deleted)",
        };
        assert_eq!(entry, Some(expected));
        assert_eq!(MapsEntry::parse(b"1000-3000 ---p 00000000 00:00 0 ").unwrap().name, b"");
        assert_eq!(MapsEntry::parse(b"Anonymous:     4 kB"), None);
    }
}
