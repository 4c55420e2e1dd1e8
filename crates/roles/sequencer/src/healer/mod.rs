//! Restoring the copies of a store that has died, with no operator.
//!
//! The leader only changes the placement, as an operator's move does. The stores then copy and delete by their own rules, so
//! no mistake here can cost a record: the old store keeps a range until it has seen that the new one holds all of it.
//!
//! 1. A store is *lost* once nobody has heard it for [`Config::heal_after`](crate::Config::heal_after), if all that time we
//!    heard another store of its zone and another store of its ranges. Without the first the whole zone may be away, and
//!    without the second it may be we who are cut off.
//!    A store that is to copy ranges is lost too, once it has offered no room and gained nothing for that long.
//! 2. The ranges of a lost store go to the other stores of its zone, if [those have room](room) for all of them.
//! 3. A store that has copied a range becomes its replica, even if the old one is back. Nothing moves back, so a store that
//!    comes and goes causes one copy. It is a spare from then on.
//!
//! Followers keep the same times, so that an election does not start the wait again.

mod room;
#[cfg(test)]
mod tests;

use room::Capacities;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tallow_protocol::message::healing::{HEARD_FOR, Healing, Heartbeat, Outlook};
use tallow_protocol::{
    Attribution, Command, Edition, Member, Metrics, NodeId, Placement, Position, Range, Restoring, Role, View, Zone,
};

/// How often it looks at the stores.
const PERIOD: Duration = Duration::from_millis(200);
/// A store has caught up if it has applied what was committed between one and two of these ago.
const LAG_MAX: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(crate) struct Healer {
    heal_after: Option<Duration>,
    /// The stores that we hear ourselves.
    heard: BTreeMap<NodeId, Heard>,
    /// For how long each store has been on its way to being lost.
    silences: BTreeMap<NodeId, Duration>,
    looked_at: Duration,
    /// The committed placement, and the first view in which we saw it. Epochs change the view too, so its version will not do.
    placed: Option<(Placement, Edition)>,
    /// The commit position at the last two readings, the older first, and when the next is due.
    committed: ([Position; 2], Duration),
}

#[derive(Debug)]
struct Heard {
    heartbeat: Heartbeat,
    /// Since when it has been heard without a break, and when last.
    since: Duration,
    at: Duration,
    has_caught_up: bool,
}

impl Healer {
    pub fn new(heal_after: Option<Duration>) -> Self {
        let committed = ([Position::MAX; 2], Duration::ZERO);
        Self {
            heal_after,
            heard: BTreeMap::new(),
            silences: BTreeMap::new(),
            looked_at: Duration::ZERO,
            placed: None,
            committed,
        }
    }

    pub fn hear(&mut self, store: NodeId, heartbeat: Heartbeat, now: Duration) {
        let since = self.heard.get(&store).map_or(now, |heard| heard.since);
        if self.heard.get(&store).is_none_or(|heard| heard.heartbeat.disk_bytes != heartbeat.disk_bytes) {
            self.silences.remove(&store);
        }
        let has_caught_up = heartbeat.position >= self.committed.0[0];
        self.heard.insert(store, Heard { heartbeat, since, at: now, has_caught_up });
    }

    /// Times the silences, and says whether it has: a leader then looks for its [next step](Self::next_step).
    pub fn look(&mut self, view: &View, committed: Position, now: Duration) -> bool {
        let elapsed = now.saturating_sub(self.looked_at);
        if elapsed < PERIOD {
            return false;
        }
        self.looked_at = now;
        if let ([_, newer], due_at) = self.committed
            && now >= due_at
        {
            self.committed = ([newer, committed], now + LAG_MAX);
        }
        self.placed.take_if(|(placement, since)| *placement != view.placement || since.generation != view.generation);
        self.placed.get_or_insert_with(|| (view.placement.clone(), view.edition()));
        self.heard.retain(|_, heard| now < heard.at + HEARD_FOR);
        // A sequencer that was paused has witnessed nothing, and may not have read the latest heartbeats yet.
        let before = std::mem::take(&mut self.silences);
        if elapsed < HEARD_FOR {
            let witnessed = self.absent(view).filter(|store| self.doubt(store, view).is_none());
            let time = |store: &Member| (store.id, before.get(&store.id).map_or(Duration::ZERO, |it| *it + elapsed));
            self.silences = witnessed.chain(self.stalled(view)).map(time).collect();
        }
        true
    }

