//! Changes that take one log entry.

use crate::{Error, Procedure, Step, Survey};
use std::collections::BTreeSet;
use tallow_cashu::{Hex, Point};
use tallow_curve::schnorr::SecretKey;
use tallow_protocol::message::sequencer_admin::Action;
use tallow_protocol::{
    Authorities, Command, Context, EpochNumber, Fingerprint, NamedOperator, NoJob, NodeId, Role, Service, Switch,
    Terms, View,
};

/// A change to the bank's keys, epochs or terms.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Change {
    /// Moves to a new seed now. It waits until every signer shows that it holds the seed.
    Reseed(Fingerprint),
    /// Lets signers do without a seed. It waits until every signer shows that it lacks the seed.
    GiveUpSeed(Fingerprint),
    /// Stops or resumes new spends and outputs in an epoch.
    Freeze {
        /// The epoch.
        epoch: EpochNumber,
        /// Whether to stop them.
        frozen: bool,
    },
    /// Replaces the keys that may sign treasury notes.
    TreasuryKeys(Vec<Point>),
    /// Replaces the keys that may only read the feeds.
    FeedKeys(Vec<Point>),
    /// Lists an operator, unless one of that name is listed.
    AddOperator(NamedOperator),
    /// Revokes the operator of this name, if there is one.
    RemoveOperator(String),
    /// Has every node run another program.
    Switch {
        /// A number that is not above the last one's is raised.
        switch: Switch,
        /// The highest id among the nodes that were given the program. A later node could not follow, and would hold the rest up.
        last_checked: NodeId,
    },
    /// Rules out the archive's keys below this number.
    RetireArchiveKeys(u32),
    /// Replaces the certificate authorities. The leader refuses any that are not newer than its own.
    Authorities(Authorities),
    /// Revokes the keysets of every seed but the active one, and the key that signs receipts.
    Revoke {
        /// The active seed.
        keep: Fingerprint,
        /// The key for receipts that follows from it.
        receipt_key: Point,
    },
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
        let operators = || view.controls.operators.iter().cloned();
        let is_listed = |name: &str| operators().any(|it| it.name == name);
        Ok(match *self {
            Self::Reseed(seed) if view.active_epoch().seed == seed => None,
            Self::Reseed(seed) if view.epochs.iter().any(|epoch| epoch.seed == seed) => {
                return Err(Error::Refused(format!("the bank has left the seed {seed} behind; make a new one")));
            }
            Self::Reseed(seed) => Some(Command::Reseed(seed)),
            Self::GiveUpSeed(seed) if view.epochs.iter().all(|epoch| epoch.seed != seed) => {
                return Err(Error::Refused(format!("no keyset has the seed {seed}")));
            }
            Self::GiveUpSeed(seed) => (!view.controls.lost_seeds.contains(&seed)).then_some(Command::GiveUpSeed(seed)),
            Self::Freeze { epoch, frozen } => {
                let found = view.epoch(epoch).ok_or_else(|| Error::Refused(format!("there is no epoch {epoch}")))?;
                (found.frozen != frozen).then_some(Command::Freeze { epoch, frozen })
            }
            Self::TreasuryKeys(ref keys) => (view.treasury_keys != *keys).then(|| Command::TreasuryKeys(keys.clone())),
            Self::Revoke { keep, receipt_key } => {
                view.check_revocation(keep).map_err(Error::Refused)?;
                let is_done = view.epochs.iter().all(|epoch| epoch.revoked || epoch.seed == keep);
                (!is_done || view.receipt_key() != receipt_key).then_some(Command::Revoke { keep, receipt_key })
            }
            Self::Terms(ref terms) => (view.terms != **terms).then(|| Command::SetTerms(terms.clone())),
            Self::Pause { service, paused } => {
                (view.paused.contains(&service) != paused).then_some(Command::Pause { service, paused })
            }
            Self::FeedKeys(ref keys) => (view.controls.feed_keys != *keys).then(|| Command::FeedKeys(keys.clone())),
            Self::AddOperator(ref new) => {
                (!is_listed(&new.name)).then(|| Command::Operators(operators().chain([new.clone()]).collect()))
            }
            Self::RemoveOperator(ref name) => {
                is_listed(name).then(|| Command::Operators(operators().filter(|it| it.name != *name).collect()))
            }
            Self::Switch { switch: Switch { number, to, release }, last_checked } => {
                let last = view.controls.switch.as_ref();
                if last.is_some_and(|last| (last.to, last.release) == (to, release)) {
                    return Ok(None);
                }
                if let Some(new) = view.members.iter().chain(&view.registry.enrolled).find(|it| it.id > last_checked) {
                    return Err(Error::Refused(format!("{} was added meanwhile, so no node was switched", new.name)));
                }
                let number = number.max(last.map_or(0, |last| last.number.saturating_add(1)));
                Some(Command::Switch(Switch { number, to, release }))
            }
            Self::RetireArchiveKeys(below) => {
                (view.controls.archive_key_min.max(1) < below).then_some(Command::RetireArchiveKeys(below))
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
        self.step_without(&BTreeSet::new(), bank, cx)
    }
}

/// A change that does not wait for the spare signers of these names while they are stopped.
///
/// A signer that starts without the bank's seed signs nothing until its bundle has it.
#[derive(Debug)]
pub struct WithoutSpares(pub Change, pub BTreeSet<String>);

impl Procedure for WithoutSpares {
    type Output = ();

    fn step(&mut self, bank: &mut Survey, cx: &mut Context<NoJob>) -> Result<Step<()>, Error> {
        self.0.step_without(&self.1, bank, cx)
    }
}

impl Change {
    fn step_without(
        &self,
        spares: &BTreeSet<String>,
        bank: &mut Survey,
        cx: &mut Context<NoJob>,
    ) -> Result<Step<()>, Error> {
        let Some(view) = bank.view() else { return Ok(Step::waiting_for_leader(bank)) };
        let Some(command) = self.command(view)? else { return Ok(Step::Done(())) };
        if let Command::Reseed(seed) = &command {
            let lacking: Vec<&str> = view
                .members_with(Role::Signer)
                .filter(|signer| {
                    bank.signer(signer.id).map_or(!spares.contains(&signer.name), |pong| !pong.seeds.contains(seed))
                })
                .map(|signer| signer.name.as_str())
                .collect();
            if !lacking.is_empty() {
                return Ok(Step::waiting(format!("waiting for the new seed to be on {}", lacking.join(", "))));
            }
        }
        if let Command::GiveUpSeed(seed) = &command {
            for signer in view.members_with(Role::Signer) {
                let (name, pong) = (&signer.name, bank.signer(signer.id));
                let Some(pong) = pong else { return Ok(Step::waiting(format!("asking {name} for its seeds"))) };
                if pong.seeds.contains(seed) {
                    let advice = "give its data folder to `tallow import-seeds`";
                    return Err(Error::Refused(format!("{name} has the seed {seed}; {advice}")));
                }
            }
        }
        bank.propose(command, cx);
        Ok(Step::waiting("committing the change"))
    }
}

/// A change of the treasury's keys or those of the feeds, made with the treasury's present key in place of the vault.
#[derive(Debug)]
pub struct WithConsent {
    /// The change.
    pub change: Change,
    /// That key.
    pub key: SecretKey,
}

impl Procedure for WithConsent {
    type Output = ();

    fn step(&mut self, bank: &mut Survey, cx: &mut Context<NoJob>) -> Result<Step<()>, Error> {
        let Some((leader, status)) = bank.leader() else { return Ok(Step::waiting_for_leader(bank)) };
        let view = &status.ledger.view;
        let Some(command) = self.change.command(view)? else { return Ok(Step::Done(())) };
        let consent = Hex(self.key.sign(&tallow_protocol::consent_digest(view.charter.bank, view.edition(), &command)));
        bank.order(leader, Action::ProposeWithConsent { version: view.version, command, consent }, cx);
        Ok(Step::waiting("committing the change"))
    }
}
