//! How processes start, pause and end. A supervisor starts again any that has ended, as systemd would.

use super::node::{Clock, Death, Node, Running, Threads};
use super::process::{Process, Runner};
use super::{Action, Speed, World};
use crate::observer::Inquiry;
use crate::setup::SKEW_MAX;
use crate::{Breach, Dice};
use std::time::Duration;
use tallow_admin::{Admin, Procedure, Recover, RecoverOptions};
use tallow_disk::SimDisk;
use tallow_protocol::{Member, Metrics, NodeId, Role, SampleKind};

/// Operators' commands get ids from here up, well clear of members'.
const ADMIN_ID_FIRST: u32 = 1000;

impl World {
    /// Racks a machine with an empty disk, and starts its process soon.
    pub(crate) fn add_node(&mut self, member: Member, contacts: Vec<Member>) {
        self.add_machine(member.id, member, contacts);
    }

    pub(super) fn add_machine(&mut self, id: NodeId, member: Member, contacts: Vec<Member>) {
        let sync_delay = self.setup.sync_delay(&member.zone);
        let node = Node {
            member,
            disk: self.empty_disk(),
            memory: self.empty_disk(),
            clock: Clock::new(self.healthy_clock_error()),
            contacts,
            access: Default::default(),
            switch: None,
            life: 0,
            running: None,
            down_until: Duration::ZERO,
            retired: false,
            speed: Speed { sync_delay, ..Speed::slower_by(self.setup.slowness) },
            sluggish: Duration::ZERO,
            slow_job_until: Duration::ZERO,
            doom: None,
            is_full: false,
            was_full: false,
        };
        self.nodes.insert(id, node);
        let at = self.now + self.random.millis(0, 20);
        self.schedule(at, Action::Start(id));
    }

    pub(crate) fn empty_disk(&mut self) -> SimDisk {
        let disk = SimDisk::new(self.random.u64(..));
        disk.set_cached_percent(self.random.pick(&[0, 50, 100]));
        disk
    }

    pub(crate) fn healthy_clock_error(&mut self) -> i64 {
        let bound = SKEW_MAX.as_millis() as i64;
        self.random.i64(-bound..=bound)
    }

    /// Runs an operator's command on a machine of its own. Its result appears in `conclusions`.
    pub(crate) fn administer<P: Procedure<Output: 'static> + 'static>(&mut self, procedure: P) -> NodeId {
        self.administer_as(Role::Vault, procedure)
    }

    /// The same, with a certificate that has fewer powers.
    pub(crate) fn administer_as<P: Procedure<Output: 'static> + 'static>(
        &mut self,
        role: Role,
        procedure: P,
    ) -> NodeId {
        let members = self.log().view().members.clone();
        self.run_command(role, Admin::new(procedure, members.clone()).with_patience(Duration::from_secs(10)), members)
    }

    /// Runs `tallow recover`, which cannot count on the log, and so goes by the operator's own list of members.
    pub(crate) fn administer_recovery(&mut self, options: RecoverOptions, gives_folders: bool) -> NodeId {
        let mut members: Vec<_> = self.ids(|_| true).iter().map(|id| self.nodes[id].member.clone()).collect();
        // A real roster also has the members whose machines were never started.
        members.extend(self.log().view().members.iter().filter(|it| !self.nodes.contains_key(&it.id)).cloned());
        let (mut recover, mut inquiry) = (Recover::new(options, &members), Inquiry::new(self.now));
        // Signers here hold spare seeds, and no other folder exists that could know more of them.
        (0..self.seeds)
            .for_each(|it| recover.do_without_seed(tallow_signer::seed_fingerprint(&self.setup.coin_seed(it))));
        for (node, folder, shelved) in if gives_folders { self.folders_of_removed() } else { Vec::new() } {
            self.coverage.hit("recover: a removed node's folder is given");
            inquiry.folders.push((node, folder.holdings(), shelved));
            recover.add_input_copy(folder);
        }
        let lost = self
            .log()
            .ledger()
            .unpooled
            .iter()
            .filter(|id| !self.is_well(**id) || !self.is_linked(**id, **id) || self.network.isolated.contains(*id));
        for member in lost.filter_map(|id| members.iter().find(|it| it.id == *id)) {
            recover.do_without(member.name.clone());
            inquiry.without.insert(member.id);
        }
        self.offer_archive(&mut recover, &mut inquiry);
        let id = self.run_command(Role::Vault, Admin::new(recover, members.clone()), members);
        self.observer.excuses.inquiries.insert(id, inquiry);
        id
    }

