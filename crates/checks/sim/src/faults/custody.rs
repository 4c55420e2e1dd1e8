//! Operators with copies of the vault of any age, who work at the same time, and old bundles.
//!
//! They run the real procedures and the real check of a vault. Certificates are modelled by their ids and by the
//! fingerprints of their authorities. The checks keep their own record of what was revoked, and do not rely on the log's.

use crate::report::require;
use crate::world::Death;
use crate::{Breach, Dice, Violation, World};
use std::collections::{BTreeMap, BTreeSet};
use tallow_admin::{Applicant, Change, ChangeMembers, Enrol, Evidence, Holdings, ReadView};
use tallow_cashu::Hex;
use tallow_protocol::{Authorities, Fingerprint, Member, NodeId, Position, Role, View};
use tallow_signer::seed_fingerprint;

const COMMANDS_MAX: usize = 4;

#[derive(Default)]
pub(crate) struct Custody {
    /// Every state that a vault has been in, oldest first. Any of them can be restored.
    backups: Vec<Holdings>,
    /// The commands that are running, by the machine that each runs on.
    commands: BTreeMap<NodeId, Stage>,
    /// Each gateway for which a certificate was made. None is ever started.
    certified: Vec<Member>,
    names_made: u32,
    /// The version of the view in which `listed` and `trusted` were last looked up.
    version: Position,
    listed: BTreeSet<NodeId>,
    trusted: Vec<Fingerprint>,
    removed: BTreeSet<NodeId>,
    retired: BTreeSet<Fingerprint>,
}

/// What a command is waiting for.
enum Stage {
    /// The view against which this vault is checked. The bank had these seeds and retired authorities at the start.
    Check(Holdings, Vec<Fingerprint>, BTreeSet<Fingerprint>),
    Enrol,
    /// Anything whose result leads to no further step.
    Last,
}

impl Custody {
    /// The log is the authority on ids and revocations, so a disaster that loses history may lose those too.
    fn is_judged(world: &World) -> bool {
        world.setup.disaster.is_none()
    }

    /// Starts or interrupts a command, or copies an old bundle to a node.
    pub fn act(&mut self, world: &mut World) -> Option<()> {
        Self::is_judged(world).then_some(())?;
        if self.commands.len() >= COMMANDS_MAX {
            let running: Vec<_> = self.commands.keys().copied().collect();
            let admin = world.random.pick(&running);
            world.end(admin, Death::Kill);
            return Some(());
        }
        match world.random.u8(..8) {
            // Two at a time, since they seldom overlap by chance.
            0 | 1 => (0..2).for_each(|_| self.enrol(world)),
            2 | 3 => self.list_or_remove(world)?,
            4 => self.copy_old_bundle(world)?,
            _ => (0..2).for_each(|_| self.use_vault(world)),
        }
        Some(())
    }

    fn enrol(&mut self, world: &mut World) {
        self.names_made += 1;
        let (name, zone) = (format!("extra-{}", self.names_made), world.genesis.members[0].zone.clone());
        let applicants = vec![Applicant { address: format!("{name}.invalid:1"), name, role: Role::Gateway, zone }];
        let call_off = self.any_certified(world).filter(|_| world.random.bool()).map(|node| node.id);
        // The operator's files may be of any age.
        let last_id_on_file = self.any_certified(world).map_or(NodeId(0), |node| node.id);
        let admin = world.administer(Enrol { applicants, call_off: Vec::from_iter(call_off), last_id_on_file });
        self.commands.insert(admin, Stage::Enrol);
    }

    /// The operator may have been away for any time, so the node may have been listed and removed meanwhile.
    fn list_or_remove(&mut self, world: &mut World) -> Option<()> {
        let node = self.any_certified(world)?;
        let change = match self.listed.contains(&node.id) {
            true => ChangeMembers { add: Vec::new(), remove: vec![node.id] },
            false => ChangeMembers { add: vec![node], remove: Vec::new() },
        };
        self.commands.insert(world.administer(change), Stage::Last);
        Some(())
    }

    fn any_certified(&self, world: &mut World) -> Option<Member> {
        self.certified.get(world.random.usize(..self.certified.len().max(1))).cloned()
    }

    fn any_backup(&self, world: &mut World) -> Option<Holdings> {
        self.backups.get(world.random.usize(..self.backups.len().max(1))).cloned()
    }

