//! Machines that are given other disks, and copies of machines.
//!
//! A twin is a second machine with a sequencer's certificate. It has an id of its own in the simulator, but other
//! nodes take it for the original.

use super::image::Resumed;
use super::{Death, Image, Input, World};
use crate::Dice;
use std::time::Duration;
use tallow_disk::SimDisk;
use tallow_protocol::{NodeId, Role};

/// What is added to an id to give its twin's, which keeps clear of members' and operators' ids.
const TWIN_OFFSET: u32 = 500;

/// A copy of a machine's disk, perhaps with its memory folder, and then perhaps with its process.
#[derive(Clone)]
pub(crate) struct Backup {
    pub disk: SimDisk,
    pub memory: Option<SimDisk>,
    /// With the time at which it started.
    process: Option<(Image, Duration)>,
}

impl World {
    /// Puts another disk in place of the node's.
    pub(crate) fn swap_disk(&mut self, id: NodeId, disk: SimDisk) {
        tracing::info!("node {id} gets another disk at {:?}", self.now);
        // A volume can be swapped under a machine that stays up, and keeps its memory.
        let death = self.random.pick(&[Death::Kill, Death::PowerLoss]);
        self.end(id, death);
        self.observer.swap_disk(id, self.nodes[&id].member.role, self.now);
        self.node(id).disk = disk;
        self.coverage.hit("world: disk swapped");
    }

    /// Copies all that a machine holds. Its process can be copied only if it keeps an image, and its disk is sound.
    pub(crate) fn back_up(&self, id: NodeId) -> Backup {
        let node = &self.nodes[&id];
        let is_sound = !node.was_full && !node.disk.has_failed() && !self.observer.saved.is_rotten(id);
        let process = node.running.as_ref().filter(|_| is_sound).and_then(|it| Some((it.process.image()?, it.born_at)));
        Backup { disk: node.disk.copy(), memory: Some(node.memory.copy()), process }
    }

    /// Ends the machine's process, and puts a backup in the place of all that it holds.
    pub(crate) fn restore(&mut self, id: NodeId, Backup { disk, memory, process }: Backup) {
        self.swap_disk(id, disk);
        let Some(memory) = memory else { return };
        self.observer.resume_image(process.is_some());
        [id, self.nodes[&id].member.id].into_iter().for_each(|machine| self.observer.liars.add(machine));
        self.node(id).memory = memory;
        self.observer.outage.restore_memory(id);
        let Some((image, born_at)) = process else { return };
        let Resumed { process, disks, age, waiting, finished } = image.resume();
        self.coverage.hit("world: a process is resumed from an image");
        self.has_resumed_process = true;
        let node = self.node(id);
        (node.disk, node.memory) = disks;
        self.observer.started(id, Role::Sequencer, false, self.now);
        self.load(id, process, age, born_at);
        waiting.into_values().for_each(|job| self.queue_job(id, job));
        finished.into_iter().for_each(|job| self.give(id, Input::Done(job)));
        self.prod(id);
    }

    /// Starts a second machine under the node's name. About half of the other nodes find it at that node's address.
    pub(crate) fn add_twin(&mut self, id: NodeId, backup: Backup) -> NodeId {
        let twin = NodeId(id.0 + TWIN_OFFSET);
        let original = &self.nodes[&id];
        self.add_machine(twin, original.member.clone(), original.contacts.clone());
        self.observer.harm(id, Role::Sequencer, self.now);
        if self.observer.saved.is_rotten(id) {
            self.observer.saved.rot(twin);
        }
        match backup.memory {
            Some(_) => self.restore(twin, backup),
            None => self.node(twin).disk = backup.disk,
        }
        for other in self.ids(|member| member.id != id) {
            if self.random.bool() {
                self.network.misled.insert((other, id), twin);
            }
        }
        tracing::info!("node {twin} is a copy of node {id}: {:?}", self.network.misled);
        twin
    }

    /// Switches off one of the two machines. If that is the original, the twin moves into its place.
    pub(crate) fn remove_twin(&mut self, twin: NodeId) {
        let id = self.nodes[&twin].member.id;
        self.network.misled.clear();
        self.end(twin, Death::Kill);
        self.node(twin).retired = true;
        self.observer.lost_power(id);
        if self.random.bool() {
            self.swap_disk(id, self.nodes[&twin].disk.clone());
            self.node(id).memory = self.nodes[&twin].memory.clone();
            self.observer.outage.restore_memory(id);
        } else {
            self.end(id, Death::Kill);
        }
    }
}