    /// The commands that the leader should append now, if any. `view` is as of the end of its log.
    pub fn next_step(&self, view: &View) -> Option<[Command; 2]> {
        let is_lost = |store: &&Member| {
            self.silences.get(&store.id).zip(self.heal_after).is_some_and(|(silence, limit)| *silence >= limit)
        };
        let mut lost = self.absent(view).chain(self.stalled(view)).filter(is_lost);
        let (placement, change) = self.cut_over(view).or_else(|| lost.find_map(|it| self.relieve(it, view)))?;
        tracing::warn!(change, "changing the placement");
        let attribution = Attribution { operator: Attribution::BANK.into(), change };
        Some([Command::Attribute(attribution.into()), Command::Place(placement)])
    }

    /// Whether two replicas of every range have saved the records that a restore has [left for later](tallow_protocol::Restoring).
    ///
    /// The third then stops answering until it has copied them, so with only one, the loss of its zone would stop the bank.
    pub fn is_restored(&self, view: &View) -> bool {
        view.placement.ranges.iter().all(|range| {
            let heard = range.replicas.iter().filter_map(|store| self.current(*store, view));
            heard.filter(|heard| heard.heartbeat.restored.covers(range.slots)).count() >= Restoring::READERS
        })
    }

    /// Makes replicas of the incoming stores that have copied their ranges and caught up.
    fn cut_over(&self, view: &View) -> Option<(Placement, String)> {
        // A store that has not reached the placement may hold the range from an earlier time, and be about to drop it.
        let (_, placed) = self.placed.as_ref().filter(|(placement, _)| *placement == view.placement)?;
        let holds = |store: NodeId, range: &Range| {
            self.current(store, view).is_some_and(|Heard { heartbeat, has_caught_up, .. }| {
                *has_caught_up && heartbeat.position >= placed.version && heartbeat.complete.covers(range.slots)
            })
        };
        let ready = |range: &Range| range.incoming.iter().copied().find(|store| holds(*store, range));
        let heir = view.member(view.placement.ranges.iter().find_map(ready)?)?;
        let (mut placement, zone) = (view.placement.clone(), Zone::new(view, &heir.zone));
        for range in &mut placement.ranges {
            if zone.incoming(range) == Some(heir.id) && holds(heir.id, range) {
                zone.cut_over(range);
            }
        }
        (placement != view.placement).then(|| (placement, format!("let {} answer for what it has copied", heir.name)))
    }

    /// Calls off the moves to a lost store, or if there are none, begins the moves from it.
    fn relieve(&self, lost: &Member, view: &View) -> Option<(Placement, String)> {
        let (mut placement, zone) = (without_moves_to(lost.id, view), Zone::new(view, &lost.zone));
        if placement != view.placement {
            return Some((placement, format!("called off the moves to {}, which is lost", lost.name)));
        }
        let shares = self.capacities(view, &lost.zone).share_out(zone.burden(&placement, lost.id), &placement)?;
        zone.hand_on(&mut placement, lost.id, &shares);
        (placement != view.placement).then(|| (placement, format!("began to restore the copies of {}", lost.name)))
    }

