//! Reading nodes' disks from outside: for the judge, and for an operator who gives `tallow recover` a removed node's folder.

use super::World;
use crate::observer::{Rows, Shelved};
use std::sync::Arc;
use tallow_disk::{Sidestep, SimDisk};
use tallow_protocol::message::recover::{Holdings, InputCopy};
use tallow_protocol::{Fingerprint, Message, NUMBERED, NodeId, Role, SlotSet, Slots};
use tallow_runs::{Config, Cursor, Engine, Snapshot};

/// All that can be read of a store's last checkpoint.
fn read_store(disk: &SimDisk, is_rotten: bool) -> Shelved {
    let disk = Sidestep::over(disk.copy().mount()).expect("a copy of a disk works");
    let Ok(mut engine) = Engine::open(disk, Config { open_threads: 1, ..Config::tiny() }) else {
        return Shelved::default();
    };
    let all = read_rows(&mut engine, |engine| engine.remains(&NUMBERED, true));
    Shelved { in_use: read_rows(&mut engine, |engine| engine.remains_in_use(&NUMBERED)), all, is_rotten }
}

/// The slots of which a store's last checkpoint has every record that it is meant to.
fn whole_slots(disk: &SimDisk, bank: Fingerprint) -> SlotSet {
    match tallow_store::Backup::open(disk.copy().mount(), bank).map(|folder| folder.holdings()) {
        Ok(Holdings::Records(held)) => held.complete.union(&held.unrestored),
        _ => SlotSet::default(),
    }
}

fn read_rows(engine: &mut Engine, snapshot: impl Fn(&Engine) -> Snapshot) -> Rows {
    loop {
        match snapshot(engine).export(Slots::ALL, Cursor::START, usize::MAX) {
            Ok(chunk) => return Rows { records: chunk.records().collect(), tombstones: chunk.tombstones().collect() },
            Err(damage) => engine.report_damage(damage),
        }
    }
}

impl World {
    /// Shows the observer the disk of a store that is about to send this, if the observer wants to see it.
    pub(super) fn show_disk(&mut self, store: NodeId, message: &Message) {
        let (disk, bank) = (&self.nodes[&store].disk, self.log().view().charter.bank);
        self.observer.show_slots(store, message, || whole_slots(disk, bank));
        if self.observer.wants_disk(store, message) {
            let shelved = read_store(&self.nodes[&store].disk, self.observer.saved.is_rotten(store));
            if let Err(violation) = self.observer.read_disk(store, message, Arc::new(shelved)) {
                self.fail(violation);
            }
        }
    }

    /// A copy of the folder of each sequencer and store that some history has removed, with a store's records.
    pub(super) fn folders_of_removed(&mut self) -> Vec<(NodeId, Box<dyn InputCopy>, Arc<Shelved>)> {
        let (bank, mut folders) = (self.log().view().charter.bank, Vec::new());
        for (&id, node) in self.nodes.iter().filter(|(id, _)| self.observer.tree.has_revoked(**id)) {
            let disk = node.disk.copy();
            let folder = match node.member.role {
                Role::Store => {
                    tallow_store::Backup::open(disk.mount(), bank).ok().map(|it| Box::new(it) as Box<dyn InputCopy>)
                }
                Role::Sequencer => tallow_sequencer::Backup::open(disk.mount(), bank).ok().map(|it| Box::new(it) as _),
                _ => None,
            };
            let shelved = || match node.member.role {
                Role::Store => Arc::new(read_store(&disk, self.observer.saved.is_rotten(id))),
                _ => Arc::default(),
            };
            folders.extend(folder.map(|folder| (id, folder, shelved())));
        }
        for (id, folder, _) in &folders {
            // A recovery can keep entries that no message ever held.
            if let Holdings::Log(log) = folder.holdings()
                && let Some(tail) = log.tail
            {
                self.observer.tree.offer(*id, tail.after.position, &tail.entries, self.now);
            }
        }
        folders
    }
}
