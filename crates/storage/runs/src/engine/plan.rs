//! Chooses what to merge.
//!
//! The runs that cover one slot form a stack, whose depth is what a look-up pays for. An open epoch table merges runs of
//! like size, which rewrites each record a few times and relies on filters. A closed epoch table merges down to one run,
//! so that it costs one read without them. Tombstones and sales outgrow any memory, so nearly all of them are kept
//! in one run, which costs one read, and only the small runs on top of it need filters.

use super::part::Part;
use super::stacks::Stacks;
use crate::Config;
use crate::format::{Run, RunId, Summary};
use crate::rows::Place;
use crate::slots::{Stretch, aligned_around};
use std::sync::Arc;
use tallow_protocol::{SlotSet, Slots};

const TOMBSTONE_DEPTH: usize = 3;
/// The runs on top of the largest are merged into it once they have this fraction of its rows. Each row is then written
/// about that many times, and that fraction of them needs a filter.
pub const TOMBSTONES_FILTERED_DIVISOR: f64 = 32.0;
/// The same for sales, whose rows are wider.
pub const SALES_FILTERED_DIVISOR: f64 = 8.0;
/// The locator takes a small run at nearly every flush, so it cannot be kept as shallow as that.
const LOCATOR_DEPTH: usize = 6;
/// Bounds a merge's buffers, and its cost for each row.
pub(super) const FAN_IN_MAX: usize = 24;
/// Runs that lie side by side are joined until they have this fraction of the size at which runs are cut.
const SLIVERS_DIVISOR: u64 = 8;
/// Runs within this factor of each other count as the same size.
const LIKE_SIZE: f64 = 1.2;

/// Rewrite these parts of runs as one run.
#[derive(Debug)]
pub(super) struct Merge {
    pub place: Place,
    pub slots: Slots,
    pub inputs: Vec<(Arc<Run>, Slots)>,
}

/// The parts that belong in one place and are free to be merged.
pub(super) struct Family<'a> {
    place: Place,
    is_open: bool,
    /// In order of their first slots.
    parts: Vec<&'a Part>,
}

impl<'a> Family<'a> {
    pub fn new(place: Place, is_open: bool, mut parts: Vec<&'a Part>) -> Self {
        parts.sort_by_key(|part| part.slots.first);
        Self { place, is_open, parts }
    }

    /// The merge that would do most good, and the depth of the stack that calls for it.
    pub fn best_merge(&self, config: &Config) -> Option<(usize, Merge)> {
        // From the top: serials that are due to become tombstones, then the rest, from the sparsest.
        let rank = |part: &Part| (part.run.summary.place == self.place, part.run.density());
        let mut stack = Vec::<&Part>::new();
        let mut best: Option<(usize, u16, Vec<&Part>)> = None;
        for starting in self.parts.chunk_by(|a, b| a.slots.first == b.slots.first) {
            let pivot = starting[0].slots.first;
            stack.retain(|part| part.slots.last >= pivot);
            for part in starting {
                stack.insert(stack.partition_point(|above| rank(above) <= rank(part)), part);
            }
            if best.as_ref().is_none_or(|(depth, ..)| stack.len() > *depth)
                && let count @ 1.. = self.count_due(&stack, config)
            {
                best = Some((stack.len(), pivot, stack[..count].to_vec()));
            }
        }
        match best {
            Some((depth, pivot, chosen)) => Some((depth, self.widen(pivot, &chosen, config))),
            None => self.reclaim().map(|merge| (0, merge)),
        }
    }

    /// How many runs from the top of a stack should be merged now.
    fn count_due(&self, stack: &[&Part], config: &Config) -> usize {
        let depth_max = match self.place {
            Place::Tombstones => TOMBSTONE_DEPTH,
            Place::Locator => LOCATOR_DEPTH.min(config.depth),
            Place::EpochTable(_) if self.is_open => config.depth,
            Place::EpochTable(_) => 1,
        };
        let strays = stack.iter().filter(|part| part.run.summary.place != self.place).count();
        let forced = strays.max(if stack.len() > depth_max { stack.len() - depth_max + 1 } else { 0 });
        let (largest, others) = stack.split_last().expect("a stack has a run");
        // Older releases and imports give tombstones no filter.
        let forced = forced.max(others.iter().rposition(|part| !part.run.summary.has_filter()).map_or(0, |at| at + 1));
        let divisor = match self.place {
            Place::Tombstones => TOMBSTONES_FILTERED_DIVISOR,
            place if place.is_sales() => SALES_FILTERED_DIVISOR,
            _ => 0.0,
        };
        let is_top_heavy = others.iter().map(|part| part.run.density()).sum::<f64>() * divisor > largest.run.density();
        if is_top_heavy || stack.iter().any(|part| is_second_copy(part, stack)) {
            return stack.len().min(FAN_IN_MAX);
        }
        // The ratio between neighbours at which a stack of the greatest depth would span these sizes.
        let step =
            (stack[stack.len() - 1].run.density() / stack[0].run.density()).powf(1.0 / depth_max as f64).max(2.0);
        let (mut count, mut above) = (forced, 0.0);
        for (index, density) in stack.iter().map(|part| part.run.density()).enumerate() {
            let completes_tier = density * (config.fanout - 1) as f64 <= above * LIKE_SIZE;
            // Without this, a stack at its limit would rewrite one growing run for every small one that arrives.
            let would_be_next = index == count && forced > 1 && density <= above * step;
            if completes_tier || would_be_next {
                count = count.max(index + 1);
            }
            above += density;
        }
        count.min(FAN_IN_MAX)
    }

