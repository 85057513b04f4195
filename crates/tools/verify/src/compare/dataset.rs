//! Splits a NetCDF or HDF5 file into a header and variables. Equal data can have different bytes:
//! the layout of an HDF5 file depends on when it was flushed, and it holds time stamps.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use hdf5_reader::error::Error as Hdf5Error;
use hdf5_reader::group::Group;
use hdf5_reader::{Attribute, Datatype, ExternalLinkResolver, Hdf5File, OpenOptions};
use netcdf_reader::{NcAttribute, NcFile, NcType};

use super::part::Part;

/// The part with one line for each dimension, variable and attribute. No variable has this name.
pub const HEADER_NAME: &str = "";
const HDF5_SIGNATURE: &[u8] = b"\x89HDF\r\n\x1a\n";
/// Hard links can make a cycle of groups.
const MAX_GROUP_DEPTH: usize = 64;
/// These attributes of dimension scales hold file offsets.
const OFFSET_ATTRIBUTES: [&str; 2] = ["DIMENSION_LIST", "REFERENCE_LIST"];

#[derive(Default)]
struct Decoder {
    header: Vec<String>,
    parts: BTreeMap<String, Part>,
}

/// The reader omits an external link, and shows only a part of its target. Such a file is compared as bytes.
struct RejectLinks;

impl ExternalLinkResolver for RejectLinks {
    fn resolve_external_link(&self, file_name: &str) -> Result<Option<Hdf5File>, Hdf5Error> {
        Err(Hdf5Error::Other(format!("it has an external link to {file_name:?}")))
    }
}

/// Returns the parts by name, or `None` if `content` has another format.
pub fn decode_dataset(content: &[u8]) -> Result<Option<BTreeMap<String, Part>>> {
    let mut decoder = Decoder::default();
    match content {
        [b'C', b'D', b'F', 1 | 2 | 5, ..] => {
            decoder.add_classic_file(&NcFile::from_bytes(content)?)?
        }
        _ if content.starts_with(HDF5_SIGNATURE) => {
            let options = OpenOptions::default().with_external_link_resolver(Arc::new(RejectLinks));
            let file = Hdf5File::from_bytes_with_options(content, options)?;
            decoder.add_hdf5_group("", &file.root_group()?)?
        }
        _ => return Ok(None),
    }
    decoder.header.sort();
    decoder.parts.insert(HEADER_NAME.to_owned(), Part::Text(decoder.header.join("\n") + "\n"));
    Ok(Some(decoder.parts))
}

/// Returns one line for each row of `row_length` characters, without its padding of zero bytes.
fn format_characters(bytes: &[u8], row_length: usize) -> Part {
    let rows = bytes.chunks(row_length.max(1));
    let format_row = |row: &[u8]| {
        let length = row.iter().rposition(|&byte| byte != 0).map_or(0, |index| index + 1);
        format!("{}\n", row[..length].escape_ascii())
    };
    Part::Text(rows.map(format_row).collect())
}

fn format_strings(strings: &[String]) -> Part {
    Part::Text(strings.iter().map(|text| format!("{text:?}\n")).collect())
}

fn has_file_offsets(datatype: &Datatype) -> bool {
    match datatype {
        Datatype::VarLen { .. } | Datatype::Reference { .. } => true,
        Datatype::Array { base, .. } => has_file_offsets(base),
        Datatype::Compound { fields, .. } => {
            fields.iter().any(|field| has_file_offsets(&field.datatype))
        }
        _ => false,
    }
}

impl Decoder {
    fn add_classic_attributes(&mut self, owner: &str, attributes: &[NcAttribute]) {
        let lines = attributes
            .iter()
            .map(|NcAttribute { name, value }| format!("{owner}:{name} = {value:?}"));
        self.header.extend(lines);
    }

