//! SVG plots of reports.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use plotters::coord::Shift;
use plotters::prelude::*;

use crate::options::PlotKind;
use crate::recovery::{Recovery, Rollback};
use crate::report::{Report, Unit};

const FONT: (&str, u32) = ("sans-serif", 16);
/// From the Okabe-Ito palette, which readers with color blindness can distinguish.
const COLORS: [RGBColor; 5] = [
    RGBColor(0, 114, 178),
    RGBColor(230, 159, 0),
    RGBColor(0, 158, 115),
    RGBColor(204, 121, 167),
    RGBColor(130, 130, 130),
];
const SCALING_FIGURES: [&str; 5] =
    ["stall", "save time", "1 kill: rebuild", "1 kill: recovery time", "2 kills: recovery time"];
const TIMELINE_PANEL_HEIGHT: u32 = 230;

type Canvas<'a> = DrawingArea<SVGBackend<'a>, Shift>;

pub fn draw_plot(kind: PlotKind, report_paths: &[PathBuf], output: &Path) -> Result<()> {
    let reports = report_paths.iter().map(|path| {
        read_report(path).with_context(|| format!("{} is not a --json report", path.display()))
    });
    let mut reports = reports.collect::<Result<Vec<_>>>()?;
    reports.sort_by_key(|report| report.rank_count);
    let mut svg = String::new();
    match kind {
        PlotKind::Scaling => draw_scaling(&create_canvas(&mut svg, 480)?, &reports)?,
        PlotKind::Timeline => {
            let timelines: Vec<_> = reports.iter().flat_map(list_median_recoveries).collect();
            ensure!(
                !timelines.is_empty(),
                "the reports hold no recovery; use `overview` or `recovery`"
            );
            let canvas = create_canvas(&mut svg, TIMELINE_PANEL_HEIGHT * timelines.len() as u32)?;
            for (panel, (title, rollback)) in
                canvas.split_evenly((timelines.len(), 1)).iter().zip(timelines)
            {
                draw_timeline(panel, &title, rollback)?;
            }
        }
    }
    std::fs::write(output, svg).with_context(|| format!("cannot write {}", output.display()))
}

fn read_report(path: &Path) -> Result<Report> {
    Ok(serde_json::from_slice(&std::fs::read(path)?)?)
}

fn create_canvas(svg: &mut String, height: u32) -> Result<Canvas<'_>> {
    let canvas = SVGBackend::with_string(svg, (860, height)).into_drawing_area();
    canvas.fill(&WHITE)?;
    Ok(canvas)
}

fn draw_scaling(canvas: &Canvas<'_>, reports: &[Report]) -> Result<()> {
    let series = SCALING_FIGURES.map(|name| {
        let get_point = |report: &Report| {
            Some((f64::from(report.rank_count), report.find_figure(name)?.median))
        };
        reports
            .iter()
            .filter_map(get_point)
            .filter(|(_, seconds)| *seconds > 0.0)
            .collect::<Vec<_>>()
    });
    let get_range = |get_coordinate: fn(&(f64, f64)) -> f64, margin: f64| {
        let values = || series.iter().flatten().map(get_coordinate);
        Some(values().reduce(f64::min)? / 1.3..values().reduce(f64::max)? * margin)
    };
    let (ranks, seconds) = get_range(|point| point.0, 1.3)
        .zip(get_range(|point| point.1, 4.0))
        .context("the reports hold no checkpoint or recovery time; use `overview`")?;
    let rank_ticks = reports.iter().map(|report| f64::from(report.rank_count)).collect();
    let mut chart = ChartBuilder::on(canvas)
        .caption("Median time by rank count", FONT)
        .margin(15)
        .x_label_area_size(45)
        .y_label_area_size(80)
        .build_cartesian_2d(ranks.log_scale().with_key_points(rank_ticks), seconds.log_scale())?;
    chart
        .configure_mesh()
        .label_style(FONT)
        .x_desc("ranks")
        .x_label_formatter(&|ranks| format!("{ranks:.0}"))
        .y_label_formatter(&|seconds| Unit::Seconds.format_value(*seconds))
        .draw()?;
    for ((name, points), color) in SCALING_FIGURES.into_iter().zip(series).zip(COLORS) {
        if !points.is_empty() {
            let style = color.filled().stroke_width(2);
            chart
                .draw_series(LineSeries::new(points, style).point_size(3))?
                .label(name)
                .legend(move |(x, y)| PathElement::new([(x, y), (x + 20, y)], style));
        }
    }
    let mut legend = chart.configure_series_labels();
    legend
        .position(SeriesLabelPosition::UpperLeft)
        .label_font(FONT)
        .background_style(WHITE)
        .draw()?;
    Ok(())
}

/// Returns, for each kind of failure, a title and the rollback with the median recovery time.
fn list_median_recoveries(report: &Report) -> impl Iterator<Item = (String, Rollback)> {
    let groups = report.recoveries.chunk_by(|left, right| left.kind == right.kind);
    groups.filter_map(|group: &[Recovery]| {
        let mut rollbacks: Vec<_> = group.iter().filter_map(|recovery| recovery.rollback).collect();
        rollbacks.sort_by(|left, right| left.completed.total_cmp(&right.completed));
        let median = *rollbacks.get(rollbacks.len().saturating_sub(1) / 2)?;
        let (label, time) =
            (group[0].kind.get_label(), Unit::Seconds.format_value(median.completed));
        Some((format!("{} ranks, {label}: recovery in {time}", report.rank_count), median))
    })
}

fn draw_timeline(canvas: &Canvas<'_>, title: &str, rollback: Rollback) -> Result<()> {
    let Rollback { started, ranks_started, rebuild_completed, completed, rebuild_seconds, .. } =
        rollback;
    let phases = [
        ("initialization and restore", ranks_started.max(rebuild_completed), completed),
        ("rebuild", (rebuild_completed - rebuild_seconds).max(0.0), rebuild_completed),
        ("process start", started, ranks_started),
        ("detection", 0.0, started),
    ];
    let mut chart = ChartBuilder::on(canvas)
        .caption(title, FONT)
        .margin(15)
        .x_label_area_size(40)
        .y_label_area_size(180)
        .build_cartesian_2d(0.0..completed * 1.05e3, (0..phases.len() - 1).into_segmented())?;
    let format_phase = |segment: &SegmentValue<usize>| match segment {
        SegmentValue::CenterOf(index) => phases[*index].0.to_owned(),
        _ => String::new(),
    };
    chart
        .configure_mesh()
        .disable_y_mesh()
        .light_line_style(TRANSPARENT)
        .label_style(FONT)
        .x_desc("milliseconds since the failure")
        .x_label_formatter(&|milliseconds| format!("{milliseconds:.0}"))
        .y_label_formatter(&format_phase)
        .draw()?;
    chart.draw_series(phases.iter().zip(COLORS).enumerate().map(
        |(index, ((_, start, end), color))| {
            let corners = [
                (start * 1e3, SegmentValue::Exact(index)),
                (end * 1e3, SegmentValue::Exact(index + 1)),
            ];
            let mut bar = Rectangle::new(corners, color.filled());
            bar.set_margin(5, 5, 0, 0);
            bar
        },
    ))?;
    Ok(())
}
