//! The operator, who runs the real procedures in the middle of everything else, and runs them again until they work.

use crate::world::{Death, Input};
use crate::{Breach, Dice, World};
use fastrand::Rng;
use std::collections::VecDeque;
use std::time::Duration;
use tallow_admin::{
    Applicant, Audit, AuditReport, Change, ChangeMembers, ChangeStores, Enrol, Error, Instruct, ReadStatements,
    ReplaceSequencer, Verdict, WithConsent,
};
use tallow_cashu::{Hex, treasury::Statement};
use tallow_protocol::{
    Attribution, EpochNumber, EpochState, Limits, Member, NamedOperator, NodeId, Role, Schedule, Service, Switch,
    Terms, View,
};
use tallow_signer::seed_fingerprint;

pub(crate) struct Operator {
    mix: Vec<(Wish, u32)>,
    /// What is left to do. The first is under way.
    tasks: VecDeque<Task>,
    /// The command that is working on the first task.
    admin: Option<NodeId>,
    /// How many histories there were when it began.
    branches_before: usize,
    /// Whether a recovered bank's log time has been an epoch behind some sequencer's clock since it began.
    has_met_lag: bool,
    rests_until: Duration,
    reseeds: u64,
}

#[derive(Clone, Copy, Debug)]
enum Wish {
    HandOver,
    ReplaceSequencer,
    AddStore,
    RemoveStore,
    ReplaceStore,
    ReplaceSigner,
    Reseed,
    Revoke,
    Freeze,
    ChangeTreasuryKey,
    ChangeFeedKey,
    Hire,
    Upgrade,
    Pause,
    Limit,
    Reprice,
    Statements,
    Audit,
}

#[derive(Clone, Debug)]
enum Task {
    HandOver(NodeId),
    /// Takes an id for a new node, which may then replace another.
    Enrol(Applicant, Option<NodeId>),
    /// Adds a node, removes one, or both. They have this role.
    Staff(Role, Option<Member>, Option<NodeId>),
    Reseed(u64),
    /// Revokes the seeds before this one.
    Revoke(u64),
    Freeze(EpochNumber, bool),
    TreasuryKey(u64),
    /// A change of the controls, with the lowest role that may make it.
    Control(Role, Change),
    Pause(Service, bool),
    Limit(Limits),
    /// Sets the fee and the schedule.
    Reprice(u64, Schedule),
    Statements,
    /// An audit must never fail. The last one must also pass, which one among faults need not.
    Audit {
        last: bool,
    },
}

impl Operator {
    pub fn new(random: &mut Rng) -> Self {
        use Wish::*;
        let staffing = [ReplaceSequencer, AddStore, RemoveStore, ReplaceStore, ReplaceSigner];
        let wishes = staffing.into_iter().chain([
            Reseed,
            Revoke,
            Freeze,
            ChangeTreasuryKey,
            ChangeFeedKey,
            Hire,
            Upgrade,
            Pause,
            Limit,
            Reprice,
            Statements,
            Audit,
        ]);
        let mix = wishes.map(|wish| (wish, random.pick(&[0, 1, 4]))).chain([(HandOver, 1)]).collect();
        Self {
            mix,
            tasks: VecDeque::new(),
            admin: None,
            branches_before: 1,
            has_met_lag: false,
            rests_until: Duration::ZERO,
            reseeds: 0,
        }
    }

    /// What is still to be done, if anything.
    pub fn unfinished(&self) -> Option<String> {
        self.tasks.front().map(|task| format!("the operator is still at {task:?}"))
    }

    pub fn order_last_audit(&mut self) {
        self.tasks.extend([Task::Audit { last: true }, Task::Statements]);
    }

    /// Takes on something new, or if busy may interrupt its command.
    pub fn act(&mut self, world: &mut World) -> Option<()> {
        if !self.tasks.is_empty() {
            world.end(self.admin?, Death::Kill);
            return Some(());
        }
        self.take_on(world.random.weighted(&self.mix), world)
    }

    /// Begins to replace a voter or to move ranges, unless it is busy.
    pub fn change_nodes(&mut self, world: &mut World) {
        if self.tasks.is_empty() {
            self.take_on(
                world.random.pick(&[
                    Wish::ReplaceSequencer,
                    Wish::ReplaceSequencer,
                    Wish::AddStore,
                    Wish::ReplaceStore,
                ]),
                world,
            );
        }
    }

