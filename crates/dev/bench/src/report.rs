//! The result of a scenario, as a table and as JSON.

use std::fmt;

use comfy_table::{CellAlignment, Table, presets};
use serde::{Deserialize, Serialize};

use crate::recovery::Recovery;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Unit {
    Seconds,
    Bytes,
    /// Printed in percent.
    Fraction,
    /// A multiple of the mean shard size S.
    Shards,
    Count,
    /// A quotient of two figures.
    Ratio,
}

impl Unit {
    pub fn format_value(self, value: f64) -> String {
        match self {
            Self::Seconds if value.abs() >= 1.0 || value == 0.0 => format!("{value:.2} s"),
            Self::Seconds if value.abs() >= 1e-3 => format!("{:.1} ms", value * 1e3),
            Self::Seconds if value.abs() >= 1e-7 => format!("{:.2} us", value * 1e6),
            Self::Seconds => format!("{:.1} ns", value * 1e9),
            Self::Bytes => format!("{:.1} MiB", value / f64::from(1 << 20)),
            Self::Fraction => format!("{:.2} %", value * 100.0),
            Self::Shards => format!("{value:.3} S"),
            Self::Ratio => format!("{value:.3}"),
            Self::Count => format!("{value}"),
        }
    }
}

/// Returns the nearest-rank percentile, or `None` without samples.
pub fn compute_percentile(samples: impl IntoIterator<Item = f64>, percent: usize) -> Option<f64> {
    let mut samples: Vec<_> = samples.into_iter().collect();
    samples.sort_by(f64::total_cmp);
    samples.get((samples.len() * percent).div_ceil(100).saturating_sub(1)).copied()
}

/// The distribution of one measured quantity.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Figure {
    pub name: String,
    pub unit: Unit,
    pub sample_count: usize,
    pub min: f64,
    pub median: f64,
    pub p99: f64,
    pub max: f64,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Report {
    /// The command line that produced this report.
    pub command: Vec<String>,
    pub rank_count: u32,
    /// The layout, the program and the checkpoint mode, in words.
    pub description: String,
    /// The runs whose results were verified. One wrong result ends the benchmark with an error.
    pub verified_run_count: u32,
    pub figures: Vec<Figure>,
    pub recoveries: Vec<Recovery>,
}

impl Report {
    pub fn new(rank_count: u32) -> Self {
        Self { command: std::env::args().collect(), rank_count, ..Self::default() }
    }

    /// Adds a figure, unless `samples` has no finite value.
    pub fn add_figure(&mut self, name: &str, unit: Unit, samples: impl IntoIterator<Item = f64>) {
        let samples: Vec<_> = samples.into_iter().filter(|value| value.is_finite()).collect();
        let percentiles =
            [0, 50, 99, 100].map(|percent| compute_percentile(samples.clone(), percent));
        let [Some(min), Some(median), Some(p99), Some(max)] = percentiles else { return };
        let sample_count = samples.len();
        self.figures.push(Figure {
            name: name.to_owned(),
            unit,
            sample_count,
            min,
            median,
            p99,
            max,
        });
    }

    pub fn find_figure(&self, name: &str) -> Option<&Figure> {
        self.figures.iter().find(|figure| figure.name == name)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut table = Table::new();
        table.load_preset(presets::NOTHING);
        table.set_header(["figure", "median", "min", "p99", "max", "samples"]);
        for figure in &self.figures {
            let values = [figure.median, figure.min, figure.p99, figure.max];
            let values = values.map(|value| figure.unit.format_value(value));
            let cells = [figure.name.clone()].into_iter().chain(values);
            table.add_row(cells.chain([figure.sample_count.to_string()]));
        }
        table
            .column_iter_mut()
            .skip(1)
            .for_each(|column| column.set_cell_alignment(CellAlignment::Right));
        let Self { description, verified_run_count, .. } = self;
        write!(
            formatter,
            "{description}\n{}\nverified runs: {verified_run_count}",
            table.trim_fmt()
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn computes_nearest_rank_percentiles_of_the_finite_samples() {
        let mut report = Report::default();
        report.add_figure("empty", Unit::Count, [f64::NAN]);
        report.add_figure("full", Unit::Count, (1..=200).rev().map(f64::from));
        let [Figure { min, median, p99, max, .. }] = report.figures[..] else { panic!() };
        assert_eq!([min, median, p99, max], [1.0, 100.0, 198.0, 200.0]);
    }
}
