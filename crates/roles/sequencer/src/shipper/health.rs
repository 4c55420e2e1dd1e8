//! What a sequencer says about the archive: its status, its alarm and its metrics.

use super::Shipper;
use crate::group::Group;
use std::time::Duration;
use tallow_archive::{Archive, Error};
use tallow_protocol::Metrics;
use tallow_protocol::message::sequencer_admin::ArchiveStatus;

/// A leader that has not been level with the archive for this long lets nobody wait for it.
const LAG_MAX: Duration = Duration::from_secs(3);
/// How long the alarm stays up for a fault of the bucket that the leader has written on past.
const INCIDENT_MEMORY: Duration = Duration::from_secs(10 * 60);

#[derive(Debug, Default)]
pub(super) struct Health {
    look_error: Option<String>,
    write_error: Option<String>,
    incident: Option<(String, Duration)>,
    /// All that was committed at this time is archived.
    caught_up_at: Duration,
    lag: Duration,
    /// When it last wrote an object. A leader with a backlog writes on without catching up.
    wrote_at: Duration,
    /// How long its last write that succeeded took.
    write_time: Duration,
    leads: bool,
    errors: u64,
}

impl Health {
    pub fn new(now: Duration) -> Self {
        Self { caught_up_at: now, ..Self::default() }
    }

    pub fn note_look(&mut self, error: Option<&Error>) {
        self.errors += note(&mut self.look_error, error);
    }

    pub fn note_write(&mut self, error: Option<&Error>) {
        self.errors += note(&mut self.write_error, error);
    }

    pub fn note_incident(&mut self, what: String, now: Duration) {
        if self.incident.as_ref().is_none_or(|(known, _)| *known != what) {
            tracing::error!("the archive {what}");
        }
        self.incident = Some((what, now));
    }

    pub fn note_caught_up(&mut self, at: Duration) {
        self.caught_up_at = self.caught_up_at.max(at);
    }

    pub fn note_progress(&mut self, began_at: Duration, now: Duration) {
        (self.wrote_at, self.write_time) = (now, now - began_at);
    }

    /// Whether this leader's writes take so long that it is late at times. An entry waits for two of them.
    pub fn is_slow(&self) -> bool {
        2 * self.write_time > LAG_MAX
    }

    /// For how long it has had entries to archive, and has written none.
    pub fn standstill(&self, now: Duration) -> Duration {
        self.lag.min(now - self.wrote_at)
    }

    pub fn begins_to_lead(&self) -> bool {
        !self.leads
    }

    pub fn watch(&mut self, leads: bool, now: Duration) {
        (self.leads, self.lag) = (leads, now - self.caught_up_at);
        if !leads {
            (self.write_error, self.write_time) = (None, Duration::ZERO);
        }
        self.incident.take_if(|(_, at)| now >= *at + INCIDENT_MEMORY);
    }

    pub fn error(&self) -> Option<&String> {
        self.write_error.as_ref().or(self.look_error.as_ref())
    }

    pub fn is_failing(&self) -> bool {
        self.look_error.is_some() || self.write_error.is_some()
    }

    pub fn is_late(&self) -> bool {
        self.lag > LAG_MAX
    }

    /// Whether a query should not wait for the next write. A leader that knows where to write needs no look for that.
    pub fn is_hopeless(&self, has_cursor: bool) -> bool {
        self.write_error.is_some() || self.look_error.is_some() && !has_cursor || self.is_late()
    }
}

/// Keeps the outcome of a call, logs a failure that is new, and counts any.
fn note(last: &mut Option<String>, error: Option<&Error>) -> u64 {
    if let Some(error) = error.filter(|_| last.is_none()) {
        tracing::error!(%error, "cannot use the archive");
    }
    *last = error.map(Error::to_string);
    error.is_some().into()
}