    /// Begins to replace a voter, unless it is busy.
    pub fn replace_sequencer(&mut self, world: &mut World) {
        if self.tasks.is_empty() {
            self.take_on(Wish::ReplaceSequencer, world);
        }
    }

    /// Begins to rotate the seed, unless it is busy.
    pub fn reseed(&mut self, world: &mut World) {
        if self.tasks.is_empty() {
            if world.random.bool() {
                self.take_on(Wish::Reprice, world);
            }
            self.take_on(world.random.pick(&[Wish::Reseed, Wish::Revoke]), world);
        }
    }

    /// Sets out to bring in a store, and perhaps to make one change of each other kind, unless it is busy.
    pub fn replace_several(&mut self, world: &mut World) {
        if self.tasks.is_empty() {
            self.take_on(world.random.pick(&[Wish::AddStore, Wish::ReplaceStore]), world);
            for wish in
                [Wish::ReplaceSequencer, Wish::ReplaceSigner, Wish::Reprice, Wish::Reseed, Wish::ChangeTreasuryKey]
            {
                if world.random.percent(30) {
                    self.take_on(wish, world);
                }
            }
        }
    }

    /// Leaves the bank alone until then, whatever changes it has lost.
    pub fn rest_until(&mut self, until: Duration) {
        self.rests_until = until;
    }

    pub fn is_changing_nodes(&self) -> bool {
        matches!(self.tasks.front(), Some(Task::Staff(Role::Sequencer | Role::Store, ..)))
    }

    fn take_on(&mut self, wish: Wish, world: &mut World) -> Option<()> {
        let role = match wish {
            Wish::AddStore | Wish::RemoveStore | Wish::ReplaceStore => Role::Store,
            Wish::ReplaceSigner => Role::Signer,
            _ => Role::Sequencer,
        };
        let candidates = world.ids(|member| member.role == role);
        let old = world.nodes[&world.random.pick(&candidates)].member.clone();
        let task = match wish {
            Wish::HandOver => Task::HandOver(world.observer.leader().filter(|leader| candidates.contains(leader))?),
            Wish::AddStore => Task::Enrol(applicant_like(&old, world), None),
            Wish::RemoveStore => {
                let others = world.ids(|member| member.role == role && member.zone == old.zone && member.id != old.id);
                Task::Staff(role, None, Some(others.first().map(|_| old.id)?))
            }
            Wish::ReplaceSequencer | Wish::ReplaceStore | Wish::ReplaceSigner => {
                Task::Enrol(applicant_like(&old, world), Some(old.id))
            }
            Wish::Revoke => {
                self.take_on(Wish::Reseed, world);
                Task::Revoke(self.reseeds)
            }
            Wish::Reseed => {
                self.reseeds += 1;
                // Signers start with one spare seed. They must be restarted to get any more.
                if self.reseeds >= world.seeds {
                    world.seeds += 1;
                    world
                        .ids(|member| member.role == Role::Signer)
                        .into_iter()
                        .for_each(|id| world.give(id, Input::Stop));
                }
                Task::Reseed(self.reseeds)
            }
            Wish::Freeze => {
                let age = world.random.u32(..=1) as usize;
                let epochs = &world.log().view().epochs;
                let epoch = epochs[epochs.len().saturating_sub(2 + age)].number;
                self.tasks.push_back(Task::Freeze(epoch, true));
                Task::Freeze(epoch, false)
            }
            Wish::ChangeTreasuryKey => Task::TreasuryKey(world.treasury + 1),
            Wish::ChangeFeedKey => Task::Control(Role::Vault, Change::FeedKeys(vec![Hex([world.random.u8(..); 33])])),
            Wish::Hire => {
                let id = NodeId(world.random.u32(NamedOperator::IDS));
                let hired = NamedOperator { id, name: id.to_string() };
                self.tasks.push_back(Task::Control(Role::Vault, Change::AddOperator(hired)));
                Task::Control(Role::Vault, Change::RemoveOperator(id.to_string()))
            }
            Wish::Upgrade => {
                let (number, to) = (world.wall_clock().as_secs(), Hex(world.random.u128(..).to_le_bytes()));
                Task::Control(
                    Role::Operator,
                    Change::Switch {
                        switch: Switch { number, to, release: Default::default() },
                        last_checked: NodeId(u32::MAX),
                    },
                )
            }
            Wish::Pause => {
                let service = world.random.pick(&[Service::Deposits, Service::Payouts]);
                self.tasks.push_back(Task::Pause(service, true));
                Task::Pause(service, false)
            }
            Wish::Limit => {
                let owed = world.log().ledger().liabilities() as u64;
                let [deposit, payout, issue, outstanding] =
                    [0, 0, 0, owed].map(|base| world.random.bool().then(|| base + world.random.u64(..20)));
                self.tasks.push_back(Task::Limit(Limits { deposit, payout, issue, outstanding }));
                Task::Limit(Limits::default())
            }
            Wish::Reprice if world.setup.has_gentle_terms => {
                Task::Reprice(world.setup.fee_ppk * world.random.u64(..=2) / 2, world.setup.schedule)
            }
            Wish::Reprice => {
                let first = world.setup.schedule;
                let [active, spendable] = [first.active, first.spendable].map(|it| it + world.random.u64(..3));
                Task::Reprice(world.random.pick(&[0, 100, 1000]), Schedule { active, spendable, ..first })
            }
            Wish::Statements => Task::Statements,
            Wish::Audit => Task::Audit { last: false },
        };
        world.coverage.hit(&format!("operator: {wish:?}"));
        self.tasks.push_back(task);
        Some(())
    }

