//! Progress lines and output files. Their volume does not grow with the number of ranks.

use std::fs::File;
use std::io::Write;

use respare::communicator::Rank;
use respare::{OutputMode, Process, ProgramResult};
use respare_ocean::diagnostics::{add_totals, hash_fields, hash_globals, integrate_fields};
use respare_ocean::physics::{FIELDS_PER_LAYER, LAYER_COUNT, SECONDS_PER_DAY};
use respare_ocean::picture;

use crate::model::Model;
use crate::options::{Options, is_selected};

const FIELD_NAMES: &str = "thickness,east_velocity,north_velocity,temperature,salinity";

pub fn write_file(
    process: &mut Process,
    name: &str,
    mode: OutputMode,
    bytes: &[u8],
) -> ProgramResult {
    let path = process.get_output_path(name, mode)?;
    let is_append = matches!(mode, OutputMode::Append);
    File::options()
        .write(true)
        .create(true)
        .append(is_append)
        .truncate(!is_append)
        .open(&path)
        .and_then(|mut file| file.write_all(bytes))
        .map_err(|error| format!("cannot write {}: {error}", path.display()).into())
}

/// Appends `record` to a CSV file. The first record creates the file, with `header`.
fn write_record(
    process: &mut Process,
    name: &str,
    is_first: bool,
    header: &str,
    record: &str,
) -> ProgramResult {
    let (mode, text) = match is_first {
        true => (OutputMode::Create, format!("{header}\n{record}\n")),
        false => (OutputMode::Append, format!("{record}\n")),
    };
    write_file(process, name, mode, text.as_bytes())
}

/// Writes the output that is due after `step_count` steps, if any. Every rank calls it.
pub fn write_periodic_output(
    options: &Options,
    process: &mut Process,
    model: &Model,
    step_count: u64,
) -> ProgramResult {
    if step_count.checked_rem(options.output_interval) != Some(0) {
        return Ok(());
    }
    let is_first = step_count == options.output_interval;
    let day = model.globals.time_seconds / SECONDS_PER_DAY;
    let totals = integrate_fields(&model.subdomain, model.get_fields());
    let [volume, energy, heat, salt] =
        process.get_communicator().all_reduce_value(totals, add_totals)?;
    let rank = process.get_rank();
    if rank == 0 {
        let (energy, temperature, salinity) = (energy / volume, heat / volume, salt / volume);
        let max_speed = model.globals.max_speed;
        writeln!(
            std::io::stdout(),
            "step {step_count:>6}  day {day:9.4}  max speed {max_speed:.6} m/s  \
             kinetic energy {energy:.9e} J/kg"
        )?;
        let header = "step,day,max_speed,kinetic_energy,temperature,salinity";
        let record = format!("{step_count},{day},{max_speed},{energy},{temperature},{salinity}");
        if !options.no_files {
            write_record(process, "diagnostics.csv", is_first, header, &record)?;
        }
    }
    if !options.no_files
        && is_selected(rank, process.get_rank_count(), options.mooring_count)
        && let Some(layers) = sample_mooring(model)
    {
        let (header, record) =
            (format!("step,day,{FIELD_NAMES}"), format!("{step_count},{day},{}", layers[0]));
        write_record(process, &format!("mooring-{rank}.csv"), is_first, &header, &record)?;
        let mut profile = format!("step,layer,{FIELD_NAMES}\n");
        profile.extend(
            (0..).zip(layers).map(|(layer, values)| format!("{step_count},{layer},{values}\n")),
        );
        write_file(
            process,
            &format!("profile-{rank}.csv"),
            OutputMode::Create,
            profile.as_bytes(),
        )?;
    }
    Ok(())
}

/// Returns the comma-separated fields of each layer in the middle of the tile, unless it is empty.
fn sample_mooring(model: &Model) -> Option<[String; LAYER_COUNT]> {
    let spans = &model.subdomain.tile.spans;
    let span = spans.get(spans.len() / 2)?;
    let column = (span.columns.start + span.columns.end) / 2;
    Some(std::array::from_fn(|layer| {
        let values: [_; FIELDS_PER_LAYER] = std::array::from_fn(|kind| {
            model.get_fields()[span.get_index(layer * FIELDS_PER_LAYER + kind, column)].to_string()
        });
        values.join(",")
    }))
}

/// Collects the surface fields at rank 0, which writes them to the PNG file `name`.
pub fn write_picture(process: &mut Process, model: &Model, name: &str) -> ProgramResult {
    let samples = picture::sample_surface(&model.subdomain, model.get_fields());
    if let Some(samples) = process.get_communicator().gather(Rank(0), &samples)? {
        let mut bytes = Vec::new();
        picture::write_picture(&samples, &mut bytes)?;
        write_file(process, name, OutputMode::Create, &bytes)?;
    }
    Ok(())
}

pub fn print_digest(process: &mut Process, model: &Model) -> ProgramResult {
    let hash = hash_fields(&model.subdomain, model.get_fields());
    let sum = process.get_communicator().all_reduce_value(hash, u64::wrapping_add)?;
    if process.get_rank() == 0 {
        let digest = sum.wrapping_add(hash_globals(&model.globals));
        writeln!(std::io::stdout(), "digest {digest:016x}")?;
    }
    Ok(())
}
