//! Encodes requests and decodes replies as `protocol.rs` of `respare-output-client` defines them.
//! Integers and lengths are postcard's base-128 varints.

use core::ffi::{CStr, c_int};
use core::iter;

use libc::{EIO, ENAMETOOLONG, sockaddr_un, socklen_t};
use respare_interpose::{Errno, PATH_MAX, SavedErrno, TextBuffer};

use super::{TaskKind, run_with_free_descriptor};
use crate::buffers::Buffer;
use crate::call_state::call_uncancellably;
use crate::environment::{MAX_SOCKET_NAME_BYTES, get_client_id, get_socket_name, has_agent};
use crate::identity::FileId;
use crate::kernel::{self, OwnedDescriptor, repeat_interrupted};
use crate::system_calls::call_kernel_directly;
use crate::{Result, Text, descriptors};

/// The variants of `Operation` that this library sends.
#[derive(Clone, Copy)]
pub(crate) enum Operation {
    Path = 0,
    AnnounceWriteLog = 1,
    ReportUnprotected = 8,
    CheckMappings = 10,
    ReportWrite = 11,
    Lock = 12,
    MpiPath = 13,
}

/// The variants of `Reply`. The others are a path.
mod reply {
    pub(super) const UNCHANGED: u64 = 0;
    pub(super) const DONE: u64 = 2;
    pub(super) const ERROR: u64 = 3;
    pub(super) const COPIED_PATH: u64 = 4;
    pub(super) const READ_ONLY_PATH: u64 = 5;
    pub(super) const IDENTIFIED: u64 = 6;
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Outcome {
    /// The agent has performed the operation.
    Done,
    /// The caller must perform it, on [`Message::get_path`] if there is one.
    Proceed,
}

/// Returns the abstract address with the agent's name and `suffix`, and its length.
pub(crate) fn create_address(suffix: &[u8]) -> Option<(sockaddr_un, socklen_t)> {
    let name = get_socket_name();
    let length = name.len() + suffix.len();
    let mut address = sockaddr_un { sun_family: libc::AF_UNIX as _, sun_path: [0; _] };
    for (target, &byte) in iter::zip(&mut address.sun_path[1..], name.iter().chain(suffix)) {
        *target = byte as _;
    }
    let address_length = core::mem::offset_of!(sockaddr_un, sun_path) + 1 + length;
    (length <= MAX_SOCKET_NAME_BYTES).then_some((address, address_length as socklen_t))
}

/// Holds a request, and then its reply.
pub(crate) struct Packet<const CAPACITY: usize>(TextBuffer<CAPACITY>);

impl<const CAPACITY: usize> Packet<CAPACITY> {
    #[inline(always)]
    pub(crate) const fn new() -> Self {
        Self(TextBuffer::new())
    }

    /// Returns whether there is an agent.
    pub(super) fn start_request(&mut self, operation: Operation) -> bool {
        self.0.clear();
        has_agent() && self.put_integers(&[get_client_id().into(), operation as u64]).is_ok()
    }

    pub(super) fn put_integers(&mut self, values: &[u64]) -> Result<()> {
        for &(mut value) in values {
            while value >= 0x80 {
                self.0.append_text(&[value as u8 | 0x80])?;
                value >>= 7;
            }
            self.0.append_text(&[value as u8])?;
        }
        Ok(())
    }

    pub(super) fn put_text(&mut self, text: &[u8]) -> Result<()> {
        self.put_integers(&[text.len() as u64])?;
        self.0.append_text(text)
    }

    /// Replaces the request with its reply. It is no cancellation point, as `stat` or `mkdir` is none.
    fn exchange_request(&mut self) -> Result<()> {
        call_uncancellably(|| self.send_and_receive())
    }

    fn send_and_receive(&mut self) -> Result<()> {
        let _errno = SavedErrno::save();
        let socket_type = libc::SOCK_SEQPACKET | libc::SOCK_CLOEXEC;
        // SAFETY: the call takes no pointer.
        let socket = unsafe { libc::socket(libc::AF_UNIX, socket_type, 0) };
        match OwnedDescriptor::from_result(socket.into()) {
            Ok(_connection) => self.exchange_on_socket(socket),
            // A call such as `stat` or `unlink` needs no descriptor in a plain run.
            Err(Errno(libc::EMFILE)) => run_with_free_descriptor(TaskKind::Thread, || {
                let arguments = pack_arguments!(libc::AF_UNIX, socket_type);
                // SAFETY: the call takes no pointer. The thread's exit closes the socket.
                let socket = unsafe { call_kernel_directly(libc::SYS_socket, &arguments) };
                self.exchange_on_socket(kernel::check_result(socket)? as c_int)
            }),
            Err(error) => Err(error),
        }
    }