    /// A change that the operator has made and the bank has since lost with its history, as `tallow apply` would find.
    fn find_lost_change(&self, world: &World) -> Option<Task> {
        let view = world.log().view();
        let is_ordered = |wanted: &dyn Fn(&Task) -> bool| self.tasks.iter().any(wanted);
        let has_key = view.treasury_keys.contains(&Hex(world.treasury_key().public()));
        if !has_key && !is_ordered(&|task| matches!(task, Task::TreasuryKey(_))) {
            return Some(Task::TreasuryKey(world.treasury));
        }
        if let Some(epoch) = view.epochs.iter().find(|epoch| epoch.frozen).map(|epoch| epoch.number)
            && !is_ordered(&|task| matches!(task, Task::Freeze(ordered, false) if *ordered == epoch))
        {
            return Some(Task::Freeze(epoch, false));
        }
        if let Some(&service) = view.paused.first()
            && !is_ordered(&|task| matches!(task, Task::Pause(ordered, false) if *ordered == service))
        {
            return Some(Task::Pause(service, false));
        }
        if view.terms.limits != Limits::default() && !is_ordered(&|task| matches!(task, Task::Limit(_))) {
            return Some(Task::Limit(Limits::default()));
        }
        let is_in_hand = |id: NodeId| {
            is_ordered(
                &|task| matches!(task, Task::Staff(_, new, old) if [new.as_ref().map(|new| new.id), *old].contains(&Some(id))),
            )
        };
        let unlisted = world.ids(|member| view.member(member.id).is_none() && !is_in_hand(member.id));
        let new = unlisted.first().map(|id| world.nodes[id].member.clone());
        let is_like = |old: &&Member| new.as_ref().is_none_or(|new| (new.role, &new.zone) == (old.role, &old.zone));
        let old =
            view.members.iter().filter(is_like).find(|old| world.nodes.get(&old.id).is_some_and(|node| node.retired));
        let is_repeated = is_ordered(
            &|task| matches!(task, Task::Staff(_, _, Some(id)) | Task::Enrol(_, Some(id)) if Some(*id) == old.map(|it| it.id)),
        );
        let role = new.as_ref().or(old).filter(|_| !is_repeated)?.role;
        // A recovery may have made a voter of the new sequencer, and left the old one on the list.
        let is_heir =
            |it: &Member, old: &Member| (it.role, &it.zone) == (old.role, &old.zone) && view.member(it.id).is_some();
        let heir = old.and_then(|old| world.ids(|it| is_heir(it, old)).pop());
        let new = new.or(heir.filter(|_| role == Role::Sequencer).map(|id| world.nodes[&id].member.clone()));
        // A zone's sequencer or last store can go only once the task in hand has added another.
        let must_wait = new.is_none()
            && (role == Role::Sequencer || role == Role::Store && old.is_some_and(|old| is_last_store(old.id, view)));
        (!must_wait).then(|| Task::Staff(role, new, old.map(|old| old.id)))
    }

