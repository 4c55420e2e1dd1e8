//! Machines that are given other disks, and copies of machines.
//!
//! A twin is a second machine with a sequencer's certificate. It has an id of its own in the simulator, but other
//! nodes take it for the original.

use super::{Death, World};
use crate::Dice;
use tallow_disk::SimDisk;
use tallow_protocol::{NodeId, Role};

/// What is added to an id to give its twin's, which keeps clear of members' and operators' ids.
const TWIN_OFFSET: u32 = 500;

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

    /// Puts back a disk together with the memory folder that vouches for it.
    pub(crate) fn resume_image(&mut self, id: NodeId, disk: SimDisk, memory: SimDisk) {
        self.swap_disk(id, disk);
        self.observer.resume_image();
        self.node(id).memory = memory;
    }

    /// Starts a second machine under the node's name. About half of the other nodes find it at that node's address.
    pub(crate) fn add_twin(&mut self, id: NodeId, disk: SimDisk, memory: Option<SimDisk>) -> NodeId {
        let twin = NodeId(id.0 + TWIN_OFFSET);
        let original = &self.nodes[&id];
        self.add_machine(twin, original.member.clone(), original.contacts.clone());
        self.node(twin).disk = disk;
        self.observer.harm(id, Role::Sequencer, self.now);
        if self.observer.saved.is_rotten(id) {
            self.observer.saved.rot(twin);
        }
        if let Some(memory) = memory {
            self.observer.resume_image();
            self.node(twin).memory = memory;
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
        } else {
            self.end(id, Death::Kill);
        }
    }
}