    fn run_command<P: Procedure<Output: 'static> + 'static>(
        &mut self,
        role: Role,
        admin: Admin<P>,
        members: Vec<Member>,
    ) -> NodeId {
        let id = NodeId(ADMIN_ID_FIRST + self.nodes.len() as u32);
        let (name, zone, address) = (format!("admin-{id}"), String::new(), String::new());
        self.add_node(Member { id, name, role, zone, address }, members);
        self.node(id).retired = true;
        let cx = self.context(id);
        self.install(id, Runner::boxed(admin.with_role(role), cx));
        id
    }

    pub(super) fn start(&mut self, id: NodeId) {
        let node = &self.nodes[&id];
        if node.retired || node.running.is_some() {
            return;
        }
        if self.now < node.down_until {
            return self.schedule(node.down_until, Action::Start(id));
        }
        let _span = tracing::info_span!("node", id = id.0).entered();
        tracing::info!("{} starts", node.member.name);
        self.observer.started(id, node.member.role, node.disk.used() == 0, self.now);
        self.node(id).was_full = self.nodes[&id].is_full;
        let launched = self.launch(id);
        if !self.meets_doom(id) {
            match launched {
                Ok(process) => self.install(id, process),
                Err(error) => self.give_up(id, &error.to_string()),
            }
        }
    }

    fn install(&mut self, id: NodeId, process: Box<dyn Process>) {
        self.load(id, process, Duration::ZERO, self.now);
        self.inspect(id);
        // The first turn has no events.
        self.turn(id);
    }

    /// Puts a process on the machine, which takes itself to have run for `age`.
    pub(super) fn load(&mut self, id: NodeId, process: Box<dyn Process>, age: Duration, born_at: Duration) {
        let [compute, disk, background] =
            if self.setup.is_timed { [1, 4, 2] } else { [2, 4, 2].map(|most| self.random.usize(1..=most)) };
        let pools = [compute, disk, background, 4, 4, 4].map(|idle| Threads { idle, queue: Default::default() });
        let now = self.now;
        let node = self.node(id);
        node.life += 1;
        node.running = Some(Running {
            process,
            started_at: node.clock.steady(now),
            age_at_start: age,
            born_at,
            directory: node.contacts.clone(),
            first_newcomer: None,
            inbox: Vec::new(),
            inbox_time: Duration::ZERO,
            busy_until: now,
            turn_at: Duration::MAX,
            pools,
            paused: None,
        });
    }

    /// Ends the process if it has just reached the write at which it is to die.
    pub(super) fn meets_doom(&mut self, id: NodeId) -> bool {
        let node = self.node(id);
        let Some(death) = node.doom.filter(|_| node.disk.has_failed() || node.memory.has_failed()) else {
            return false;
        };
        self.coverage.hit("world: died in the middle of writing");
        self.end(id, death);
        true
    }

    /// A process says that it cannot go on.
    pub(super) fn give_up(&mut self, id: NodeId, reason: &str) {
        let node = &self.nodes[&id];
        tracing::info!("{} gives up: {reason}", node.member.name);
        if !node.was_full && !node.disk.has_failed() {
            self.fail(Breach::Crashed.because(format!("{} stopped without cause: {reason}", node.member.name)));
        }
        self.coverage.hit("world: a process stopped over a bad disk");
        self.end(id, Death::Kill);
    }

