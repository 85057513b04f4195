//! The workloads of journal/output-staging.md and journal/stdout-attribution.md.
//!
//! `respare run --ranks 1 -- output_benchmark WORKLOAD COUNT` prints the mean time of a step to
//! stderr. The stall is in the event log.

use std::error::Error;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use respare::raw::{OutputMode, Session};

/// Takes the output name, the step and 1 MiB of data.
type StepFunction = fn(&mut Session, &str, u64, &[u8]) -> Result<(), Box<dyn Error>>;

const WORKLOADS: &str =
    "quiet, print, flood, stat, append, create (COUNT steps); update (COUNT MiB)";

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [workload, count] = &arguments[..] else {
        return Err(
            format!("usage: output_benchmark WORKLOAD COUNT; workloads: {WORKLOADS}").into()
        );
    };
    let mut step_count: u64 = count.parse()?;
    let mut session = Session::initialize()?;
    let rank = session.get_rank();
    let (name, mebibyte) = (format!("file-{rank}"), vec![b'x'; 1 << 20]);
    if workload == "update" {
        let mut file = File::create(session.get_output_path(&name, OutputMode::Create, false)?)?;
        (0..step_count).try_for_each(|_| file.write_all(&mebibyte))?;
        step_count = 300;
    }
    session.checkpoint(0)?;
    let run_step: StepFunction = match &**workload {
        "quiet" => |_, _, _, _| Ok(()),
        "print" => |_, _, step, _| Ok(writeln!(io::stdout(), "{step}")?),
        "flood" => |_, _, _, bytes| Ok(io::stdout().write_all(bytes)?),
        "stat" => |_, _, _, _| Ok(fs::metadata(".").map(drop)?),
        "append" => |session, name, _, bytes| {
            Ok(fs::write(session.get_output_path(name, OutputMode::Append, false)?, &bytes[..100])?)
        },
        "create" => |_, name, step, bytes| Ok(fs::write(format!("{name}-{step}"), &bytes[..100])?),
        "update" => |session, name, step, _| {
            let path = session.get_output_path(name, OutputMode::Update, false)?;
            File::options().write(true).open(path)?.write_all_at(b"changed", 8 * step)?;
            std::thread::sleep(Duration::from_millis(10));
            Ok(())
        },
        _ => {
            return Err(format!("unknown workload {workload:?}; workloads: {WORKLOADS}").into());
        }
    };
    let start_time = Instant::now();
    for step in 1..=step_count {
        session.checkpoint(step)?;
        run_step(&mut session, &name, step, &mebibyte)?;
    }
    let step_nanoseconds = start_time.elapsed().as_nanos() as f64 / step_count as f64;
    eprintln!("{workload} {count}: {step_nanoseconds:.1} ns per step");
    Ok(session.finalize()?)
}
