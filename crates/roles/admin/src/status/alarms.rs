//! Gathers the nodes' alarms, and weighs each sequencer's against what the others say.

use super::{Look, Pace};
use tallow_protocol::message::sequencer_admin::Status;
use tallow_protocol::{Member, Position, Role};

impl Look<'_> {
    pub(super) fn alarms(&self) -> Vec<String> {
        let named = |member: &Member| {
            self.alarms_of(member).iter().map(|alarm| format!("{}: {alarm}", member.name)).collect::<Vec<_>>()
        };
        let slow = self.bank.elected().filter(|_| self.pace == Some(Pace::Slow)).map(|(leader, _)| {
            format!("{}: its entries take seconds to commit, so payments are slow", self.bank.name(leader))
        });
        let keyless =
            "no treasury key works, so the core system is shut out; run `tallow rotate treasury` beside vault/";
        let keyless = self.view.treasury_keys.is_empty().then(|| keyless.into());
        self.view.members.iter().flat_map(named).chain(slow).chain(keyless).collect()
    }

    fn alarms_of(&self, member: &Member) -> Vec<String> {
        let Some(status) = self.bank.sequencer(member.id) else {
            return self.bank.store(member.id).map(|store| store.alarms.clone()).unwrap_or_default();
        };
        let weigh = |alarm: &String| match self.holder_of_lost(status) {
            Some((position, holder)) if status.stoppage.as_ref() == Some(alarm) => {
                format!("it lacks position {position}, and waits to hear from {}, whose log reaches it", holder.name)
            }
            _ => alarm.clone(),
        };
        status.alarms.iter().map(weigh).collect()
    }

    /// The position that this sequencer calls lost, and another that misses nothing and whose log reaches that far.
    ///
    /// A sequencer knows only the logs that were reported to it, and a peer reports to a starting one only after a sync.
    /// If that peer holds another entry at the position, it stops too once the two have talked, and no longer counts.
    pub(super) fn holder_of_lost(&self, status: &Status) -> Option<(Position, &Member)> {
        let (position, _) = status.stoppage.as_ref()?.strip_prefix("history lost: position ")?.split_once(' ')?;
        let position = position.parse().ok()?;
        let reaches = |peer: &Status| {
            peer.stoppage.is_none()
                && peer.ledger.view.generation == status.ledger.view.generation
                && peer.last >= position
        };
        let mut sequencers = self.view.members_with(Role::Sequencer);
        Some((position, sequencers.find(|peer| self.bank.sequencer(peer.id).is_some_and(reaches))?))
    }
}
