//! Changes that take one log entry.

use crate::{Error, Procedure, Step, Survey};
use tallow_cashu::Point;
use tallow_protocol::{Authorities, Command, Context, EpochNumber, Fingerprint, NoJob, Role, Service, Terms, View};

/// A change to the bank's keys, epochs or terms.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Change {
    /// Moves to a new seed now. It waits until every signer shows that it holds the seed.
    Reseed(Fingerprint),
    /// Stops or resumes new spends and outputs in an epoch.
    Freeze {
        /// The epoch.
        epoch: EpochNumber,
        /// Whether to stop them.
        frozen: bool,
    },
    /// Replaces the keys that may sign treasury notes.
    TreasuryKeys(Vec<Point>),
    /// Replaces the certificate authorities. The leader refuses any that are not newer than its own.
    Authorities(Authorities),
    /// Replaces the bank's terms.
    Terms(Box<Terms>),
    /// Stops or resumes deposits or payouts.
    Pause {
        /// Which of them.
        service: Service,
        /// Whether to stop them.
        paused: bool,
    },
}

impl Change {
    /// The command that is still needed, if any.
    fn command(&self, view: &View) -> Result<Option<Command>, Error> {
        Ok(match *self {
            Self::Reseed(seed) if view.active_epoch().seed == seed => None,
            Self::Reseed(seed) if view.epochs.iter().any(|epoch| epoch.seed == seed) => {
                return Err(Error::Refused(format!("the bank has left the seed {seed} behind; make a new one")));
            }
            Self::Reseed(seed) => Some(Command::Reseed(seed)),
            Self::Freeze { epoch, frozen } => {
                let found = view.epoch(epoch).ok_or_else(|| Error::Refused(format!("there is no epoch {epoch}")))?;
                (found.frozen != frozen).then_some(Command::Freeze { epoch, frozen })
            }
            Self::TreasuryKeys(ref keys) => (view.treasury_keys != *keys).then(|| Command::TreasuryKeys(keys.clone())),
            Self::Terms(ref terms) => (view.terms != **terms).then(|| Command::SetTerms(terms.clone())),
            Self::Pause { service, paused } => {
                (view.paused.contains(&service) != paused).then_some(Command::Pause { service, paused })
            }
            Self::Authorities(ref new) => {
                (view.registry.access.authorities != *new).then(|| Command::Authorities(new.clone()))
            }
        })
    }
}

impl Procedure for Change {
    type Output = ();

    fn step(&mut self, bank: &mut Survey, cx: &mut Context<NoJob>) -> Result<Step<()>, Error> {
        let Some(view) = bank.view() else { return Ok(Step::waiting_for_leader(bank)) };
        let Some(command) = self.command(view)? else { return Ok(Step::Done(())) };
        if let Command::Reseed(seed) = &command {
            let lacking: Vec<&str> = view
                .members_with(Role::Signer)
                .filter(|signer| bank.signer(signer.id).is_none_or(|pong| !pong.seeds.contains(seed)))
                .map(|signer| signer.name.as_str())
                .collect();
            if !lacking.is_empty() {
                return Ok(Step::waiting(format!("waiting for the new seed to be on {}", lacking.join(", "))));
            }
        }
        bank.propose(command, cx);
        Ok(Step::waiting("committing the change"))
    }
}
