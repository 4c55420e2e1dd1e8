//! Builds each role's machine, with sizes that are drawn afresh at each start.

use super::process::{Process, Runner};
use super::{Image, World};
use crate::{Dice, Disaster};
use std::error::Error;
use tallow_curve::Backend;
use tallow_gateway::Gateway;
use tallow_protocol::{Context, NodeId, Role, View};
use tallow_sequencer::Sequencer;
use tallow_signer::Signer;
use tallow_store::Store;

impl World {
    /// Does for one of a bank's first nodes what creating the bank does.
    pub(crate) fn create(&mut self, id: NodeId) {
        let node = &self.nodes[&id];
        if node.member.role == Role::Sequencer {
            tallow_sequencer::create(&*node.disk.mount(), id, &self.genesis).expect("the disk is new and sound");
        }
    }

    pub(super) fn context<J>(&mut self, id: NodeId) -> Context<J> {
        let clock = &self.nodes[&id].clock;
        Context {
            wall_clock: clock.wall(self.now),
            uptime: clock.uptime(self.now),
            ..Context::new(self.random.u64(..))
        }
    }

    pub(super) fn launch(&mut self, id: NodeId) -> Result<Box<dyn Process>, Box<dyn Error>> {
        let node = &self.nodes[&id];
        let (disk, memory) = (node.disk.mount(), node.memory.mount());
        Ok(match node.member.role {
            Role::Gateway => Runner::boxed(Gateway::new(id, &node.contacts, self.random.u64(..)), self.context(id)),
            Role::Signer => {
                // All back ends give the same bytes, so a seed runs alike on any processor.
                // The library is far slower, so one signer in six uses it.
                let is_slow = self.random.u8(..6) == 0 && !self.setup.is_timed;
                let threads = if self.setup.is_timed { 1 } else { self.random.usize(1..=2) };
                let backend = if is_slow { Backend::library() } else { Backend::fastest() };
                let genesis = View { members: node.contacts.clone(), ..self.genesis.clone() };
                let config = tallow_signer::Config { id, genesis, threads, backend };
                let mut cx = self.context(id);
                Runner::boxed(Signer::new(config, self.setup.secrets(self.seeds), &*disk, &mut cx)?, cx)
            }
            Role::Sequencer if self.setup.disaster.is_some_and(Disaster::needs_process_image) => {
                let start = (self.random.u64(..), node.clock.wall(self.now), node.clock.uptime(self.now));
                let (config, node) = (self.sequencer_config(id), &self.nodes[&id]);
                let bucket = self.archive.as_ref().map(|archived| archived.bucket.reached_from(id.0));
                Image::new(config, &node.disk, &node.memory, start)
                    .with_bucket(bucket)
                    .record(&node.disk, &node.memory)?
            }
            Role::Sequencer => {
                let mut cx = self.context(id);
                Runner::boxed(Sequencer::open(self.sequencer_config(id), disk, memory, &mut cx)?, cx)
            }
            Role::Store => {
                let mut cx = self.context(id);
                Runner::boxed(Store::open(self.store_config(id), disk, &mut cx)?, cx)
            }
            _ => unreachable!("an operator's command is not started again"),
        })
    }

    fn sequencer_config(&mut self, id: NodeId) -> tallow_sequencer::Config {
        let mut config = tallow_sequencer::Config::new(self.nodes[&id].member.id, self.genesis.clone());
        config.archive = self.archive.as_ref().map(|it| it.bucket.reached_from(id.0).archive());
        config.heal_after = self.setup.heal_after.or(config.heal_after);
        (config.segment_bytes, config.recent_bytes) = (256 << 10, 64 << 10);
        if self.setup.is_timed {
            (config.segment_bytes, config.recent_bytes) = (4 << 20, 1 << 20);
        } else if self.setup.cramped {
            config.segment_bytes = self.random.pick(&[16 << 10, 32 << 10, 64 << 10]);
            config.slack_bytes = self.random.pick(&[0, 64 << 10, 256 << 10]);
            config.budget_bytes = self.random.pick(&[0, 128 << 10, 1 << 20]);
            config.recent_bytes = self.random.pick(&[64, 512, 8 << 10]);
            config.uncommitted_bytes_max = self.random.pick(&[256, 4 << 10, 1 << 20]);
        }
        if !self.setup.is_timed && !self.setup.has_bad_link && self.random.percent(50) {
            // No fault lasts the minute that a real bank waits.
            config.demote_after = self.random.millis(200, 2000);
        }
        if self.setup.has_spares() && self.random.bool() {
            config.replace_after = self.random.millis(100, 1000);
        }
        config
    }

    fn store_config(&mut self, id: NodeId) -> tallow_store::Config {
        if self.setup.is_timed {
            let mut config = tallow_store::Config::new(id, self.genesis.clone());
            config.engine.memtable_bytes = 4 << 20;
            return config;
        }
        let mut config = tallow_store::Config::tiny(id, self.genesis.clone());
        config.contacts.clone_from(&self.nodes[&id].contacts);
        config.revoked.clone_from(&self.nodes[&id].access.revoked);
        config.checkpoint_interval = self.random.millis(100, if self.setup.cramped { 1000 } else { 10_000 });
        config.engine.memtable_bytes = self.random.pick(&[512, 2048, 2048, 16 << 10]);
        config.engine.page_bytes = self.random.pick(&[64, 256, 4096]);
        config.engine.memory_bytes = self.random.pick(&[config.engine.memory_bytes, 1 << 20]);
        config.archive = self.archive.as_ref().map(|it| {
            let (base_seconds, scrub_seconds) = self.random.pick(&[(2, 2), (2, 8), (4, 4), (4, 12), (1000, 1000)]);
            // Only an archive with bases can be restored in parts.
            let base_seconds = if self.setup.newest_first { 1 } else { base_seconds };
            (it.bucket.reached_from(id.0).archive(), tallow_archive::Schedule { base_seconds, scrub_seconds })
        });
        config.piece_lookups = self.random.pick(&[2, 16, 256]);
        config.chunk_bytes = self.random.pick(&[256, 1 << 10, 64 << 10]);
        config.fetch_bytes_max = 2 * config.chunk_bytes;
        config.recount_rows_max = 50;
        config
    }
}