    /// The stores that the placement counts on, and that neither we nor any store that we hear can hear.
    fn absent<'a>(&self, view: &'a View) -> impl Iterator<Item = &'a Member> + use<'a> {
        let mut silent: BTreeSet<NodeId> = view.placement.ranges.iter().flat_map(Range::stores).collect();
        silent.retain(|store| !self.heard.contains_key(store));
        silent.retain(|store| self.heard.values().all(|heard| !heard.heartbeat.hears.contains(store)));
        silent.into_iter().filter_map(|store| view.member(store))
    }

    /// The stores that are to copy ranges and offer no room, as when a disk hangs or is full. Such a store is still heard.
    fn stalled<'a>(&self, view: &'a View) -> impl Iterator<Item = &'a Member> + use<'a> {
        let mut incoming = BTreeSet::from_iter(view.placement.ranges.iter().flat_map(|range| &range.incoming));
        incoming.retain(|store| self.current(**store, view).is_some_and(|heard| heard.heartbeat.free_bytes == 0));
        incoming.into_iter().filter_map(|store| view.member(*store))
    }

    /// Why the silence of an absent store does not show that it alone has died.
    fn doubt(&self, absent: &Member, view: &View) -> Option<Outlook> {
        let is_heard = |store: NodeId| self.current(store, view).is_some();
        let mut ranges = view.placement.ranges.iter().filter(|range| range.stores().any(|store| store == absent.id));
        if !view.members_with(Role::Store).any(|store| store.zone == absent.zone && is_heard(store.id)) {
            Some(Outlook::NoHeir)
        } else {
            (!ranges.any(|range| range.stores().any(is_heard))).then_some(Outlook::NoWitness)
        }
    }

    /// A store of another generation may be on a history that was given up.
    fn current(&self, store: NodeId, view: &View) -> Option<&Heard> {
        self.heard.get(&store).filter(|heard| heard.heartbeat.generation == view.generation)
    }

    /// Of the zone's stores that we hear, with the one first that has been heard for longest.
    fn capacities(&self, view: &View, zone: &str) -> Capacities {
        let all = view.members_with(Role::Store).filter_map(|store| Some((store, self.current(store.id, view)?)));
        let all: Vec<_> = all.collect();
        let mut near: Vec<_> = all.iter().filter(|(store, _)| store.zone == zone).collect();
        near.sort_by_key(|(_, heard)| heard.since);
        let near = near.into_iter().map(|(store, heard)| (store.id, &heard.heartbeat));
        Capacities::new(near, all.iter().map(|(_, heard)| &heard.heartbeat))
    }

    /// What it tells an operator.
    pub fn report(&self, view: &View) -> Healing {
        let outlook = |store: &Member| {
            let Some(heal_after) = self.heal_after else { return Outlook::Off };
            // A move to it is only called off, which takes no room.
            let placement = without_moves_to(store.id, view);
            let burden = Zone::new(view, &store.zone).burden(&placement, store.id);
            let lacks_room = || self.capacities(view, &store.zone).share_out(burden, &placement).is_none();
            let silence = self.silences.get(&store.id).copied().unwrap_or_default();
            match self.doubt(store, view) {
                _ if burden == 0 && placement == view.placement => Outlook::Moving,
                Some(doubt) => doubt,
                None if burden > 0 && lacks_room() => Outlook::NoRoom,
                None => Outlook::MovesIn(heal_after.saturating_sub(silence).as_secs()),
            }
        };
        let stores = view.members_with(Role::Store).filter(|_| self.heal_after.is_some());
        let zones: BTreeSet<_> = stores.map(|store| &store.zone).collect();
        Healing {
            reserves: zones.into_iter().map(|zone| (zone.clone(), self.capacities(view, zone).reserve())).collect(),
            absent: self.absent(view).map(|store| (store.id, outlook(store))).collect(),
        }
    }

    pub fn add_metrics(&self, view: &View, metrics: &mut Metrics) {
        let Healing { reserves, absent } = self.report(view);
        for (zone, reserve) in reserves {
            let help = "How many more stores a zone could lose, one after another, and restore its copies.";
            metrics.gauge("sequencer_store_reserve", help, reserve.into()).label("in_zone", zone);
        }
        let mut counts = BTreeMap::from(["waiting", "moving", "stuck"].map(|state| (state, 0.0)));
        for (_, outlook) in absent {
            let state = match outlook {
                Outlook::MovesIn(_) => "waiting",
                Outlook::Moving => "moving",
                Outlook::NoHeir | Outlook::NoRoom | Outlook::NoWitness | Outlook::Off => "stuck",
            };
            *counts.entry(state).or_default() += 1.0;
        }
        for (state, count) in counts {
            let help = "Stores that have ranges and that nobody hears, by what becomes of their ranges.";
            metrics.gauge("sequencer_absent_stores", help, count).label("state", state);
        }
        let moving = view.placement.ranges.iter().filter(|range| !range.incoming.is_empty()).count();
        metrics.gauge("sequencer_ranges_moving", "Ranges that a store is copying to take them over.", moving as f64);
    }
}

fn without_moves_to(store: NodeId, view: &View) -> Placement {
    let mut placement = view.placement.clone();
    placement.ranges.iter_mut().for_each(|range| range.incoming.retain(|heir| *heir != store));
    placement
}
