//! A PNG picture of the top layer: its speed on the left and its temperature on the right.

use std::io::Write;

use bytemuck::{Pod, Zeroable};

use crate::Subdomain;
use crate::physics::{EAST_VELOCITY, NORTH_VELOCITY, TEMPERATURE};

/// The width and height of each panel in pixels.
const PANEL_SIZE: usize = 384;
const LAND_COLOR: [u8; 3] = [176, 168, 150];

/// The values of the ocean cell under one pixel.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Sample {
    x: u16,
    y: u16,
    speed: f32,
    temperature: f32,
}

/// Returns the samples of the pixels that lie on the ocean cells of `subdomain`.
pub fn sample_surface(subdomain: &Subdomain, fields: &[f64]) -> Vec<Sample> {
    let to_cell = |pixel: usize, cell_count: i64| {
        (2 * pixel as i64 + 1) * cell_count / (2 * PANEL_SIZE as i64)
    };
    let mut samples = Vec::new();
    for y in 0..PANEL_SIZE {
        let row = to_cell(PANEL_SIZE - 1 - y, subdomain.grid.row_count);
        for x in 0..PANEL_SIZE {
            let column = to_cell(x, subdomain.grid.column_count);
            if let Some(span) = subdomain.tile.find_span(column, row) {
                let [u, v, temperature] = [EAST_VELOCITY, NORTH_VELOCITY, TEMPERATURE]
                    .map(|field| fields[span.get_index(field, column)] as f32);
                let speed = (u * u + v * v).sqrt();
                samples.push(Sample { x: x as u16, y: y as u16, speed, temperature });
            }
        }
    }
    samples
}

/// Encodes the samples of all subdomains. Each color scale spans the range of its samples.
pub fn write_picture(samples: &[Sample], output: impl Write) -> Result<(), png::EncodingError> {
    let mut pixels = vec![LAND_COLOR; 2 * PANEL_SIZE * PANEL_SIZE];
    let mut draw_panel =
        |left: usize, colors: colorous::Gradient, get_value: fn(&Sample) -> f32| {
            let min = samples.iter().map(get_value).fold(f32::INFINITY, f32::min);
            let max = samples.iter().map(get_value).fold(f32::NEG_INFINITY, f32::max);
            for sample in samples {
                let level = (63.0 * (get_value(sample) - min) / (max - min)).round() as usize;
                let index = usize::from(sample.y) * 2 * PANEL_SIZE + left + usize::from(sample.x);
                pixels[index] = colors.eval_rational(level, 64).as_array();
            }
        };
    draw_panel(0, colorous::INFERNO, |sample| sample.speed.sqrt());
    draw_panel(PANEL_SIZE, colorous::TURBO, |sample| sample.temperature);
    let mut encoder = png::Encoder::new(output, 2 * PANEL_SIZE as u32, PANEL_SIZE as u32);
    encoder.set_color(png::ColorType::Rgb);
    let mut writer = encoder.write_header()?;
    writer.write_image_data(pixels.as_flattened())?;
    writer.finish()
}