    /// Spreads a merge from one slot over as many as its size allows.
    ///
    /// A merge cuts its inputs where it ends, and what is left of them limits the next merge. Merges therefore end only
    /// at halves, quarters and so on of the key space, where later ones end too. Other cuts would pile up as slivers.
    fn widen(&self, pivot: u16, chosen: &[&Part], config: &Config) -> Merge {
        let join = |hull: Slots, part: &&Part| Slots {
            first: hull.first.min(part.slots.first),
            last: hull.last.max(part.slots.last),
        };
        let hull = chosen.iter().fold(chosen[0].slots, join);
        let top = chosen[chosen.len() - 1];
        let is_like = |part: &&&Part| {
            part.run.summary.place != self.place
                || top.run.summary.place == self.place && part.run.density() <= top.run.density() * LIKE_SIZE
        };
        let is_chosen = |part: &&&Part| chosen.iter().any(|each| std::ptr::eq(*each, **part));
        let members =
            self.parts.iter().filter(|part| if part.slots.holds(pivot) { is_chosen(part) } else { is_like(part) });
        let within = |slots| members.clone().filter_map(move |part| Some((&part.run, part.slots.overlap(slots)?)));
        let bytes = |slots| within(slots).map(|(run, slots)| run.bytes_in(slots)).sum::<u64>();
        // The locator's rows are half as wide as any record, and its filters must be no larger than theirs.
        let bytes_max = config.run_bytes / if self.place == Place::Locator { 2 } else { 1 };
        let slots = aligned_around(pivot)
            .filter_map(|aligned| aligned.overlap(hull))
            .find(|slots| bytes(*slots) <= bytes_max)
            .unwrap_or(Slots { first: pivot, last: pivot });
        Merge { place: self.place, slots, inputs: within(slots).map(|(run, slots)| (run.clone(), slots)).collect() }
    }

    /// Joins small runs that lie side by side. A copy leaves one for each of its pieces on every epoch table, and each keeps a
    /// file open. No stack is the deeper for them, so no other merge would ever take them.
    ///
    /// `all` has the place's parts that are not free too.
    pub fn join_slivers(&self, all: &Stacks, held: &SlotSet, config: &Config) -> Option<Merge> {
        let bytes_max = config.run_bytes / SLIVERS_DIVISOR;
        let is_sliver = |part: &&&Part| {
            let Summary { place, slots, .. } = part.run.summary;
            place == self.place && part.slots == slots && part.run.disk_bytes() <= bytes_max
        };
        let slivers: Vec<_> = self.parts.iter().filter(is_sliver).collect();
        slivers.iter().enumerate().find_map(|(index, first)| {
            let (mut slots, mut bytes) = (first.slots, first.run.disk_bytes());
            let mut inputs = vec![(first.run.clone(), slots)];
            for part in slivers[index + 1..].iter().take(FAN_IN_MAX - 1) {
                let wider = Slots { last: part.slots.last, ..slots };
                if part.slots.first <= slots.last || bytes + part.run.disk_bytes() > bytes_max {
                    continue;
                }
                // The new run would lie on top of whatever is between the two, and have all of that merged again.
                let (first, last) = (slots.last + 1, part.slots.first - 1);
                if first <= last && all.over(Slots { first, last }).next().is_some() {
                    break;
                }
                // Slots that are not held would be cut out of the new run, and it would be split again.
                if held.covers(wider) {
                    (slots, bytes) = (wider, bytes + part.run.disk_bytes());
                    inputs.push((part.run.clone(), part.slots));
                }
            }
            (inputs.len() > 1).then_some(Merge { place: self.place, slots, inputs })
        })
    }

    /// Rewrites a part that an older release wrote, or whose filter is damaged.
    pub fn migrate(&self, is_outworn: impl Fn(RunId) -> bool) -> Option<Merge> {
        self.parts.iter().find(|part| is_outworn(part.run.id())).map(|part| self.rewrite(part))
    }

    fn rewrite(&self, part: &Part) -> Merge {
        Merge { place: self.place, slots: part.slots, inputs: vec![(part.run.clone(), part.slots)] }
    }

    /// Rewrites a part of a run that is mostly dead, to get back its disk and its filter.
    fn reclaim(&self) -> Option<Merge> {
        let is_wasteful = |part: &&&Part| {
            let same_run = self.parts.iter().filter(|other| other.run.id() == part.run.id());
            let whole = part.run.summary.slots;
            part.slots != whole && same_run.map(|other| other.slots.count()).sum::<u32>() * 8 < whole.count() * 7
        };
        self.parts.iter().find(is_wasteful).map(|part| self.rewrite(part))
    }
}

/// Whether the part was imported on top of much of what it holds. Left alone, a rebuild would double the disk.
fn is_second_copy(part: &Part, stack: &[&Part]) -> bool {
    let older = stack.iter().filter(|other| other.run.id() < part.run.id()).map(|other| other.run.density());
    let (older, own) = (older.sum::<f64>(), part.run.density());
    // A repair brings only what was lost, which is no reason to rewrite all that lies under it.
    part.since > 0 && older * 8.0 > own && own * 8.0 > older
}

/// The depth of the deepest stack.
pub(super) fn depth<'a>(parts: impl Iterator<Item = &'a Part>) -> usize {
    let mut edges: Vec<_> = parts.flat_map(|part| [(part.slots.first, false), (part.slots.last, true)]).collect();
    edges.sort_unstable();
    let depths = edges.iter().scan(0, |depth, (_, is_end)| {
        *depth = if *is_end { *depth - 1 } else { *depth + 1 };
        Some(*depth)
    });
    depths.max().unwrap_or(0)
}