    pub fn poll(&mut self, world: &mut World) {
        // A recovery takes no treasury key that only the archive knows, and says to rotate it.
        let may_lack_change = world.observer.tree.branches.len() > 1 || world.log().view().treasury_keys.is_empty();
        // After a loss it also keeps a freeze that any log has, and says so.
        let has_thaw = self.tasks.iter().any(|task| matches!(task, Task::Freeze(_, false)));
        let is_left_frozen = !has_thaw && world.log().view().epochs.iter().any(|epoch| epoch.frozen);
        let has_loss = || !world.log().ledger_at(world.log().position()).losses.is_empty();
        let may_lack_change = may_lack_change || is_left_frozen && has_loss();
        if self.admin.is_none() && may_lack_change && world.now() >= self.rests_until {
            self.rests_until = world.now() + Duration::from_millis(100);
            self.find_lost_change(world).into_iter().for_each(|task| self.tasks.push_front(task));
            if !self.tasks.is_empty() {
                self.rests_until = world.now();
            }
        }
        let Some(task) = self.tasks.front().filter(|_| world.now() >= self.rests_until) else { return };
        let Some(admin) = self.admin else {
            tracing::info!("the operator runs {task:?} at {:?}", world.now());
            (self.admin, self.branches_before) = (Some(task.begin(world)), world.observer.tree.branches.len());
            self.has_met_lag = is_an_epoch_behind(world);
            return;
        };
        self.has_met_lag |= matches!(task, Task::Reseed(_) | Task::Reprice(..)) && is_an_epoch_behind(world);
        let Some(conclusion) = world.conclusions.remove(&admin) else { return };
        (self.admin, self.rests_until) = (None, world.now() + world.random.millis(10, 400));
        tracing::info!("{task:?} ends at {:?}: {:?}", world.now(), conclusion.as_ref().err());
        match (conclusion, task) {
            // A node whose enrolment was lost with the history may have been revoked since, and then needs a new id.
            (Err(Error::Refused(_)), &Task::Staff(_, Some(ref new), old))
                if world.observer.tree.branches.len() > 1
                    && world
                        .log()
                        .view()
                        .registry
                        .check_ids(std::slice::from_ref(new), &world.log().view().members)
                        .is_err() =>
            {
                finish_staffing(Some(new.id), world);
                self.tasks[0] = Task::Enrol(applicant_like(new, world), old);
                return;
            }
            // The history that moved to that seed has been lost.
            (Err(Error::Refused(_)), &Task::Revoke(index))
                if world
                    .observer
                    .tree
                    .branches
                    .iter()
                    .any(|log| log.view().active_epoch().seed != seed_fingerprint(&world.setup.coin_seed(index))) => {}
            // The history that opened the epoch has been lost.
            (Err(Error::Refused(_)), &Task::Freeze(number, _))
                if world
                    .observer
                    .tree
                    .undone_steps()
                    .iter()
                    .any(|(epoch, _)| (epoch.number, epoch.state) == (number, EpochState::Issuing)) => {}
            // The history that listed the old sequencer has been lost, so the new one takes over from the one that is listed.
            (Err(Error::Refused(_)), &Task::Staff(Role::Sequencer, Some(ref new), Some(old)))
                if world.observer.tree.branches.len() > 1 && world.log().view().member(old).is_none() =>
            {
                finish_staffing(Some(old), world);
                let mut listed = world.log().view().members_with(Role::Sequencer);
                let old = listed.find(|it| it.zone == new.zone && it.id != new.id).map_or(old, |it| it.id);
                self.tasks[0] = Task::Staff(Role::Sequencer, Some(new.clone()), Some(old));
                return;
            }
            // The history that gave the zone its other store has been lost.
            (Err(Error::Refused(_)), &Task::Staff(Role::Store, None, Some(old)))
                if world.observer.tree.branches.len() > 1 && is_last_store(old, world.log().view()) => {}
            // A leader that was resumed from an image has not heard of the new node. A refusal that lasts still fails the run.
            (Err(Error::Refused(_)), Task::Staff(Role::Sequencer, ..)) if world.has_resumed_process => {
                return world.coverage.hit("operator: refused by a resumed leader");
            }
            // Log time catches up after a restore, or is confirmed. A refusal that lasts still fails the run.
            (Err(Error::Refused(reason)), Task::Reseed(_) | Task::Reprice(..))
                if reason.contains("confirm-time") && self.has_met_lag =>
            {
                world.observer.outage.wants_time = true;
                return world.coverage.hit("operator: a new seed waits for log time");
            }
            // The bank has moved the ranges of a store that was silent. A refusal that lasts still fails the run.
            (Err(Error::Refused(reason)), Task::Staff(Role::Store, ..))
                if reason.contains("healing") && world.setup.heal_after.is_some() =>
            {
                return world.coverage.hit("operator: a change of stores met a healing");
            }
            // An audit that began before the region was lost may reach the restored bank. A refusal that lasts still fails the run.
            (Err(Error::Refused(reason)), Task::Audit { .. })
                if reason.contains("still restoring") && world.setup.newest_first =>
            {
                return world.coverage.hit("operator: an audit met a restore");
            }
            (Err(Error::Refused(reason)), _) => {
                return world.fail(Breach::WrongAnswer.because(format!("{task:?} was refused: {reason}")));
            }
            (Err(_), _) => return world.coverage.hit("operator: ran a procedure again"),
            (Ok(output), Task::Audit { last }) => {
                let report: Box<AuditReport> = output.downcast().expect("an audit gives a report");
                world.coverage.hit(&format!("operator: audit {:?}", report.verdict));
                report.oldest_check_seconds.iter().for_each(|_| world.coverage.hit("operator: audit of summaries"));
                match report.verdict {
                    // It may have counted one position in two histories, which do differ. The next must not fail.
                    Verdict::Fail if world.observer.tree.branches.len() > self.branches_before => return,
                    Verdict::Fail => return world.fail(Breach::Audit.because(report.failures.join("; "))),
                    // The audit itself may be what comes upon a flipped bit. Once that is repaired it must pass.
                    Verdict::Unknown if *last => return tracing::info!("the audit has doubts: {:?}", report.doubts),
                    _ => {}
                }
            }
            (Ok(output), &Task::Enrol(_, old)) => {
                let new = output.downcast::<Vec<Member>>().expect("an enrolment gives members").remove(0);
                rack(&new, world);
                self.tasks[0] = Task::Staff(new.role, Some(new), old);
                return;
            }
            (Ok(output), Task::Statements) => {
                let days: Box<Vec<Statement>> = output.downcast().expect("it gives statements");
                world.coverage.add("operator: closed days stated", days.iter().filter(|day| day.closed).count() as u64);
                world.observer.check_statements(&days).unwrap_or_else(|violation| world.fail(violation));
            }
            (Ok(_), Task::TreasuryKey(index)) => world.treasury = *index,
            (Ok(_), Task::Staff(_, _, old)) => finish_staffing(*old, world),
            (Ok(_), Task::Control(..)) if world.observer.tree.branches.len() == 1 => check_attribution(world),
            (Ok(_), _) => {}
        }
        self.tasks.pop_front();
    }
}

