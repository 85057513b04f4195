//! Boots Debian's kernel under QEMU's software emulation, without a network device. The guest's
//! root is that of the development machine, read-only, with empty `/tmp`, `/run` and `/mnt`.

use std::fs::{self, File};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;
use std::{env, thread};

use anyhow::{Context, Result, ensure};
use respare_driver::{PosixSession, get_binary, poll_until};

/// Set in the guest.
const GUEST_VARIABLE: &str = "RESPARE_SITE_GUEST";
/// Holds copies of the test and of [`VirtualMachine::files`], which every user may run.
const BINARY_DIRECTORY: &str = "/run/binaries";
const TEST_NAME: &str = "test";
const BOOT_MODULES: [&str; 3] = ["virtio_pci", "9pnet_virtio", "9p"];
const INIT_SCRIPT: &str = include_str!("init.sh");
/// `init.sh` prints this if the test has passed.
const SUCCESS_LINE: &str = "guest test exit status: 0";

pub struct VirtualMachine {
    pub cpu_count: u32,
    pub memory_mebibytes: u32,
    /// The nodes get equal shares of the CPUs and of the memory.
    pub numa_node_count: u32,
    pub kernel_arguments: Vec<String>,
    /// Files for [`get_guest_binary`], beside `respare` and `respare-ocean`.
    pub files: Vec<PathBuf>,
    pub timeout: Duration,
}

impl Default for VirtualMachine {
    fn default() -> Self {
        Self {
            cpu_count: thread::available_parallelism().map_or(1, |count| count.get().min(4) as u32),
            memory_mebibytes: 2048,
            numa_node_count: 1,
            kernel_arguments: Vec::new(),
            files: Vec::new(),
            timeout: Duration::from_secs(1200),
        }
    }
}

/// Returns the guest's path of `respare`, `respare-ocean` or one of [`VirtualMachine::files`].
pub fn get_guest_binary(name: &str) -> PathBuf {
    Path::new(BINARY_DIRECTORY).join(name)
}

/// Runs `script` with `sh -e`, and returns its stdout.
pub fn run_script(script: &str) -> Result<String> {
    run_command(Command::new("sh").args(["-ec", script]))
}

pub(crate) fn run_command(command: &mut Command) -> Result<String> {
    if VirtualMachine::is_guest() {
        let uptime = fs::read_to_string("/proc/uptime")?;
        println!("[{}] {command:?}", uptime.split(' ').next().unwrap_or_default());
    }
    let output = command.output().with_context(|| format!("cannot start {command:?}"))?;
    let stderr = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{command:?} ended with {}: {stderr}", output.status);
    Ok(String::from_utf8(output.stdout)?)
}

impl VirtualMachine {
    /// Returns whether this process runs in a guest.
    pub fn is_guest() -> bool {
        env::var_os(GUEST_VARIABLE).is_some()
    }

    /// Boots a guest that runs the calling test again, and there calls `test`. Call it from the
    /// thread of a `#[test]` function, whose name it takes.
    pub fn run_test(&self, test: impl FnOnce() -> Result<()>) -> Result<()> {
        if Self::is_guest() {
            return test();
        }
        let test_name = thread::current().name().context("the thread has no name")?.to_owned();
        let directory = tempfile::tempdir()?;
        let version = find_kernel_version()?;
        let initramfs = self.create_initramfs(directory.path(), &version, &test_name)?;
        let console_path = directory.path().join("console");
        let console = File::create(&console_path)?;
        let mut command = Command::new("qemu-system-x86_64");
        command
            .args(["-nodefaults", "-display", "none", "-serial", "stdio", "-no-reboot"])
            .args(["-accel", "tcg,thread=multi", "-cpu", "max"])
            .args(["-m", &self.memory_mebibytes.to_string()])
            .args(self.list_topology_arguments())
            .args(["-kernel", &format!("/boot/vmlinuz-{version}"), "-initrd"])
            .arg(initramfs)
            .arg("-append")
            .arg(format!(
                "console=ttyS0 quiet panic=-1 mitigations=off no_timer_check cryptomgr.notests {}",
                self.kernel_arguments.join(" ")
            ))
            .arg("-virtfs")
            .arg("local,path=/,mount_tag=root,security_model=none,readonly=on,multidevs=remap");
        command.stdin(Stdio::null()).stdout(console.try_clone()?).stderr(console);
        let emulator = PosixSession::start(&mut command)?;
        let status = poll_until(self.timeout, || {
            thread::sleep(Duration::from_millis(50));
            emulator.get_exit_status()
        })?;
        let console = String::from_utf8_lossy(&fs::read(console_path)?).into_owned();
        println!("{console}");
        ensure!(status.is_some(), "the guest still runs after {:?}", self.timeout);
        ensure!(
            console.contains(SUCCESS_LINE) && console.contains(" 1 passed;"),
            "{test_name} failed in the guest"
        );
        Ok(())
    }

