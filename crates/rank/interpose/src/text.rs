//! C strings without allocation.

use core::ffi::{CStr, c_char};
use core::fmt;
use core::mem::MaybeUninit;
use core::ops::Deref;

use crate::Errno;

pub const PATH_MAX: usize = libc::PATH_MAX as usize;

pub type PathBuffer = TextBuffer<PATH_MAX>;

/// # Safety
/// `pointer` must be null, or point to a string that stays unchanged during `'a`.
#[inline]
pub unsafe fn borrow_text<'a>(pointer: *const c_char) -> Option<&'a CStr> {
    // SAFETY: the caller guarantees it.
    (!pointer.is_null()).then(|| unsafe { CStr::from_ptr(pointer) })
}

/// Returns the value of an environment variable.
pub fn get_variable(name: &CStr) -> Option<&'static CStr> {
    // SAFETY: `name` is a string, and glibc never frees an entry of the environment.
    unsafe { borrow_text(libc::getenv(name.as_ptr())) }
}

/// Parses the digits at the start of `text`, of which there may be none, and returns the rest too.
pub fn parse_number(text: &[u8], radix: u32) -> (u64, &[u8]) {
    let mut value = 0_u64;
    let mut rest = text;
    while let Some(digit) = rest.first().and_then(|&byte| char::from(byte).to_digit(radix)) {
        value = value.wrapping_mul(radix.into()).wrapping_add(digit.into());
        rest = &rest[1..];
    }
    (value, rest)
}

/// Searches in byte strings.
pub trait ByteString {
    fn find_text(&self, text: &[u8]) -> Option<usize>;
    fn contains_text(&self, text: &[u8]) -> bool {
        self.find_text(text).is_some()
    }
    /// Splits before the first `separator`, or else at the end.
    fn split_before(&self, separator: u8) -> (&[u8], &[u8]);
    /// Splits after the last slash, or else at the start.
    fn split_file_name(&self) -> (&[u8], &[u8]);
    fn get_file_name(&self) -> &[u8] {
        self.split_file_name().1
    }
    /// Skips the bytes at the start that are in `skipped_bytes`.
    fn skip_bytes(&self, skipped_bytes: &[u8]) -> &[u8];
}

impl ByteString for [u8] {
    #[inline]
    fn find_text(&self, text: &[u8]) -> Option<usize> {
        let Some(first) = text.first() else { return Some(0) };
        self.windows(text.len()).position(|window| window[0] == *first && window == text)
    }

    fn split_before(&self, separator: u8) -> (&[u8], &[u8]) {
        self.split_at(self.iter().position(|&byte| byte == separator).unwrap_or(self.len()))
    }

    fn split_file_name(&self) -> (&[u8], &[u8]) {
        self.split_at(self.iter().rposition(|&byte| byte == b'/').map_or(0, |index| index + 1))
    }

    #[inline]
    fn skip_bytes(&self, skipped_bytes: &[u8]) -> &[u8] {
        &self[self.iter().take_while(|byte| skipped_bytes.contains(byte)).count()..]
    }
}

/// A C string of fewer than `CAPACITY` bytes. Its creation writes only the first bytes, so it is
/// passed by reference and filled in place: a move would double its use of the stack.
#[repr(C)]
pub struct TextBuffer<const CAPACITY: usize> {
    length: usize,
    /// The first `length` bytes are initialized, and a zero byte follows them.
    bytes: [MaybeUninit<u8>; CAPACITY],
}

impl<const CAPACITY: usize> TextBuffer<CAPACITY> {
    #[inline(always)]
    pub const fn new() -> Self {
        let mut buffer = MaybeUninit::<Self>::uninit();
        let pointer = buffer.as_mut_ptr();
        // SAFETY: this initializes the only field that needs it, and the terminator.
        unsafe {
            (*pointer).length = 0;
            (*pointer).bytes[0] = MaybeUninit::new(0);
            buffer.assume_init()
        }
    }

    /// Returns a short string. The text of `arguments` must fit.
    pub fn format_text(arguments: fmt::Arguments) -> Self {
        let mut buffer = Self::new();
        assert!(buffer.append_format(arguments).is_ok());
        buffer
    }

    pub fn as_c_str(&self) -> &CStr {
        // SAFETY: the string is initialized, and has a terminator.
        unsafe { CStr::from_ptr(self.as_c_pointer()) }
    }

    pub fn as_c_pointer(&self) -> *const c_char {
        self.bytes.as_ptr().cast()
    }

