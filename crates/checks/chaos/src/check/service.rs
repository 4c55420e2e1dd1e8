//! Measures the service that patient clients got in each phase.

use super::fact::{Reply, When};
use super::history::History;
use super::report::{Figures, Report, Rule};
use crate::record::{Phase, SECOND, Service, Time};

const MILLISECOND: Time = SECOND / 1000;

pub fn check(history: &History, report: &mut Report) {
    let firsts = history.spends.iter().filter(|spend| spend.id.is_some()).map(|spend| spend.first());
    let mut payments: Vec<_> = firsts.filter(|it| it.reply == Reply::Done && !it.hasty).map(|it| it.when).collect();
    payments.sort_by_key(|when| when.done);
    let Some(end) = history.settling else { return };
    let ends = history.phases.iter().skip(1).map(|phase| phase.at).chain([end]);
    let spans: Vec<_> = history.phases.iter().zip(ends).collect();
    for &span in &spans {
        measure(history, &payments, &spans, span, report);
    }
    report.stalls = super::stalls::find(history, &payments, &spans);
}

/// A phase and its end.
pub(super) type Span<'a> = (&'a Phase, Time);

fn measure(history: &History, payments: &[When], spans: &[Span], (phase, end): Span, report: &mut Report) {
    // A request that is in flight when a worse fault strikes is that fault's.
    let meets = |when: &When, (phase, end): Span| when.done >= phase.at && when.sent < end;
    let excuse = |span: &&Span| span.0.expect < phase.expect.min(Service::Prompt);
    let overlaps = |when: &When| meets(when, (phase, end)) && !spans.iter().filter(excuse).any(|it| meets(when, *it));
    let latency = |when: &When| when.done.saturating_sub(when.sent);
    let mut latencies: Vec<_> =
        payments.iter().filter(|it| it.sent >= phase.at && it.done < end).map(latency).collect();
    latencies.sort_unstable();
    let percentile = |percent: usize| latencies.get(latencies.len() * percent / 100).copied().unwrap_or(0);
    let calls = history.calls.iter().filter(|(when, _)| overlaps(when));
    let failures: Vec<_> = calls.clone().filter(|(_, failed)| *failed).map(|(when, _)| *when).collect();
    let figures = Figures {
        name: phase.name.clone(),
        length: end.saturating_sub(phase.at),
        requests: calls.count(),
        payments: latencies.len(),
        failures: failures.len(),
        median: percentile(50),
        p99: percentile(99),
        slowest: payments.iter().filter(|when| overlaps(when)).map(latency).max().unwrap_or(0),
    };

    let name = &phase.name;
    if phase.expect == Service::Stopped {
        // A deposit spends no coin, so it may be recorded while every keyset is frozen.
        let new =
            history.spends.iter().filter(|spend| spend.first().when.sent >= phase.at && !spend.terms.inputs.is_empty());
        for shown in new.filter_map(|spend| spend.shown).filter(|shown| shown.done < end) {
            report.breach(Rule::Service, &[shown], format_args!("a new spend took effect during \"{name}\""));
        }
    }
    if phase.expect >= Service::Some && figures.payments == 0 {
        report.breach(Rule::Service, &[], format_args!("no payment cleared during \"{name}\""));
    }
    if phase.expect >= Service::Full && !failures.is_empty() {
        let what = format_args!("{} requests failed during \"{name}\"", failures.len());
        report.breach(Rule::Service, &failures[..1], what);
    }
    // The margins are for the noise of a shared machine. Waiting for any timeout would be far beyond them.
    if let Some(usual) = report.phases.first().filter(|_| phase.expect == Service::Undisturbed)
        && (figures.median > usual.median * 3 / 2 + MILLISECOND || figures.p99 > usual.p99 * 2 + 5 * MILLISECOND)
    {
        report.missed.push(format!("payments were slower than usual during \"{name}\""));
    }
    report.phases.push(figures);
}
