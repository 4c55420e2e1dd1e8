//! The checks on `at_risk`: no commit is further past the archive than that allows, and only then does the archive vouch.

use super::World;
use crate::Violation;
use crate::report::require;
use std::time::Duration;
use tallow_protocol::{Mark, NodeId, Role};

#[derive(Default)]
pub(crate) struct RiskWatch {
    /// The bucket's count of writes at the last look.
    writes: u64,
    /// The furthest entry that the archive has held, and the limit that its object stated.
    end: (Mark, Option<u64>),
    /// Whether a recovery has closed the bucket after it went back from there. The stated limit then binds no later generation.
    is_closed_short: bool,
    /// The sequencers' processes that were running when the archive came to end there.
    witnesses: Vec<(NodeId, u32)>,
    /// When that was.
    witnessed_at: Duration,
    /// The last commit that was checked.
    checked: Mark,
}

impl World {
    /// Takes in what has been archived. Under a hold the archive is the first to hear that an entry will stand.
    pub(super) fn follow_archive(&mut self) -> Result<(), Violation> {
        let Some(archived) = self.archive.as_mut().filter(|_| self.setup.limits_risk) else { return Ok(()) };
        if std::mem::replace(&mut archived.risk.writes, archived.bucket.writes()) == archived.risk.writes {
            return Ok(());
        }
        let end = archived.snapshot().tip().expect("a copy has no faults").state;
        if end.mark < archived.risk.end.0 {
            archived.risk.is_closed_short |= end.fence > archived.risk.end.0.generation() && end.at_risk.is_none();
            return Ok(());
        }
        archived.risk.is_closed_short = false;
        let (before, _) = std::mem::replace(&mut archived.risk.end, (end.mark, end.at_risk));
        let sequencers = self.nodes.iter().filter(|(_, node)| node.member.role == Role::Sequencer);
        if end.mark > before {
            let running = sequencers.clone().filter(|(_, node)| node.running.is_some());
            archived.risk.witnesses = running.map(|(id, _)| self.observer.voters.process(*id)).collect();
            archived.risk.witnessed_at = self.now;
        }
        for id in Vec::from_iter(sequencers.map(|(id, _)| *id)) {
            self.observer.commit_archived(id, end.mark, self.now, &mut self.coverage)?;
        }
        let log = self.log();
        if end.mark.term != before.term && log.holds(before) && log.holds(end.mark) {
            let was_limited = log.ledger_at(before.position).at_risk.is_some();
            if was_limited && self.observer.outage.take_word_of_archive() {
                self.coverage.hit("at_risk: the archive vouches after a power cut");
            }
        }
        Ok(())
    }

    /// Checks the latest commit that anyone has been told of.
    pub(super) fn check_risk(&mut self) -> Result<(), Violation> {
        let Some(archived) = self.archive.as_mut().filter(|_| self.setup.limits_risk) else { return Ok(()) };
        let (log, (end, stated)) = (self.observer.tree.log(), archived.risk.end);
        let head = log.head();
        if std::mem::replace(&mut archived.risk.checked, head) == head || head == end || !log.holds(end) {
            return Ok(());
        }
        let [then, now] = [end, head].map(|mark| log.ledger_at(mark.position));
        // A recovery commits the end of a log all at once, and with it any change of the setting.
        let old = then.at_risk.filter(|_| end.generation() == head.generation());
        let stated = stated.filter(|_| !archived.risk.is_closed_short || end.generation() == head.generation());
        let Some(limit) = [stated, old, now.at_risk].into_iter().flatten().min() else { return Ok(()) };
        let unarchived = now.spent() - then.spent();
        self.coverage.hit("at_risk: a commit is past the archive");
        require!(
            limit > 0 && unarchived <= u128::from(limit),
            NotSaved,
            "{head:?} is committed {unarchived} past the archive's {end:?}, and at_risk is {limit}"
        );
        if head.term != end.term {
            // A process that started later may be on a backup, which could be started again and again.
            let leader = self.observer.voters.leader_of(head.term.number);
            // One that was resumed from an image cannot tell that from a pause, so it counts as started when its original was.
            let has_old_original = |id| {
                let resumed = self.nodes[&id].running.as_ref().filter(|it| !it.age_at_start.is_zero());
                resumed.is_some_and(|it| it.born_at <= archived.risk.witnessed_at)
            };
            let is_heir = leader.is_some_and(|it| archived.risk.witnesses.contains(&it) || has_old_original(it.0));
            require!(is_heir, NotSaved, "{head:?} is committed, and nothing was archived since its leader started");
            self.coverage.hit("at_risk: a leader counts on another's object");
        }
        Ok(())
    }
}