impl Task {
    fn begin(&self, world: &mut World) -> NodeId {
        match self.clone() {
            Self::HandOver(id) => world.administer_as(Role::Operator, Instruct::hand_over(id)),
            Self::Enrol(new, _) => {
                // The log alone must keep ids apart, unless a disaster may have cut it short.
                let on_file = world.nodes.values().map(|node| &node.member).filter(|member| !member.role.is_command());
                let last_id = on_file.map(|member| member.id).max().filter(|_| world.setup.disaster.is_some());
                let last_id_on_file = last_id.unwrap_or(NodeId(0));
                world.administer_as(
                    Role::Operator,
                    Enrol { applicants: vec![new], call_off: Vec::new(), last_id_on_file },
                )
            }
            Self::Staff(Role::Sequencer, Some(new), Some(old)) => {
                world.administer_as(Role::Operator, ReplaceSequencer::new(old, new))
            }
            Self::Staff(Role::Store, new, old) => {
                world.administer_as(Role::Operator, ChangeStores::new(Vec::from_iter(new), Vec::from_iter(old)))
            }
            Self::Staff(_, new, old) => world
                .administer_as(Role::Operator, ChangeMembers { add: Vec::from_iter(new), remove: Vec::from_iter(old) }),
            Self::Reseed(index) => world.administer(Change::Reseed(seed_fingerprint(&world.setup.coin_seed(index)))),
            Self::Freeze(epoch, frozen) => world.administer_as(Role::Operator, Change::Freeze { epoch, frozen }),
            Self::TreasuryKey(index) => {
                let change = Change::TreasuryKeys(vec![Hex(world.setup.treasury_key(index).public())]);
                // A disaster may take the bank back to a key that the treasury no longer uses.
                if world.setup.disaster.is_some() || world.random.bool() {
                    return world.administer(change);
                }
                world.administer_as(Role::Operator, WithConsent { change, key: world.treasury_key() })
            }
            Self::Control(role, change) => world.administer_as(role, change),
            Self::Audit { last: false } if world.random.bool() => world.administer_as(Role::Auditor, Audit::new()),
            Self::Pause(service, paused) => world.administer_as(Role::Operator, Change::Pause { service, paused }),
            Self::Limit(limits) => {
                world.administer(Change::Terms(Terms { limits, ..world.log().view().terms.clone() }.into()))
            }
            Self::Reprice(fee_ppk, schedule) => {
                world.administer(Change::Terms(Terms { fee_ppk, schedule, ..world.log().view().terms.clone() }.into()))
            }
            Self::Revoke(index) => {
                let keep = seed_fingerprint(&world.setup.coin_seed(index));
                let receipt_key = world.setup.secrets(world.seeds).receipt_key_of(keep).expect("the vault has it");
                world.administer(Change::Revoke { keep, receipt_key })
            }
            Self::Statements => world.administer_as(Role::Auditor, ReadStatements::new(None, None)),
            Self::Audit { last } => world.administer(if last { Audit::recounting() } else { Audit::new() }),
        }
    }
}