    fn add_classic_file(&mut self, file: &NcFile) -> Result<()> {
        self.add_classic_attributes("", file.global_attributes()?);
        let dimensions = file.dimensions()?.iter();
        self.header
            .extend(dimensions.map(|dimension| format!("{} = {}", dimension.name, dimension.size)));
        for variable in file.variables()? {
            let name = &variable.name;
            let dimensions: Vec<_> =
                variable.dimensions.iter().map(|dimension| &dimension.name).collect();
            self.header.push(format!("{name} {dimensions:?} {:?}", variable.dtype));
            self.add_classic_attributes(name, &variable.attributes);
            let shape: Vec<_> =
                variable.dimensions.iter().map(|dimension| dimension.size).collect();
            macro_rules! read_bytes {
                ($element:ty) => {
                    Vec::from_iter(
                        file.read_variable::<$element>(name)?
                            .iter()
                            .flat_map(|value| value.to_le_bytes()),
                    )
                };
            }
            let bytes = match variable.dtype {
                NcType::Byte => read_bytes!(i8),
                NcType::Char => {
                    let strings = file.read_variable_as_strings(name)?;
                    ensure!(
                        !strings.concat().contains(char::REPLACEMENT_CHARACTER),
                        "variable {name} is not UTF-8"
                    );
                    self.parts.insert(name.clone(), format_strings(&strings));
                    continue;
                }
                NcType::UByte => read_bytes!(u8),
                NcType::Short => read_bytes!(i16),
                NcType::UShort => read_bytes!(u16),
                NcType::Int => read_bytes!(i32),
                NcType::UInt => read_bytes!(u32),
                NcType::Int64 => read_bytes!(i64),
                NcType::UInt64 => read_bytes!(u64),
                NcType::Float => read_bytes!(f32),
                NcType::Double => read_bytes!(f64),
                ref other => bail!("variable {name} has the type {other:?}"),
            };
            self.parts.insert(name.clone(), Part::Array { shape, bytes });
        }
        Ok(())
    }

    fn add_hdf5_attributes(&mut self, owner: &str, attributes: Vec<Attribute>) -> Result<()> {
        for Attribute { name, datatype, shape, raw_data, decoded_strings } in attributes {
            let mut line = format!("{owner}:{name} = ");
            match (decoded_strings, &datatype) {
                _ if OFFSET_ATTRIBUTES.contains(&name.as_str()) => continue,
                (Some(strings), _) => write!(line, "{strings:?}")?,
                (None, Datatype::String { .. }) => write!(line, "\"{}\"", raw_data.escape_ascii())?,
                (None, datatype) => {
                    ensure!(
                        !has_file_offsets(datatype),
                        "attribute {owner}:{name} holds references"
                    );
                    write!(line, "{raw_data:?} {shape:?} {datatype:?}")?
                }
            }
            self.header.push(line);
        }
        Ok(())
    }

    /// `prefix` is empty or ends with a slash.
    fn add_hdf5_group(&mut self, prefix: &str, group: &Group) -> Result<()> {
        ensure!(
            prefix.matches('/').count() < MAX_GROUP_DEPTH,
            "groups nest more than {MAX_GROUP_DEPTH} deep"
        );
        self.header.push(format!("group /{prefix}"));
        self.add_hdf5_attributes(prefix, group.attributes()?)?;
        let (groups, datasets) = group.members()?;
        for dataset in datasets {
            let (name, shape) = (format!("{prefix}{}", dataset.name()), dataset.shape().to_vec());
            self.header.push(format!("{name} {shape:?} {:?}", dataset.dtype()));
            self.add_hdf5_attributes(&name, dataset.attributes())?;
            let part = match dataset.dtype() {
                _ if shape.contains(&0) => Part::Array { shape, bytes: Vec::new() },
                Datatype::String { .. } if dataset.raw_element_size()? == 1 => format_characters(
                    &dataset.read_raw_bytes()?,
                    shape.last().map_or(1, |&size| size as usize),
                ),
                datatype
                    if matches!(datatype, Datatype::String { .. })
                        || has_file_offsets(datatype) =>
                {
                    format_strings(&dataset.read_strings()?)
                }
                _ => Part::Array { shape, bytes: dataset.read_raw_bytes()? },
            };
            self.parts.insert(name, part);
        }
        groups
            .iter()
            .try_for_each(|group| self.add_hdf5_group(&format!("{prefix}{}/", group.name()), group))
    }
}