impl Shipper {
    /// There is none if its bundle names no archive. A follower's is as of its last look.
    pub fn status(&self, group: &Group) -> Option<ArchiveStatus> {
        let (archive, state, archived) = (self.archive.as_ref()?, group.state(), self.archived(group));
        Some(ArchiveStatus {
            url: archive.url().into(),
            fingerprint: archive.fingerprint(),
            position: archived.map_or(0, |it| it.mark.position),
            seconds_behind: archived.map(|it| state.view().time.saturating_sub(it.time)),
            value_behind: state.ledger.spent().saturating_sub(archived.map_or(0, |it| it.spent)),
            is_complete: self.is_complete(),
            is_misplaced: self.is_misplaced(&group.replicated().ledger),
            is_abandoned: archived.is_some_and(|it| self.has_left(it, group)),
        })
    }

    pub fn alarm(&self, group: &Group) -> Option<String> {
        let Health { look_error, write_error, incident, lag, .. } = &self.health;
        let is_limited = group.state().ledger.at_risk.is_some();
        let is_awaited = group.is_held() && group.must_read_archive();
        let waits = match (is_awaited, is_limited) {
            (true, _) => "its disk cannot be checked against it",
            (_, true) => "payments past `at_risk` wait",
            _ => "the core system waits",
        };
        let ledger = &group.replicated().ledger;
        let is_next = ledger.next_archive == Some(self.archive.as_ref().map(Archive::fingerprint));
        if self.is_misplaced(ledger) && !is_next && (group.is_serving() || group.may_ship()) {
            if self.archive.as_ref().is_some_and(|archive| !archive.is_stamped()) {
                let cause =
                    "its bundle is from an earlier release, and the log does not confirm the archive that it names";
                return Some(format!("{cause}; run `tallow bundles`, and copy the bundles"));
            }
            let cause = match ledger.archive {
                Some(_) => format!("its bundle lacks the archive that the bank has, so {waits} while it leads"),
                None => "its bundle names an archive that the bank has left".into(),
            };
            let if_gone = if is_limited { ", or if it is gone, `tallow bundles --without archive`" } else { "" };
            return Some(format!("{cause}; run `tallow apply`{if_gone}, and copy the bundles"));
        }
        let url = self.archive.as_ref()?.url();
        let what = match (write_error.as_ref().or(look_error.as_ref()), incident) {
            (Some(error), _) if !self.health.is_hopeless(self.cursor.is_some()) => {
                format!("cannot be listed from here: {error}")
            }
            (Some(error), _) if group.is_elected() || is_awaited => format!("cannot be used, so {waits}: {error}"),
            (Some(error), _) => {
                format!("cannot be used from here, so {waits} if no other sequencer can use it: {error}")
            }
            _ if *lag > LAG_MAX => format!("is {} s behind, so {waits}", lag.as_secs()),
            (None, Some((incident, _))) => format!("{incident}; run `tallow verify-archive`"),
            _ if group.leads() && group.state().ledger.next_archive.is_some() => {
                "is part of a move, so the core system waits until `tallow apply` has finished".into()
            }
            _ if self.cursor.as_ref().is_some_and(|tip| tip.state.chain.is_some()) && !self.is_complete() => {
                "lacks some older records, so the core system waits until the stores have written a base".into()
            }
            _ => return None,
        };
        Some(format!("the archive at {url} {what}"))
    }

    pub fn report(&self, status: Option<ArchiveStatus>, group: &Group, metrics: &mut Metrics) {
        metrics.gauge("archive_configured", "Whether the sequencer has an archive.", status.is_some().into());
        metrics.counter("archive_errors", "Calls to the archive that failed.", self.health.errors);
        let Some(status) = status.filter(|_| group.leads()) else { return };
        let entries = group.state().position().saturating_sub(status.position);
        let gauges = [
            ("archive_unarchived_entries", "Committed entries that the archive lacks.", entries as f64),
            (
                "archive_unarchived_value",
                "The most that the coins spent in those are worth.",
                status.value_behind as f64,
            ),
            (
                "archive_lag_seconds",
                "Time since all that was then committed was archived.",
                self.health.lag.as_secs_f64(),
            ),
            ("archive_complete", "Whether it has every record from before those entries.", status.is_complete.into()),
        ];
        gauges.into_iter().for_each(|(name, help, value)| _ = metrics.gauge(name, help, value));
    }
}
