//! The hooks that the rank library calls.

use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io::{self, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::{Acquire, Release};
use std::time::Duration;
use std::{env, process, thread};

use respare_types::{Epoch, Generation};
use rustix::io::retry_on_intr;
use rustix::net::{
    self, AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendFlags,
    SocketAddrUnix, SocketFlags, SocketType,
};

use crate::cpp_streams::CppStreams;
use crate::fortran;
use crate::held_file::HeldFile;
use crate::open_files::{OpenFile, list_open_files};
use crate::page::{DISCARD_LABEL, INITIALIZATION_LABEL, Mark, SharedPage, get_step_label};
use crate::protocol::{
    CLIENT_VARIABLE, FilePosition, LAUNCH_DIRECTORY_VARIABLE, MAX_MESSAGE_BYTES, Operation,
    OutputMode, Reply, Request, SOCKET_VARIABLE,
};
use crate::reopen::{move_readers_to_working_copies, reopen_descriptor};
use crate::streams::{self, Stream};
use crate::symbols::find_symbol;
use crate::write_detector::WriteDetector;

/// A [`WriteDetector`] delays the exit of its process by tens of milliseconds, so a rank creates
/// one only after this many checkpoint calls. Until then each call makes one system call.
const DETECTOR_START_CALL: u64 = 1024;

/// The connection of one rank process to its agent's output service.
///
/// A checkpoint call runs [`Self::enter_step`], and at a cut also [`Self::mark_cut`] and
/// [`Self::wait_for_files`].
pub struct OutputClient {
    agent: Agent,
    page: SharedPage,
    /// The read end of the stdout pipe; only the agent reads from it.
    pipe: File,
    detector: Option<WriteDetector>,
    marked_offset: u64,
    /// The label of the largest step so far.
    step_label: u64,
    call_count: u64,
    /// Whether the rank holds open files that must not change until the agent has sealed them.
    must_wait: bool,
    /// The number of files held at the first checkpoint call; `None` after a warning.
    initial_file_count: Option<usize>,
    /// Whether a held NetCDF or HDF file needs no more warning.
    has_reported_dataset: bool,
    cpp_streams: CppStreams,
}

impl OutputClient {
    /// Connects to the agent that started this process.
    pub fn connect() -> io::Result<Self> {
        let agent = Agent::from_environment()?;
        if env::var_os(LAUNCH_DIRECTORY_VARIABLE).is_some()
            && find_symbol(c"respare_preload_marker").is_none()
        {
            agent.report_unprotected(
                "is static or runs without respare's LD_PRELOAD, so its files cannot be staged; \
                 link it dynamically and keep that variable, or write files only through \
                 respare_get_output_path and pass --no-stage-relative-paths",
            )?;
        }
        let (_, descriptors) = receive_reply(&agent.send(Operation::Attach)?)?;
        let [page, pipe] = <[OwnedFd; 2]>::try_from(descriptors)
            .map_err(|_| io::Error::other("the agent's output service sent no descriptors"))?;
        if streams::is_stdout_filtered(&pipe)? {
            agent.report_unprotected(
                "writes its stdout through another process, so lines would be lost or repeated \
                 after a restore; remove the pipe from the script that starts it, or redirect to \
                 a file with \">\"",
            )?;
        }
        Ok(Self {
            agent,
            page: SharedPage::map(&page.into())?,
            pipe: pipe.into(),
            detector: None,
            marked_offset: 0,
            step_label: INITIALIZATION_LABEL,
            call_count: 0,
            must_wait: false,
            initial_file_count: None,
            has_reported_dataset: false,
            cpp_streams: CppStreams::new(),
        })
    }

    /// Rolls back in place. Output up to the next [`Self::enter_step`] is discarded.
    pub fn begin_generation(&mut self, generation: Generation) -> io::Result<()> {
        self.discard_stdout()?;
        self.page.cut_epoch.store(0, Release);
        self.page.is_reinitializing.store(true, Release);
        self.page.generation.store(generation.0, Release);
        self.step_label = INITIALIZATION_LABEL;
        self.call_count = 0;
        self.must_wait = false;

        Ok(())
    }

    /// Attributes later stdout to `step`. It makes no system call if nothing was printed.
    #[inline]
    pub fn enter_step(&mut self, step: u64) -> io::Result<()> {
        if self.call_count == 0 {
            self.cpp_streams.find_static_stdout_buffers();
        }
        self.mark_stdout()?;
        self.step_label = self.step_label.max(get_step_label(step));
        self.page.label.store(self.step_label, Release);
        self.call_count += 1;
        match self.call_count {
            1 if self.page.is_reinitializing.load(Acquire) => self.finish_reinitialization(),
            1 => self.count_initial_files(),
            _ if self.page.has_reopened_files.load(Acquire) => self.check_reopened_files(),
            _ => Ok(()),
        }
    }

    /// Discards stdout until [`Self::resume_stdout`] or [`Self::enter_step`]. What a program
    /// prints while it writes restart files depends on where the epochs fall.
    pub fn discard_stdout(&mut self) -> io::Result<()> {
        self.mark_stdout()?;
        self.page.label.store(DISCARD_LABEL, Release);
        Ok(())
    }

    /// Ends [`Self::discard_stdout`].
    pub fn resume_stdout(&mut self) -> io::Result<()> {
        self.mark_stdout()?;
        self.page.label.store(self.step_label, Release);
        Ok(())
    }

    /// Ends the output of `epoch`. Call it before the agent learns that the rank is at the cut.
    pub fn mark_cut(&mut self, epoch: Epoch) -> io::Result<()> {
        self.mark_stdout()?;
        let mut positions = Vec::new();
        if self.page.uses_files.load(Acquire) {
            for (file, stream) in self.flush_held_files()? {
                self.check_file_format(&file)?;
                positions.push(file.record_position(&stream)?);
            }
            self.warn_about_late_files(&positions);
        }
        if !positions.is_empty() {
            self.agent.call(Operation::ReportPositions { epoch, positions })?;
        }
        self.page.cut_offset.store(self.marked_offset, Release);
        self.page.cut_label.store(self.step_label, Release);
        self.page.cut_epoch.store(epoch.0, Release);
        Ok(())
    }

    /// After a cut, waits until the files that the rank holds open are sealed, if it holds any.
    pub fn wait_for_files(&mut self) -> io::Result<()> {
        self.wait_for_saved_positions().map(drop)
    }

    /// Returns the path to write output file `name` to, valid until the next checkpoint call.
    pub fn get_output_path(
        &self,
        name: &str,
        mode: OutputMode,
        is_shared: bool,
    ) -> io::Result<PathBuf> {
        let (name, call) = (name.to_owned(), self.call_count);
        match self.agent.call(Operation::GetOutputPath { name, mode, is_shared, call })? {
            Reply::Path(path) => Ok(OsString::from_vec(path).into()),
            reply => Err(io::Error::other(format!("expected a path from the agent: {reply:?}"))),
        }
    }

    #[inline]
    fn mark_stdout(&mut self) -> io::Result<()> {
        streams::flush_stdout()?;
        self.cpp_streams.flush_stdout()?;
        if self.detector.as_ref().is_some_and(WriteDetector::is_quiet) {
            return Ok(());
        }
        self.measure_and_mark_stdout()
    }

    fn measure_and_mark_stdout(&mut self) -> io::Result<()> {
        if self.call_count == DETECTOR_START_CALL && self.detector.is_none() {
            self.detector = WriteDetector::create();
        }
        // Arming precedes the measurement, so that no write falls between them.
        if let Some(detector) = &mut self.detector {
            detector.arm(&self.pipe);
        }
        let mut attempt_count = 0;
        let end_offset = loop {
            match self.page.count_written_bytes(&self.pipe)? {
                Some(end_offset) => break end_offset,
                None if attempt_count < 64 => attempt_count += 1,
                None => thread::sleep(Duration::from_micros(100)),
            }
        };
        if end_offset > self.marked_offset {
            let generation = self.page.generation.load(Acquire);
            let mark = Mark { end_offset, generation, label: self.page.label.load(Acquire) };
            while !self.page.push_mark(mark) {
                self.agent.call(Operation::DrainMarks)?;
            }
            self.marked_offset = end_offset;
        }
        Ok(())
    }

    /// Returns the writable descriptors of staged files, and sets `must_wait` if there is any or if
    /// such a file is mapped.
    fn list_held_files(&mut self) -> io::Result<Vec<HeldFile>> {
        let mut files = list_open_files(process::id())?;
        files.retain(|file| file.is_writable);
        self.must_wait = !files.is_empty();
        let held_files =
            files.into_iter().filter_map(|OpenFile { generation, name, descriptor, .. }| {
                Some(HeldFile {
                    generation,
                    name: name.into_os_string().into_vec(),
                    descriptor: descriptor?,
                })
            });
        Ok(held_files.collect())
    }

    #[cold]
    fn count_initial_files(&mut self) -> io::Result<()> {
        let uses_files = self.page.uses_files.load(Acquire);
        self.initial_file_count = Some(if uses_files { self.list_held_files()?.len() } else { 0 });
        self.must_wait = false;
        Ok(())
    }

    /// Reports a held file whose library has state that a restore does not bring back.
    fn check_file_format(&mut self, file: &HeldFile) -> io::Result<()> {
        if file.is_compressed() {
            self.agent.report_unprotected(&format!(
                "holds {} open at a checkpoint call, and a compressor cannot continue it after a \
                 restore; close it before each call and reopen it for appending",
                file.format_name()
            ))?;
        }
        if !self.has_reported_dataset && file.is_dataset() {
            self.has_reported_dataset = true;
            eprintln!(
                "respare: the NetCDF or HDF file {} is open at a checkpoint call; sync it before \
                 each call, and after a restore open it instead of creating it, or the job will end",
                file.format_name()
            );
        }
        Ok(())
    }

    /// Only a restore shows whether the program continues a file, and the agent then checks that.
    fn warn_about_late_files(&mut self, positions: &[FilePosition]) {
        let late_files = positions.iter().skip(self.initial_file_count.unwrap_or(usize::MAX));
        let mut late_files = late_files.filter(|file| !file.name.starts_with(b"fort."));
        if let Some(file) = late_files.find(|file| file.is_sequential) {
            self.initial_file_count = None;
            eprintln!(
                "respare: \"{}\" was opened after the first checkpoint call and is still open; if \
                 the program starts it anew after a restore, the job will end; check with \
                 `respare verify`",
                String::from_utf8_lossy(&file.name)
            );
        }
    }

    #[cold]
    fn check_reopened_files(&mut self) -> io::Result<()> {
        self.page.has_reopened_files.store(false, Release);
        self.flush_held_files()?;
        self.must_wait = false;
        self.agent.call(Operation::CheckReopenedFiles).map(drop)
    }

    /// Flushes the streams of the files that [`Self::list_held_files`] returns.
    fn flush_held_files(&mut self) -> io::Result<Vec<(HeldFile, Stream)>> {
        streams::flush_all_streams()?;
        let mut files = Vec::new();
        for file in self.list_held_files()? {
            let stream = Stream::find(file.descriptor);
            if let Stream::C(stream) = stream
                && stream != streams::get_stdout()
            {
                self.cpp_streams.flush_owner(stream, &file.name)?;
            }
            files.push((file, stream));
        }
        Ok(files)
    }

    /// Lets the agent undo the file changes of a repeated initialization, then moves each open file
    /// to its saved position. One without a saved position follows its end if it was there.
    #[cold]
    fn finish_reinitialization(&mut self) -> io::Result<()> {
        let mut files = Vec::new();
        move_readers_to_working_copies(self.page.generation.load(Acquire))?;
        if self.page.uses_files.load(Acquire) {
            let has_staged_inputs = !list_open_files(process::id())?.is_empty();
            for (file, stream) in self.flush_held_files()? {
                let initial_length = file.get_length()?;
                let is_at_end = stream.get_position()? == initial_length;
                // After a rollback in place, a descriptor can refer to an earlier generation's file.
                if file.generation != self.page.generation.load(Acquire) {
                    reopen_descriptor(file.descriptor, Path::new(OsStr::from_bytes(&file.name)))?;
                }
                files.push((file, stream, initial_length, is_at_end));
            }
            self.must_wait |= has_staged_inputs;
        }
        self.page.is_reinitializing.store(false, Release);
        self.agent.send(Operation::FinishInitialization)?;
        // A unit without an `OPEN` statement has a saved position, but is not connected yet.
        self.must_wait |= fortran::is_library_loaded();
        let mut positions = self.wait_for_saved_positions()?;
        self.has_reported_dataset = true;
        let mut emptied_name = None;
        for (file, stream, initial_length, is_at_end) in files {
            let length = file.get_length()?;
            let saved = positions.iter().find(|saved| saved.name == file.name);
            // At step 0 the initialization has produced what the epoch holds.
            if self.step_label > get_step_label(0)
                && saved.is_some_and(|saved| saved.is_recreated || length != initial_length)
                && file.is_dataset()
            {
                self.agent.report_unprotected(&format!(
                    "has created the NetCDF or HDF file {} again and holds it open, so its library \
                     would drop the saved records; close it before the first checkpoint call and \
                     reopen it after that call, or open the existing file after a restore",
                    file.format_name()
                ))?;
            }
            if let Some(index) = positions.iter().position(|saved| saved.name == file.name) {
                let saved = positions.remove(index);
                stream.restore_output(saved.offset, saved.next_record, length)?;
            } else if is_at_end {
                emptied_name = emptied_name
                    .or((initial_length > 0 && length == 0).then(|| file.format_name()));
                stream.restore_output(length, 0, length)?;
            }
        }
        for saved in positions {
            if let Some(unit) = fortran::connect_implicit_unit(&saved.name, saved.is_unformatted) {
                Stream::FortranUnit(unit).set_position(saved.offset)?;
            } else if let Some(name) = &emptied_name {
                self.agent.report_unprotected(&format!(
                    "held \"{}\" open at the restored checkpoint, but has started {name} instead, \
                     whose header would be discarded with the repeated initialization; before its \
                     first checkpoint call, it must open the file that was open then",
                    String::from_utf8_lossy(&saved.name)
                ))?;
            }
        }
        Ok(())
    }

    fn wait_for_saved_positions(&mut self) -> io::Result<Vec<FilePosition>> {
        if !std::mem::take(&mut self.must_wait) {
            return Ok(Vec::new());
        }
        match self.agent.call(Operation::WaitForFiles)? {
            Reply::Positions(positions) => Ok(positions),
            reply => Err(io::Error::other(format!("expected positions from the agent: {reply:?}"))),
        }
    }
}

struct Agent {
    address: SocketAddrUnix,
    client_id: u32,
}

impl Agent {
    fn from_environment() -> io::Result<Self> {
        let read_variable = |name| {
            env::var(name).map_err(|error| io::Error::other(format!("cannot read {name}: {error}")))
        };
        let address =
            SocketAddrUnix::new_abstract_name(read_variable(SOCKET_VARIABLE)?.as_bytes())?;
        Ok(Self {
            address,
            client_id: read_variable(CLIENT_VARIABLE)?.parse().map_err(io::Error::other)?,
        })
    }

    fn send(&self, operation: Operation) -> io::Result<OwnedFd> {
        let request = Request { client_id: self.client_id, operation };
        let message = postcard::to_stdvec(&request).map_err(io::Error::other)?;
        let socket = net::socket_with(
            AddressFamily::UNIX,
            SocketType::SEQPACKET,
            SocketFlags::CLOEXEC,
            None,
        )?;
        retry_on_intr(|| net::connect(&socket, &self.address))?;
        retry_on_intr(|| net::send(&socket, &message, SendFlags::NOSIGNAL))?;
        Ok(socket)
    }

    /// Ends the job with `cause`, which completes "rank N ...", and returns that error.
    fn report_unprotected(&self, cause: &str) -> io::Result<()> {
        self.call(Operation::ReportUnprotected { cause: cause.into() }).map(drop)
    }

    fn call(&self, operation: Operation) -> io::Result<Reply> {
        Ok(receive_reply(&self.send(operation)?)?.0)
    }
}

fn receive_reply(socket: &OwnedFd) -> io::Result<(Reply, Vec<OwnedFd>)> {
    let mut message = vec![0; MAX_MESSAGE_BYTES];
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))];
    let mut ancillary = RecvAncillaryBuffer::new(&mut space);
    let received = retry_on_intr(|| {
        let buffers = &mut [IoSliceMut::new(&mut message)];
        net::recvmsg(socket, buffers, &mut ancillary, RecvFlags::CMSG_CLOEXEC)
    })?;
    let mut descriptors = Vec::new();
    for item in ancillary.drain() {
        if let RecvAncillaryMessage::ScmRights(rights) = item {
            descriptors.extend(rights);
        }
    }
    match postcard::from_bytes(&message[..received.bytes]) {
        Err(_) => Err(io::Error::other("the agent's output service closed the connection")),
        Ok(Reply::Error { errno, message }) => {
            let error = io::Error::from_raw_os_error(errno as i32);
            Err(if message.is_empty() { error } else { io::Error::new(error.kind(), message) })
        }
        Ok(reply) => Ok((reply, descriptors)),
    }
}
