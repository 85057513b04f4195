//! Renders a timeline as HTML with inline SVG. `maud` escapes every text of the log.

use std::time::{Duration, UNIX_EPOCH};

use maud::{DOCTYPE, Markup, PreEscaped, html};

use super::timeline::{Activity, Timeline};
use crate::table::format_seconds;

const CHART_WIDTH: f64 = 1000.0;
const LABEL_WIDTH: f64 = 110.0;
const PLOT_WIDTH: f64 = CHART_WIDTH - LABEL_WIDTH - 30.0;
const LANE_HEIGHT: f64 = 26.0;
const LANE_PITCH: f64 = 34.0;
const LANE_NAMES: [&str; 4] = ["Activity", "Saved epochs", "Failures", "Degraded"];
const MAX_TICK_COUNT: f64 = 8.0;

fn describe_activity(activity: Activity) -> (&'static str, &'static str) {
    match activity {
        Activity::Startup => ("startup", "Start-up"),
        Activity::Computing => ("computing", "Computing"),
        Activity::LostWork => ("lost", "Lost work and detection"),
        Activity::Recovery => ("recovery", "Recovery"),
        Activity::Finishing => ("finishing", "Publishing and exit"),
    }
}

/// Returns the file names of the programs in `command`.
fn format_programs(command: &[String]) -> String {
    let words = Vec::from_iter(command.iter().map(Into::into));
    let programs = respare_process_manager::list_programs(&words).unwrap_or(vec!["Job".into()]);
    let names = programs.iter().map(|path| std::path::Path::new(path).file_name().unwrap_or(path));
    Vec::from_iter(names.map(|name| name.to_string_lossy())).join(" + ")
}

fn format_status(timeline: &Timeline) -> String {
    timeline.outcome.as_ref().map_or("not finished".to_owned(), |(status, _)| status.to_string())
}

fn format_title(timeline: &Timeline) -> String {
    format!("{} {}", format_programs(&timeline.command), format_status(timeline))
}

fn format_start(timeline: &Timeline) -> String {
    // The formatter handles the years 1970 to 9999.
    let start = Duration::from_secs_f64(timeline.start_unix_seconds.clamp(0.0, 2.5e11));
    humantime::format_rfc3339_seconds(UNIX_EPOCH + start).to_string()
}

fn format_job_name(timeline: &Timeline) -> Option<String> {
    let name = timeline.job_name.clone()?;
    let slurm_jobs = Vec::from_iter(timeline.slurm_jobs.iter().map(u32::to_string));
    Some(match &slurm_jobs[..] {
        [] => name,
        [id] => format!("{name} (Slurm job {id})"),
        ids => format!("{name} (Slurm jobs {})", ids.join(", ")),
    })
}

fn format_node_hours(node_seconds: f64) -> String {
    format!("{:.2}", node_seconds / 3600.0)
}

/// `timelines` is not empty, and in the order of the jobs' starts.
pub fn render_page(timelines: &[Timeline], skipped_record_count: usize) -> Markup {
    let title = match timelines {
        [timeline] => format_title(timeline),
        _ => format!("Campaign of {} jobs", timelines.len()),
    };
    html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { "respare report: " (title) }
                style { (PreEscaped(include_str!("page.css"))) }
            }
            body {
                h1 { (title) }
                @if skipped_record_count > 0 {
                    p.warning { "Unreadable records of the log, which this page omits: " (skipped_record_count) }
                }
                @if let [timeline] = timelines { (render_job(timeline)) } @else { (render_campaign(timelines)) }
            }
        }
    }
}