    fn exchange_on_socket(&mut self, socket: c_int) -> Result<()> {
        let (address, length) = create_address(b"").ok_or(Errno(EIO))?;
        // SAFETY: `address` has `length` bytes.
        let connect = || unsafe { libc::connect(socket, (&raw const address).cast(), length) };
        // SAFETY: the call only reads the request.
        let send = || unsafe {
            libc::send(socket, self.0.as_ptr().cast(), self.0.len(), libc::MSG_NOSIGNAL)
        };
        repeat_interrupted(connect)
            .and_then(|_| repeat_interrupted(send))
            .map_err(|_| Errno(EIO))?;
        // SAFETY: `recv` initializes as many bytes as it returns.
        unsafe {
            self.0.fill_with(|bytes, capacity| {
                let receive = || {
                    repeat_interrupted(|| libc::recv(socket, bytes.cast(), capacity, 0))
                        .unwrap_or(0) as usize
                };
                // Linux can report the agent's close before the reply that has preceded it.
                match receive() {
                    0 => receive(),
                    length => length,
                }
            });
        }
        if self.0.is_empty() { Err(Errno(EIO)) } else { Ok(()) }
    }

    /// Sends `operation` with `text` and `fields`, and ignores the reply.
    pub(crate) fn send_report(
        &mut self,
        operation: Operation,
        text: Option<&[u8]>,
        fields: &[u64],
    ) {
        if self.start_request(operation)
            && text.is_none_or(|text| self.put_text(text).is_ok())
            && self.put_integers(fields).is_ok()
        {
            let _ = self.exchange_request();
        }
    }
}

/// The bytes of a reply that are not decoded yet.
#[derive(Clone, Copy)]
struct Decoder<'a>(&'a [u8]);