/// The log names somebody for the change that has just been made, and only ever a command that may change the bank.
fn check_attribution(world: &mut World) {
    let (ledger, commands) = (world.log().ledger(), world.nodes.values().filter(|it| it.member.role > Role::Auditor));
    let names: Vec<_> = commands.map(|command| ledger.view.controls.name_of(command.member.id)).collect();
    let healing = ["began to restore the copies of ", "called off the moves to ", "answer for what it has copied"];
    let is_healing =
        |it: &Attribution| it.operator == Attribution::BANK && healing.iter().any(|words| it.change.contains(words));
    let ordered = ledger.changes.latest.iter().map(|it| &it.attribution).filter(|it| !is_healing(it));
    let (recoveries, changes): (Vec<_>, Vec<_>) = ordered.partition(|it| it.change.starts_with("recovered"));
    let admin = ledger.view.controls.name_of(tallow_protocol::ADMIN);
    let is_named = changes.iter().all(|it| names.contains(&it.operator));
    if changes.is_empty() || !is_named || recoveries.iter().any(|it| it.operator != admin) {
        world.fail(Breach::WrongAnswer.because("the log does not say who made a change"));
    }
}

fn is_last_store(id: NodeId, view: &View) -> bool {
    let is_alone = |store: &Member| view.members_with(Role::Store).all(|it| it.id == id || it.zone != store.zone);
    view.member(id).is_some_and(is_alone)
}

/// Copies the new list of members to every machine, for its next start, and retires the old one.
fn finish_staffing(old: Option<NodeId>, world: &mut World) {
    if let Some(old) = old {
        world.node(old).retired = true;
        // An operator may forget to switch it off.
        if world.random.percent(70) {
            world.end(old, Death::PowerLoss);
        }
    }
    let ids = world.ids(|_| true);
    let members: Vec<_> = ids.iter().map(|id| world.nodes[id].member.clone()).collect();
    ids.into_iter().for_each(|id| world.node(id).contacts.clone_from(&members));
}

/// A new machine with the role and zone of `like`.
fn applicant_like(like: &Member, world: &World) -> Applicant {
    let name = format!("new-{}-{}", like.role.name(), world.nodes.len());
    Applicant { address: format!("{name}.invalid:1"), name, role: like.role, zone: like.zone.clone() }
}

/// Racks and starts it.
fn rack(new: &Member, world: &mut World) {
    if world.nodes.contains_key(&new.id) {
        return world.fail(Breach::Readmitted.because(format!("a second node was given the id {}", new.id)));
    }
    let mut contacts = world.log().view().members.clone();
    contacts.push(new.clone());
    world.add_node(new.clone(), contacts);
}

fn is_an_epoch_behind(world: &World) -> bool {
    let (view, sequencers) = (world.log().view(), world.ids(|member| member.role == Role::Sequencer));
    let wall = sequencers.iter().map(|id| world.nodes[id].clock.wall(world.now()).as_secs()).max();
    view.generation.number > 0 && wall >= view.epochs.last().map(|epoch| epoch.starts_at)
}