fn render_campaign(timelines: &[Timeline]) -> Markup {
    let sum_jobs = |get_value: fn(&Timeline) -> f64| timelines.iter().map(get_value).sum::<f64>();
    let node_seconds = sum_jobs(|job| job.node_seconds);
    let useful_node_seconds = sum_jobs(|job| job.sum_useful_seconds() * job.worker_count as f64);
    let start = timelines[0].start_unix_seconds;
    let (mut end, mut gap_seconds) = (start, 0.0);
    for job in timelines {
        gap_seconds += (job.start_unix_seconds - end).max(0.0);
        end = end.max(job.start_unix_seconds + job.duration);
    }
    let figures = [
        ("Wall time", format_seconds(end - start)),
        ("Between jobs", format_seconds(gap_seconds)),
        ("Node-hours", format_node_hours(node_seconds)),
        ("Useful node-hours", format_node_hours(useful_node_seconds)),
        ("Failures", sum_jobs(|job| job.failures.len() as f64).to_string()),
    ];
    html! {
        (render_figure_list(&figures))
        table {
            tr { @for name in ["Job", "Started", "Status", "Wall time", "Useful computing", "Node-hours", "Failures"] { th { (name) } } }
            @for (index, job) in timelines.iter().enumerate() {
                tr {
                    td { a href={ "#job-" (index) } { (format_job_name(job).unwrap_or("Unnamed".into())) } }
                    td { (format_start(job)) }
                    td { (format_status(job)) }
                    td.number { (format_seconds(job.duration)) }
                    td.number { (format_share(job, job.sum_useful_seconds())) }
                    td.number { (format_node_hours(job.node_seconds)) }
                    td.number { (job.failures.len()) }
                }
            }
        }
        @for (index, job) in timelines.iter().enumerate() {
            h1 id={ "job-" (index) } { (format_title(job)) }
            (render_job(job))
        }
    }
}

fn render_job(timeline: &Timeline) -> Markup {
    html! {
        p {
            @if let Some(name) = format_job_name(timeline) { code { (timeline.command.join(" ")) } br; "Job " (name) ". " }
            "Started " (format_start(timeline)) "."
            @if !timeline.failed_hosts.is_empty() {
                br; "Hosts of lost nodes: " (Vec::from_iter(timeline.failed_hosts.iter().cloned()).join(", "))
            }
        }
        @for (stripe, reason) in &timeline.reduced_stripes {
            p.warning { "At the end, stripe " (stripe) " had reduced protection: " (reason) }
        }
        @if let Some((_, message)) = timeline.outcome.as_ref().filter(|(_, message)| !message.is_empty()) {
            p.error { (message) }
        }
        @if let Some((node, message)) = timeline.stopped_agents.first_key_value().filter(|_| timeline.outcome.is_none()) {
            p.error {
                "Agents that stopped without a decision of the coordinator: " (timeline.stopped_agents.len())
                ". Node " (node) " says: " (message)
            }
        }
        (render_figures(timeline))
        h2 { "Timeline" }
        (render_chart(timeline))
        p.legend {
            @for activity in [Activity::Startup, Activity::Computing, Activity::LostWork, Activity::Recovery, Activity::Finishing] {
                @let (class, name) = describe_activity(activity);
                span class=(class) { (name) }
            }
            span.checkpoint { "Checkpoint" }
            span.failure { "Failure" }
            span.degraded { "Reduced protection" }
        }
        h2 { "Where the time went" }
        (render_breakdown(timeline))
        h2 { "Events" }
        table {
            @for (time, description) in &timeline.incidents {
                @let is_failure = timeline.failures.iter().any(|(start, text)| start == time && text == description);
                tr.failure[is_failure] { td.number { (format_elapsed_time(*time)) } td { (description) } }
            }
        }
    }
}

fn format_share(timeline: &Timeline, seconds: f64) -> String {
    format!("{:.1}%", 100.0 * seconds / timeline.duration.max(f64::MIN_POSITIVE))
}

fn render_figures(timeline: &Timeline) -> Markup {
    let recoveries = timeline.activities.iter().filter(|span| span.value == Activity::Recovery);
    let format_longest = |seconds: Option<f64>| seconds.map_or("-".to_owned(), format_seconds);
    let figures = [
        ("Wall time", format_seconds(timeline.duration)),
        ("Useful computing", format_share(timeline, timeline.sum_useful_seconds())),
        ("Node-hours", format_node_hours(timeline.node_seconds)),
        ("Saved epochs", timeline.epochs.len().to_string()),
        ("Failures", timeline.failures.len().to_string()),
        (
            "Longest stall",
            format_longest(
                timeline.epochs.iter().map(|epoch| epoch.value.stall_seconds).reduce(f64::max),
            ),
        ),
        (
            "Longest recovery",
            format_longest(recoveries.map(|span| span.end - span.start).reduce(f64::max)),
        ),
    ];
    render_figure_list(&figures)
}

fn render_figure_list(figures: &[(&str, String)]) -> Markup {
    html! { dl { @for (name, value) in figures { div { dt { (name) } dd { (value) } } } } }
}