    pub(crate) fn end(&mut self, id: NodeId, death: Death) {
        tracing::info!("{} ends: {death:?}", self.nodes[&id].member.name);
        self.collect_counters(id);
        self.observer.ended(id, self.nodes[&id].member.role, self.now);
        let (fresh_memory, now) = (self.empty_disk(), self.now);
        let node = self.node(id);
        let conclusion = node.running.take().and_then(|running| running.process.conclude());
        node.doom = None;
        node.memory.kill();
        match death {
            Death::Kill => node.disk.kill(),
            Death::PowerLoss => {
                node.disk.crash();
                node.memory = fresh_memory;
                node.clock.reboot(now);
                self.observer.lost_power(id);
                let has_committed = self.log().position() > 0;
                self.observer.outage.lose_power(id, has_committed);
            }
        }
        self.conclusions.extend(conclusion.map(|conclusion| (id, conclusion)));
        // Only a kernel that is still up closes the process's sockets.
        self.disconnect(id, death == Death::Kill);
        let at = self.now + self.random.millis(5, 300);
        self.schedule(at, Action::Start(id));
    }

    /// Names a member that has not made the log's latest switch of program, if there is one.
    pub(crate) fn unswitched(&self) -> Option<String> {
        let view = self.log().view();
        let number = view.controls.switch.as_ref()?.number;
        let mut members = self.ids(|member| view.member(member.id).is_some()).into_iter().map(|id| &self.nodes[&id]);
        let behind = members.find(|node| node.switch.as_ref().is_none_or(|known| known.number < number))?;
        Some(format!("{} still runs an old program", behind.member.name))
    }

    /// Starts the node at once, if it is being kept down.
    pub(crate) fn revive(&mut self, id: NodeId) {
        self.node(id).down_until = Duration::ZERO;
        self.schedule(self.now, Action::Start(id));
    }

    pub(crate) fn pause(&mut self, id: NodeId) {
        if let Some(running) = self.running(id) {
            running.paused.get_or_insert_default();
        }
    }

    pub(crate) fn resume(&mut self, id: NodeId) {
        for action in self.running(id).and_then(|running| running.paused.take()).unwrap_or_default() {
            self.schedule(self.now, action);
        }
    }

    pub(crate) fn is_ready(&self, id: NodeId) -> bool {
        self.nodes[&id].running.as_ref().is_some_and(|running| running.process.is_ready())
    }

    /// One of the process's own figures, if it is running.
    pub(crate) fn figure(&self, id: NodeId, name: &str) -> Option<f64> {
        let mut metrics = Metrics::default();
        self.nodes[&id].running.as_ref()?.process.report(&mut metrics);
        Some(metrics.samples.iter().find(|sample| sample.name == name).expect("its role has that figure").value)
    }

    /// Reads the process's own figures, and checks that it holds what it has said was saved.
    fn inspect(&mut self, id: NodeId) -> Metrics {
        let mut metrics = Metrics::default();
        self.nodes[&id].running.iter().for_each(|running| running.process.report(&mut metrics));
        if let Err(violation) = self.observer.saved.check(id, &metrics) {
            self.fail(violation);
        }
        metrics
    }

    /// Adds the process's own counters to the coverage. Call it once in each life.
    pub(crate) fn collect_counters(&mut self, id: NodeId) {
        for sample in self.inspect(id).samples.iter().filter(|sample| sample.kind == SampleKind::Counter) {
            let labels: String = sample.labels.iter().map(|(_, value)| format!(" {value}")).collect();
            if sample.name == "store_digest_mismatches" && sample.value > 0.0 {
                self.fail(Breach::Audit.because(format!("node {id} found that its replicas differ")));
            }
            self.coverage.add(&format!("counter: {}{labels}", sample.name), sample.value as u64);
        }
    }
}