    /// Keeps at most the first `length` bytes.
    pub fn truncate(&mut self, length: usize) {
        self.length = self.length.min(length);
        self.bytes[self.length].write(0);
    }

    pub fn clear(&mut self) {
        self.truncate(0);
    }

    /// Fails with `ENAMETOOLONG`, and changes nothing, if `text` does not fit.
    pub fn append_text(&mut self, text: &[u8]) -> Result<(), Errno> {
        self.replace_range(self.length, 0, text)
    }

    /// Replaces the content with the concatenation of `parts`.
    pub fn assign_parts(&mut self, parts: &[&[u8]]) -> Result<(), Errno> {
        self.clear();
        parts.iter().try_for_each(|part| self.append_text(part))
    }

    pub fn append_format(&mut self, arguments: fmt::Arguments) -> Result<(), Errno> {
        fmt::write(self, arguments).map_err(|_| Errno(libc::ENAMETOOLONG))
    }

    /// Replaces the first `length` bytes with `text`.
    pub fn replace_prefix(&mut self, length: usize, text: &[u8]) -> Result<(), Errno> {
        self.replace_range(0, length, text)
    }

    /// Replaces `length` bytes from `start` on with `text`.
    #[inline]
    fn replace_range(&mut self, start: usize, length: usize, text: &[u8]) -> Result<(), Errno> {
        assert!(start + length <= self.length);
        let new_length = self.length - length + text.len();
        if new_length >= CAPACITY {
            return Err(Errno(libc::ENAMETOOLONG));
        }
        if start + length < self.length {
            self.bytes.copy_within(start + length..self.length, start + text.len());
        }
        self.bytes[start..start + text.len()].write_copy_of_slice(text);
        self.bytes[new_length].write(0);
        self.length = new_length;
        Ok(())
    }

    /// Replaces the content with the bytes that `fill` writes. It gets an address and a capacity,
    /// which leaves room for the terminator, and returns their number.
    ///
    /// # Safety
    /// `fill` must initialize as many bytes as it returns.
    pub unsafe fn fill_with(&mut self, fill: impl FnOnce(*mut u8, usize) -> usize) {
        self.length = fill(self.bytes.as_mut_ptr().cast(), CAPACITY - 1).min(CAPACITY - 1);
        self.bytes[self.length].write(0);
    }

    /// Returns the string, and the bytes after its terminator as scratch space.
    pub fn split_spare_bytes(&mut self) -> (*const c_char, &mut [MaybeUninit<u8>]) {
        let (text, spare_bytes) = self.bytes.split_at_mut(self.length + 1);
        (text.as_ptr().cast(), spare_bytes)
    }

    /// Lets a C function such as `mkstemp` change the characters.
    pub fn as_mut_c_pointer(&mut self) -> *mut c_char {
        self.bytes.as_mut_ptr().cast()
    }
}

impl<const CAPACITY: usize> Default for TextBuffer<CAPACITY> {
    fn default() -> Self {
        Self::new()
    }
}

impl<const CAPACITY: usize> Deref for TextBuffer<CAPACITY> {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        // SAFETY: the first `length` bytes are initialized.
        unsafe { self.bytes[..self.length].assume_init_ref() }
    }
}

impl<const CAPACITY: usize> fmt::Write for TextBuffer<CAPACITY> {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        self.append_text(text.as_bytes()).map_err(|_| fmt::Error)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_that_does_not_fit_leaves_the_buffer_unchanged() {
        let mut buffer = TextBuffer::<8>::new();
        assert_eq!(buffer.assign_parts(&[b"abc", b"/def"]), Ok(()));
        assert_eq!(buffer.append_text(b"g"), Err(Errno(libc::ENAMETOOLONG)));
        assert_eq!(buffer.replace_prefix(3, b"wxyz"), Err(Errno(libc::ENAMETOOLONG)));
        assert_eq!(buffer.as_c_str(), c"abc/def");
    }

    #[test]
    fn prefix_is_replaced_by_a_shorter_and_by_a_longer_text() {
        let mut buffer = TextBuffer::<8>::format_text(format_args!("abc/{}", 12));
        assert_eq!(buffer.replace_prefix(3, b"x"), Ok(()));
        assert_eq!(buffer.as_c_str(), c"x/12");
        assert_eq!(buffer.replace_prefix(1, b"wxyz"), Ok(()));
        assert_eq!(buffer.as_c_str(), c"wxyz/12");
    }
}