/// Returns round times within `duration`, with their labels.
fn list_ticks(duration: f64) -> Vec<(f64, String)> {
    let units = [(3600.0, "h"), (60.0, "min"), (1.0, "s")];
    let unit = units.into_iter().find(|(seconds, _)| duration >= 4.0 * seconds);
    let (unit_seconds, unit_name) = unit.unwrap_or((0.001, "ms"));
    let length = duration / unit_seconds;
    let magnitude = 10f64.powf((length / MAX_TICK_COUNT).log10().floor().max(0.0));
    let steps = [1.0, 2.0, 5.0].map(|factor| factor * magnitude);
    let step =
        steps.into_iter().find(|step| length / step <= MAX_TICK_COUNT).unwrap_or(10.0 * magnitude);
    let values = (0..=MAX_TICK_COUNT as u32).map(|index| f64::from(index) * step);
    values
        .filter(|&value| value <= length)
        .map(|value| (value * unit_seconds, format!("{value} {unit_name}")))
        .collect()
}

/// Returns `H:MM:SS.mmm`.
fn format_elapsed_time(seconds: f64) -> String {
    let milliseconds = (seconds * 1000.0).round() as u64;
    let (minutes, seconds) = (milliseconds / 60_000, (milliseconds % 60_000) as f64 / 1000.0);
    format!("{}:{:02}:{seconds:06.3}", minutes / 60, minutes % 60)
}

fn render_chart(timeline: &Timeline) -> Markup {
    let get_x =
        |time: f64| LABEL_WIDTH + PLOT_WIDTH * time / timeline.duration.max(f64::MIN_POSITIVE);
    let render_bar = |lane: u32, class: &str, start: f64, end: f64, description: &str| {
        let (x, width) = (get_x(start), (get_x(end) - get_x(start)).max(1.5));
        html! {
            rect class=(class) x=(format!("{x:.1}")) y=(f64::from(lane) * LANE_PITCH) width=(format!("{width:.1}")) height=(LANE_HEIGHT) {
                title { (format_seconds(start)) ": " (description) }
            }
        }
    };
    let axis_y = LANE_NAMES.len() as f64 * LANE_PITCH;
    // Computing is drawn first, so that it does not hide the short activities beside it.
    let mut activities = timeline.activities.clone();
    activities.sort_by_key(|span| span.value != Activity::Computing);
    html! {
        svg viewBox=(format!("0 0 {CHART_WIDTH} {}", axis_y + 22.0)) role="img" aria-label="Timeline of the job" {
            @for (time, label) in list_ticks(timeline.duration) {
                line x1=(get_x(time)) x2=(get_x(time)) y1="0" y2=(axis_y) {}
                text x=(get_x(time)) y=(axis_y + 16.0) text-anchor="middle" { (label) }
            }
            @for (lane, name) in LANE_NAMES.iter().enumerate() {
                text x="0" y=(lane as f64 * LANE_PITCH + 18.0) { (name) }
            }
            @for span in activities {
                @let (class, name) = describe_activity(span.value);
                (render_bar(0, class, span.start, span.end, &format!("{name}, {}", format_seconds(span.end - span.start))))
            }
            @for span in &timeline.epochs {
                @let description = format!("step {} saved in {}", span.value.step, format_seconds(span.end - span.start));
                (render_bar(1, "checkpoint", span.start, span.end, &description))
            }
            @for (time, description) in &timeline.failures {
                (render_bar(2, "failure", *time, *time, description))
            }
            @for span in &timeline.degraded_stripes {
                @let description = format!("stripe {} lacks redundancy for {}", span.value, format_seconds(span.end - span.start));
                (render_bar(3, "degraded", span.start, span.end, &description))
            }
        }
    }
}

fn render_breakdown(timeline: &Timeline) -> Markup {
    let cost = timeline.sum_checkpoint_cost();
    let create_row = |activity| (describe_activity(activity), timeline.sum_activity(activity));
    let rows = [
        (("computing", "Useful computing"), timeline.sum_activity(Activity::Computing) - cost),
        (("checkpoint", "Checkpoints (estimated)"), cost),
        create_row(Activity::LostWork),
        create_row(Activity::Recovery),
        create_row(Activity::Startup),
        create_row(Activity::Finishing),
    ];
    html! {
        table.breakdown {
            @for ((class, name), seconds) in rows {
                @let share = format_share(timeline, seconds);
                tr {
                    td { (name) }
                    td.number { (format_seconds(seconds)) }
                    td.number { (share) }
                    td.bar { div class=(class) style=(format!("width: {share}")) {} }
                }
            }
        }
    }
}