    fn use_vault(&mut self, world: &mut World) {
        let seeds = (0..world.seeds).map(|index| seed_fingerprint(&world.setup.coin_seed(index))).collect();
        if self.backups.is_empty() {
            let authorities = Authorities::sole(Hex([0; 16]), 0);
            let first = vec![world.genesis.active_epoch().seed];
            self.backups.push(Holdings { seeds: first, authority_keys: authorities.trusted.clone(), authorities });
        }
        let vault = match self.any_backup(world).filter(|_| world.random.percent(40)) {
            Some(old) => old,
            None => {
                let authority_keys = (0..=self.backups.len() as u128).map(|index| Hex(index.to_le_bytes())).collect();
                let mut authorities = self.backups[0].authorities.clone();
                authorities.merge(&world.log().view().registry.access.authorities);
                Holdings { seeds, authority_keys, authorities }
            }
        };
        let in_use = world.log().view().epochs.iter().map(|epoch| epoch.seed).collect();
        self.commands.insert(world.administer(ReadView), Stage::Check(vault, in_use, self.retired.clone()));
    }

    fn copy_old_bundle(&self, world: &mut World) -> Option<()> {
        let (bundled, ids) = (self.any_backup(world)?.authorities, world.ids(|_| true));
        let id = world.random.pick(&ids);
        let known = &mut world.node(id).access.authorities;
        let before = known.clone();
        known.merge(&bundled);
        let is_revived = |it: &Fingerprint| self.retired.contains(it) && !before.trusted.contains(it);
        if before.version > bundled.version && known.trusted.iter().any(is_revived) {
            world.fail(Breach::Readmitted.because(format!("an old bundle made node {id} trust a retired authority")));
        }
        Some(())
    }

    pub fn poll(&mut self, world: &mut World) {
        if !Self::is_judged(world) {
            return;
        }
        if let Err(violation) = self.watch(world.log().view()).and_then(|()| self.carry_on(world)) {
            world.fail(violation);
        }
    }

    /// Checks that nothing which has left the view comes back.
    fn watch(&mut self, view: &View) -> Result<(), Violation> {
        if view.version == self.version && !self.listed.is_empty() {
            return Ok(());
        }
        let listed: BTreeSet<_> = view.members.iter().map(|member| member.id).collect();
        let trusted = view.registry.access.authorities.trusted.clone();
        self.removed.extend(self.listed.difference(&listed));
        self.retired.extend(self.trusted.iter().filter(|authority| !trusted.contains(authority)));
        require!(self.removed.is_disjoint(&listed), Readmitted, "one of the removed {:?} is listed", self.removed);
        require!(self.removed.is_subset(&view.registry.access.revoked), Readmitted, "a removed node is not revoked");
        require!(trusted.iter().all(|it| !self.retired.contains(it)), Readmitted, "a retired authority is trusted");
        (self.version, self.listed, self.trusted) = (view.version, listed, trusted);
        Ok(())
    }

    fn carry_on(&mut self, world: &mut World) -> Result<(), Violation> {
        let Some(&admin) = self.commands.keys().find(|admin| world.conclusions.contains_key(admin)) else {
            return Ok(());
        };
        match (self.commands.remove(&admin), world.conclusions.remove(&admin)) {
            (Some(Stage::Enrol), Some(Ok(output))) => {
                for node in *output.downcast::<Vec<Member>>().expect("an enrolment gives members") {
                    let is_taken =
                        world.nodes.contains_key(&node.id) || self.certified.iter().any(|it| it.id == node.id);
                    require!(!is_taken, Readmitted, "a second certificate was made for the id {}", node.id);
                    world.coverage.hit("custody: took an id");
                    self.certified.push(node);
                }
            }
            (Some(Stage::Check(vault, in_use, retired)), Some(Ok(output))) => {
                let view = output.downcast::<View>().expect("that procedure gives a view");
                let Ok(authorities) = vault.check(&[Evidence::of_log(&view)]) else {
                    world.coverage.hit("custody: refused an old vault");
                    return Ok(());
                };
                require!(in_use.iter().all(|seed| vault.seeds.contains(seed)), KeyLost, "the bundles lack a seed");
                for authority in &authorities.trusted {
                    require!(!retired.contains(authority), Readmitted, "the bundles trust a retired authority");
                    require!(vault.authority_keys.contains(authority), KeyLost, "the bundles lack an authority");
                }
                self.rotate(Holdings { authorities, ..vault }, &view, world);
            }
            _ => {}
        }
        Ok(())
    }

    /// Takes the step that `tallow rotate certificates` would.
    fn rotate(&mut self, mut vault: Holdings, view: &View, world: &mut World) {
        let fresh = Hex((self.backups.len() as u128).to_le_bytes());
        let next = match vault.authorities.advance() {
            _ if !view.registry.access.authorities.is_numbered() => vault.authorities.clone(),
            Some(next) => next,
            None => vault.authorities.introduce(*vault.authority_keys.push_mut(fresh)),
        };
        world.coverage.hit(&format!("custody: began step {} of a rotation", next.step()));
        self.backups.push(vault);
        self.commands.insert(world.administer(Change::Authorities(next)), Stage::Last);
    }
}
