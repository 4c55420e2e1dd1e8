//! Which of the commands' four certificates each message takes.

use super::Message;
use super::recover::Inspect;
use super::sequencer_admin::Action;
use super::view::Seen;
use crate::{Command, Role};

impl Message {
    /// The lowest role in which a command may send it, if [any may](Self::is_allowed).
    pub fn least_role(&self) -> Role {
        match self {
            // A commit that is made up stops the bank.
            Self::ViewQuery(query) if query.seen != Seen::default() => Role::Operator,
            Self::ViewQuery(_) | Self::Ping(_) | Self::Requests(_) | Self::StoreQuery(_) | Self::Recount(_) => {
                Role::Auditor
            }
            Self::Inspect(Inspect { fence: None, wants_tail: false, .. }) => Role::Operator,
            Self::Order(order) => order.action.least_role(),
            Self::Inspect(Inspect { fence: None, .. }) | Self::Find(_) => Role::Admin,
            // Nodes that have lost their disks take a recovery on trust, and it can hold any money and keys.
            _ => Role::Vault,
        }
    }
}

impl Action {
    fn least_role(&self) -> Role {
        match self {
            Self::Status | Self::Audit(_) => Role::Auditor,
            Self::ReplaceVoter { .. } | Self::ConfirmTime(_) | Self::HandOver => Role::Operator,
            // It lets the logs go on as they are, and brings in nothing.
            Self::ConfirmDisks(_) => Role::Operator,
            Self::Recover(_) => Role::Vault,
            // The leader checks the treasury's signature.
            Self::ProposeWithConsent { command: Command::TreasuryKeys(_) | Command::FeedKeys(_), .. } => Role::Operator,
            Self::Propose { command, .. } | Self::ProposeWithConsent { command, .. } => command.least_role(),
        }
    }
}

impl Command {
    fn least_role(&self) -> Role {
        match self {
            Self::Audit => Role::Auditor,
            // Each lets more be spent or minted than the books allowed.
            Self::AcceptLoss { .. } | Self::RaiseBooks(_) | Self::CorrectDeposits(_) | Self::ResumeMints(_) => {
                Role::Admin
            }
            // Each says whose keys count. A seed that the bank has left may be a thief's.
            Self::TreasuryKeys(_)
            | Self::FeedKeys(_)
            | Self::Operators(_)
            | Self::Authorities(_)
            | Self::Reseed(_)
            | Self::GiveUpSeed(_)
            | Self::RetireArchiveKeys(_)
            | Self::Revoke { .. } => Role::Vault,
            _ => Role::Operator,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::recover::{Delivery, Fence};
    use crate::message::sequencer_admin::Order;
    use crate::message::view::ViewQuery;
    use tallow_cashu::Hex;

    /// kb-1
    #[test]
    fn each_certificate_has_the_powers_of_those_below_it_and_no_more() {
        let order = |action| Message::from(Order { id: 0, action });
        let propose = |command| order(Action::Propose { version: 0, command });
        let consented = |command| order(Action::ProposeWithConsent { version: 0, command, consent: Hex([0; 64]) });
        let seen = Seen { marks: vec![Default::default()], ..Seen::default() };
        let inspect = |fence, wants_tail| Message::from(Inspect { id: 0, fence, marks: Vec::new(), wants_tail });
        let fence = Fence { generation: Default::default(), incarnations: Default::default() };
        for (message, least) in [
            (order(Action::Status), Role::Auditor),
            (propose(Command::Audit), Role::Auditor),
            (ViewQuery::default().into(), Role::Auditor),
            (ViewQuery { seen, ..ViewQuery::default() }.into(), Role::Operator),
            (order(Action::HandOver), Role::Operator),
            (propose(Command::Freeze { epoch: 1, frozen: true }), Role::Operator),
            (consented(Command::TreasuryKeys(Vec::new())), Role::Operator),
            (consented(Command::AcceptLoss { sum: 1, hold: Hex([0; 8]) }), Role::Admin),
            (inspect(None, false), Role::Operator),
            (order(Action::ConfirmDisks(Default::default())), Role::Operator),
            (inspect(None, true), Role::Admin),
            (inspect(Some(fence), false), Role::Vault),
            (Delivery { id: 0, parcel: None }.into(), Role::Vault),
            (propose(Command::TreasuryKeys(Vec::new())), Role::Vault),
            (propose(Command::FeedKeys(Vec::new())), Role::Vault),
            (propose(Command::Reseed(Hex([0; 16]))), Role::Vault),
            (consented(Command::Operators(Vec::new())), Role::Vault),
        ] {
            for from in [Role::Auditor, Role::Operator, Role::Admin, Role::Vault] {
                let is_allowed = Role::ALL.into_iter().any(|to| message.is_allowed(from, to));
                assert_eq!(is_allowed, from >= least, "{from:?} sends {message:?}");
            }
        }
    }
}
