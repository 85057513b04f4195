//! The attributes of the process as a whole.

use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::Path;
use std::{env, io};

use respare_image_abi::system_call::{read_limit, write_limit};
use rustix::fs::{Mode, OFlags};
use serde::{Deserialize, Serialize};

use crate::directory_identity::{DirectoryIdentity, find_held_directory};
use crate::error::{Context, Error, Obstacle, check_result};
use crate::locations::Locations;
use crate::ownership::open_directly;
use crate::proc_file::ProcFile;

/// The number of resources that Linux limits.
const RESOURCE_COUNT: u32 = 16;
/// The lines of `/proc/self/status` that a restore cannot reproduce.
const CONFINEMENT_KEYS: [&str; 11] = [
    "Uid",
    "Gid",
    "Groups",
    "CapInh",
    "CapPrm",
    "CapEff",
    "CapBnd",
    "CapAmb",
    "NoNewPrivs",
    "Seccomp",
    "Seccomp_filters",
];
const OOM_SCORE_PATH: &str = "/proc/self/oom_score_adj";

/// What a new process has in the same way only if the application does not change it.
pub struct Confinement([Option<String>; CONFINEMENT_KEYS.len()]);

impl Confinement {
    pub fn parse(status: &ProcFile) -> Self {
        // The library that stages files adds a filter at `dlopen`, and reports the program's itself.
        // SAFETY: the name is a C string, and the lookup loads nothing.
        let is_staged = unsafe {
            !libc::dlsym(libc::RTLD_DEFAULT, c"respare_staging_has_foreign_filter".as_ptr())
                .is_null()
        };
        Self(CONFINEMENT_KEYS.map(|key| {
            let value = status.list_values(key).next().map(Into::into);
            value.filter(|_| !(is_staged && key == "Seccomp_filters"))
        }))
    }

    pub fn check_unchanged(&self) -> Result<(), Obstacle> {
        let status = ProcFile::read("/proc/self/status").context("read /proc/self/status")?;
        let mut values = CONFINEMENT_KEYS.into_iter().zip(&self.0);
        match values.find(|(key, value)| {
            value.is_some() && value.as_deref() != status.list_values(key).next()
        }) {
            None => Ok(()),
            Some((key, _)) => {
                Err(Obstacle::permanent(format!("has changed the attribute {key} of its process")))
            }
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProcessAttributes {
    #[serde(with = "serde_bytes")]
    working_directory: Vec<u8>,
    directory_identity: Option<DirectoryIdentity>,
    umask: u32,
    /// The soft and the hard limit of each resource.
    limits: Vec<[u64; 2]>,
    /// The options of `prctl` that set a value, with that value.
    options: Vec<(i32, u64)>,
    oom_score_adjustment: String,
    is_group_leader: bool,
    is_session_leader: bool,
}

/// Returns whether the process leads its process group, and its session.
fn read_leadership() -> (bool, bool) {
    // SAFETY: the calls take and return integers.
    let [process, group, session] = unsafe { [libc::getpid(), libc::getpgid(0), libc::getsid(0)] };
    (group == process, session == process)
}

fn is_working_directory(path: &Path) -> bool {
    rustix::process::getcwd(Vec::new()).is_ok_and(|it| it.as_bytes() == path.as_os_str().as_bytes())
}

impl ProcessAttributes {
    pub fn capture(locations: &Locations) -> Result<Self, Obstacle> {
        let status = ProcFile::read("/proc/self/status").context("read /proc/self/status")?;
        // Staging knows the name of a directory that the job has renamed.
        let working_directory = match env::current_dir() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                return Err(Obstacle::transient("has removed its working directory"));
            }
            result => result.context("read its working directory")?.into_os_string().into_vec(),
        };
        let path = Path::new(std::ffi::OsStr::from_bytes(&working_directory));
        let directory_identity = DirectoryIdentity::capture(".".as_ref(), path, locations);
        let limits = (0..RESOURCE_COUNT).map(|it| read_limit(0, it)).collect::<io::Result<_>>();
        let oom_score = ProcFile::read(OOM_SCORE_PATH).context("read its OOM score")?;
        let (is_group_leader, is_session_leader) = read_leadership();
        Ok(Self {
            oom_score_adjustment: oom_score.get_text().into(),
            is_group_leader,
            is_session_leader,
            working_directory,
            directory_identity,
            umask: status.get_number("Umask", 8).context("read its umask")? as u32,
            limits: limits.context("read its resource limits")?,
            options: capture_options().context("read its prctl options")?,
        })
    }

    pub fn get_working_directory(&self) -> &Path {
        Path::new(std::ffi::OsStr::from_bytes(&self.working_directory))
    }

    pub fn restore(&self) -> Result<(), Error> {
        let path = self.get_working_directory();
        if !is_working_directory(path) {
            find_held_directory(path, self.directory_identity.as_ref())
                .and_then(env::set_current_dir)
                .context(format_args!("return to the working directory {}", path.display()))?;
        }
        rustix::process::umask(Mode::from_raw_mode(self.umask));
        // The agent tags the processes of each generation with `RLIMIT_LOCKS`, which Linux ignores.
        let limits =
            (0..).zip(&self.limits).filter(|&(resource, _)| resource != libc::RLIMIT_LOCKS);
        for (resource, &limits) in limits {
            write_limit(resource, limits).context(format_args!("set resource limit {resource}"))?;
        }
        for &(option, value) in &self.options {
            // SAFETY: these options take an integer.
            check_result(unsafe { libc::prctl(option, value, 0u64, 0u64, 0u64) })
                .context(format_args!("set prctl option {option} to {value}"))?;
        }
        // The minimum of this node bounds the value, as it would in a new job.
        if let Ok(file) = open_directly(OOM_SCORE_PATH.as_ref(), OFlags::WRONLY) {
            let _ = rustix::io::write(file, self.oom_score_adjustment.as_bytes());
        }
        let (is_group_leader, is_session_leader) = read_leadership();
        if self.is_session_leader && !is_session_leader {
            rustix::process::setsid().context("create its session")?;
        } else if self.is_group_leader && !is_group_leader {
            rustix::process::setpgid(None, None).context("create its process group")?;
        }
        Ok(())
    }
}

fn capture_options() -> io::Result<Vec<(i32, u64)>> {
    // SAFETY: these options return their value, and access no memory.
    let read_option = |option| check_result(unsafe { libc::prctl(option, 0u64, 0u64, 0u64, 0u64) });
    Ok(vec![
        (libc::PR_SET_DUMPABLE, (read_option(libc::PR_GET_DUMPABLE)? == 1).into()),
        (libc::PR_SET_THP_DISABLE, (read_option(libc::PR_GET_THP_DISABLE)? != 0).into()),
        (libc::PR_SET_CHILD_SUBREAPER, rustix::process::child_subreaper()?.is_some().into()),
    ])
}