impl Decoder<'_> {
    fn take_integer(&mut self) -> u64 {
        let mut value = 0;
        for shift in (0..u64::BITS).step_by(7) {
            let Some(&byte) = self.0.split_off_first() else { break };
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                break;
            }
        }
        value
    }

    fn take_time(&mut self) -> libc::timespec {
        libc::timespec { tv_sec: self.take_integer() as i64, tv_nsec: self.take_integer() as i64 }
    }

    fn take_identity(&mut self) -> StagedIdentity {
        StagedIdentity {
            id: FileId { device: self.take_integer(), inode: self.take_integer() },
            link_count: self.take_integer() as u32,
            directory: (self.take_integer() != 0).then(|| DirectoryStatus {
                modification_time: self.take_time(),
                change_time: self.take_time(),
                size: self.take_integer(),
            }),
        }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct DirectoryStatus {
    pub(crate) modification_time: libc::timespec,
    pub(crate) change_time: libc::timespec,
    pub(crate) size: u64,
}

/// What a staged name must show instead of the kernel's values. A zero stands for the kernel's.
#[derive(Clone, Copy, Default)]
pub(crate) struct StagedIdentity {
    pub(crate) id: FileId,
    pub(crate) link_count: u32,
    pub(crate) directory: Option<DirectoryStatus>,
}

/// A call's request and reply, and the path that replaces the program's.
pub(crate) struct Message {
    pub(super) packet: Packet<{ 2 * PATH_MAX + 64 }>,
    /// The path ends with the packet.
    path_start: Option<usize>,
    /// Whether the descriptor that the call opens must become a protected input.
    pub(crate) is_input: bool,
    pub(crate) identity: StagedIdentity,
}

impl Message {
    /// # Safety
    /// `pointer` must be valid for writes.
    #[inline(always)]
    unsafe fn initialize_at(pointer: *mut Self) {
        // SAFETY: the caller guarantees it. A struct expression would also fill the packet's bytes.
        unsafe {
            (&raw mut (*pointer).packet).write(Packet::new());
            (&raw mut (*pointer).path_start).write(None);
            (&raw mut (*pointer).is_input).write(false);
            (&raw mut (*pointer).identity).write(StagedIdentity::default());
        }
    }

    pub(crate) fn new() -> Buffer<Self> {
        // SAFETY: every field is written.
        unsafe { Buffer::allocate(|pointer| Self::initialize_at(pointer)) }
    }

    /// For a message that must exist at an `exec`.
    #[inline(always)]
    pub(crate) fn create_on_stack() -> Self {
        let mut message = core::mem::MaybeUninit::<Self>::uninit();
        // SAFETY: every field is written.
        unsafe {
            Self::initialize_at(message.as_mut_ptr());
            message.assume_init()
        }
    }

    /// Returns the bytes that the reply has in place of a path.
    pub(crate) fn get_payload(&self) -> Option<&[u8]> {
        self.packet.0.get(self.path_start?..)
    }

    /// Returns the path that replaces the program's.
    pub(crate) fn get_path(&self) -> Option<&CStr> {
        // SAFETY: a zero byte follows the packet.
        self.get_payload().map(|path| unsafe { CStr::from_ptr(path.as_ptr().cast()) })
    }

    /// Returns the path to give to the kernel in place of `program_path`.
    pub(crate) fn select_path(&self, program_path: Text) -> Text {
        self.get_payload().map_or(program_path, |path| path.as_ptr().cast())
    }

    pub(crate) fn discard_path(&mut self) {
        self.path_start = None;
    }

    /// Replaces the program's path with the one that `format` writes, unless that returns `None`.
    pub(super) fn format_path(
        &mut self,
        format: impl FnOnce(&mut TextBuffer<{ 2 * PATH_MAX + 64 }>) -> Option<()>,
    ) -> bool {
        self.packet.0.clear();
        self.path_start = format(&mut self.packet.0).map(|()| 0);
        self.path_start.is_some()
    }

    /// See [`Packet::send_report`].
    pub(crate) fn send_report(
        &mut self,
        operation: Operation,
        text: Option<&[u8]>,
        fields: &[u64],
    ) {
        self.packet.send_report(operation, text, fields);
    }

    /// `fields` are those of `Operation::Lock`.
    pub(crate) fn send_lock_call(&mut self, fields: &[u64]) -> Result<Outcome> {
        if !self.packet.start_request(Operation::Lock) {
            return Ok(Outcome::Proceed);
        }
        self.packet.put_integers(fields)?;
        self.call_agent()
    }

    /// Sends the request in the packet, and acts on the reply.
    pub(super) fn call_agent(&mut self) -> Result<Outcome> {
        self.packet.exchange_request()?;
        let mut decoder = Decoder(&self.packet.0);
        let mut variant = decoder.take_integer();
        if variant == reply::IDENTIFIED {
            self.identity = decoder.take_identity();
            variant = decoder.take_integer();
        }
        self.is_input = variant == reply::READ_ONLY_PATH;
        let reader_count = match variant {
            reply::UNCHANGED => return Ok(Outcome::Proceed),
            reply::DONE => return Ok(Outcome::Done),
            reply::ERROR => return Err(report_error(decoder)),
            reply::COPIED_PATH => decoder.take_integer() as usize,
            _ => 0,
        };
        let mut readers = decoder;
        (0..reader_count).for_each(|_| _ = decoder.take_integer());
        let length = decoder.take_integer() as usize;
        if length >= PATH_MAX || length != decoder.0.len() {
            return Err(Errno(ENAMETOOLONG));
        }
        self.path_start = Some(self.packet.0.len() - length);
        if reader_count > 0 {
            let readers = (0..reader_count).map(|_| readers.take_integer() as c_int);
            descriptors::move_readers(
                readers,
                self.get_path().unwrap_or_default(),
                self.identity.id,
            )?;
        }
        Ok(Outcome::Proceed)
    }
}

/// Prints the explanation of an error reply, if it has one.
fn report_error(mut decoder: Decoder) -> Errno {
    let error = Errno(decoder.take_integer() as c_int);
    let length = decoder.take_integer() as usize;
    if let Some(explanation) = decoder.0.get(..length).filter(|_| (1..PATH_MAX).contains(&length)) {
        kernel::write_parts(libc::STDERR_FILENO, [b"respare: ", explanation, b"\n"]);
    }
    error
}