    fn list_topology_arguments(&self) -> Vec<String> {
        let Self { cpu_count, numa_node_count: node_count, .. } = *self;
        let mut words = format!("-smp {cpu_count},sockets={node_count}");
        for node in (0..node_count).filter(|_| node_count > 1) {
            let mebibytes = self.memory_mebibytes / node_count;
            words += &format!(
                " -object memory-backend-ram,id=ram{node},size={mebibytes}M \
                 -numa node,nodeid={node},memdev=ram{node} -numa cpu,node-id={node},socket-id={node}"
            );
        }
        words.split(' ').map(Into::into).collect()
    }

    fn create_initramfs(&self, parent: &Path, version: &str, test_name: &str) -> Result<PathBuf> {
        let root = parent.join("initramfs");
        for name in ["bin", "binaries", "modules", "root"] {
            fs::create_dir_all(root.join(name))?;
        }
        fs::copy("/bin/busybox", root.join("bin/busybox")).context("install busybox-static")?;
        fs::write(root.join("init"), INIT_SCRIPT)?;
        fs::set_permissions(root.join("init"), fs::Permissions::from_mode(0o755))?;
        fs::write(root.join("test-name"), test_name)?;

        let mut command = Command::new("/sbin/modprobe");
        command.args(["--show-depends", "--set-version", version, "--all"]).args(BOOT_MODULES);
        let lines = run_command(&mut command)?;
        let mut modules = Vec::new();
        for path in lines.lines().filter_map(|line| line.strip_prefix("insmod ")).map(str::trim) {
            if !modules.contains(&path) {
                fs::copy(path, root.join(format!("modules/{:02}.ko", modules.len())))?;
                modules.push(path);
            }
        }

        let files = ["respare", "respare-ocean"].map(get_binary).into_iter();
        let files = files.chain(self.files.iter().cloned());
        let files = files.map(|path| (path.file_name().unwrap_or_default().to_owned(), path));
        for (name, path) in files.chain([(TEST_NAME.into(), env::current_exe()?)]) {
            // Debug information is most of a binary, and the emulated kernel unpacks slowly.
            let copy = root.join("binaries").join(name);
            run_command(Command::new("strip").arg("--strip-debug").arg(path).arg("-o").arg(copy))?;
        }
        let script = "find . | busybox cpio -o -H newc > ../initramfs.cpio";
        run_command(Command::new("sh").args(["-ec", script]).current_dir(root))?;
        Ok(parent.join("initramfs.cpio"))
    }
}

/// Returns the version of the kernel that the package `linux-image-amd64` has installed.
fn find_kernel_version() -> Result<String> {
    let dependency = run_script("dpkg-query --show --showformat '${Depends}' linux-image-amd64")?;
    let version = dependency.split(' ').find_map(|word| word.strip_prefix("linux-image-"));
    Ok(version.context("install linux-image-amd64")?.to_owned())
}
