//! Works out which restarts of sequencers would stop payments now.
//!
//! A starting sequencer rejoins at once if every majority has another voter that can vouch for the log. Otherwise it must rule out an old
//! disk by its marker, by the other voters' reports and by a roll call of stores and signers.

use super::Look;
use tallow_protocol::message::sequencer_admin::Standing;
use tallow_protocol::{NodeId, Range, Role};

impl Look<'_> {
    /// What an operator should know before restarting a sequencer or rebooting its machine.
    pub(super) fn restart_risk(&self) -> Option<String> {
        let (_, leader) = self.bank.elected()?;
        let names = |nodes: &[NodeId], between| {
            nodes.iter().map(|&node| self.bank.name(node)).collect::<Vec<_>>().join(between)
        };
        let votes = |node: &NodeId| {
            self.bank.sequencer(*node).is_some_and(|it| matches!(it.standing, Standing::Leader | Standing::Follower))
        };
        let voters = leader.replicas.iter().filter(|replica| replica.voter).map(|replica| replica.node);
        let (working, mut absent): (Vec<_>, Vec<_>) = voters.partition(votes);
        // The absent voters matter only if they and the one that restarts could have been a majority.
        if absent.len() < (working.len() + absent.len()) / 2 {
            absent.clear();
        }
        let is_short = |range: &Range| range.replicas.iter().filter_map(|&store| self.bank.store(store)).count() < 2;
        let lacks_stores = self.view.placement.ranges.iter().any(is_short);
        let stores = self.view.members_with(Role::Store).filter(|it| self.bank.store(it.id).is_none());
        let signers =
            self.view.members_with(Role::Signer).filter(|it| self.bank.signer(it.id).is_none() && !self.may_stop(it));
        let silent: Vec<_> = stores.chain(signers).map(|member| member.id).collect();

        let (either, absent_name) = (names(&working, " or "), names(&absent, " and "));
        let until_demoted = format!("This ends when {absent_name} loses its vote, after a minute of silence");
        Some(if !absent.is_empty() && lacks_stores {
            format!(
                "Restarting {either} would STOP the bank until {absent_name} is back, since some range also has only \
                 one store. {until_demoted}"
            )
        } else if absent.iter().any(|&node| self.bank.sequencer(node).is_none()) {
            format!(
                "Rebooting the machine of {either} would STOP the bank until {absent_name} is back, and restarting its \
                 process would add half a second. {until_demoted}"
            )
        } else if lacks_stores {
            "Restarting two sequencers at once would STOP the bank until every range has two stores".into()
        } else if !silent.is_empty() {
            format!("Rebooting two sequencers' machines at once would add 5 s, to wait for {}", names(&silent, ", "))
        } else {
            return None;
        })
    }
}
