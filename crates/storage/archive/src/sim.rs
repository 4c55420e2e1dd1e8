//! A bucket in memory, for tests and the simulator. It can be slow, late, down, full, damaged or rolled back, fail to read an object, or hold strays.

use crate::{Archive, Bucket, Key};
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

/// How a simulated bucket answers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Condition {
    /// As it should.
    #[default]
    Sound,
    /// Every call fails.
    Down,
    /// Nothing can be created.
    Full,
    /// A name that is taken is refused as usual, and no other can be created.
    OverQuota,
    /// Objects are created, and the caller gets an error.
    LosesReplies,
    /// The caller of a create gets an error. The object is created later, by [`SimBucket::land`].
    LandsLate,
    /// It replaces an object that it is told to create.
    Overwrites,
    /// Every listing is empty.
    ListsNothing,
    /// Every listing fails.
    FailsToList,
}

/// Its clones share its objects.
#[derive(Clone, Debug, Default)]
pub struct SimBucket(Arc<Mutex<State>>, &'static str, u32);

#[derive(Debug, Default)]
struct State {
    objects: BTreeMap<String, Bytes>,
    /// The names in the order of their creation.
    created: Vec<String>,
    /// What the damaged objects were.
    originals: BTreeMap<String, Bytes>,
    /// The objects that it says it cannot read.
    unreadable: BTreeSet<String>,
    /// The objects that the bank has not written.
    strays: BTreeSet<String>,
    /// The creates that have failed for their callers, and are still on their way.
    late: Vec<(String, Bytes)>,
    cut_off: BTreeSet<u32>,
    writes: u64,
    calls: u64,
    bytes_read: u64,
    condition: Condition,
    latency: Duration,
    /// The most that a job takes on top of that, and how many jobs have been timed.
    jitter: (Duration, u32),
    /// What each job takes on top of that, by machine.
    delays: BTreeMap<u32, Duration>,
    time: Option<Duration>,
}

impl State {
    fn insert(&mut self, name: &str, bytes: Bytes) {
        self.objects.insert(name.into(), bytes);
        self.originals.remove(name);
        self.strays.remove(name);
        self.unreadable.remove(name);
        self.created.push(name.into());
        self.writes += 1;
    }

    /// Servers fail in many ways to read an object, so the error says nothing of its cause.
    fn check_readable(&self, name: &str) -> io::Result<()> {
        let fails = self.unreadable.contains(name) && self.objects.contains_key(name);
        if fails { Err(io::ErrorKind::UnexpectedEof.into()) } else { Ok(()) }
    }
}

impl SimBucket {
    /// An empty one that answers at once.
    pub fn new() -> Self {
        Self::default()
    }

    /// The same objects, under the name of this server.
    pub fn on(self, server: &'static str) -> Self {
        Self(self.0, server, self.2)
    }

    /// The same bucket, as the machine with this number reaches it.
    pub fn reached_from(&self, machine: u32) -> Self {
        Self(self.0.clone(), self.1, machine)
    }

    /// Has every call from these machines fail, and from no others.
    pub fn cut_off(&self, machines: impl IntoIterator<Item = u32>) {
        self.lock().cut_off = machines.into_iter().collect();
    }

    /// An archive in it, under a fixed key.
    pub fn archive(&self) -> Archive {
        Archive::new(Arc::new(self.clone()), Self::key())
    }

    /// That key.
    pub fn key() -> Key {
        Key::new(&[7; 32])
    }

    /// Another bucket with the same objects, as the bank wrote them.
    pub fn undamaged(&self) -> Self {
        let State { objects, created, originals, strays, .. } = &*self.lock();
        let original = |(name, bytes): (&String, &Bytes)| (name.clone(), originals.get(name).unwrap_or(bytes).clone());
        let objects = objects.iter().filter(|(name, _)| !strays.contains(*name)).map(original).collect();
        let state = State { objects, created: created.clone(), ..State::default() };
        Self(Arc::new(Mutex::new(state)), self.1, 0)
    }

    /// Sets how it answers from now on.
    pub fn set_condition(&self, condition: Condition) {
        self.lock().condition = condition;
    }

    /// Sets how long each job that uses it takes.
    pub fn set_latency(&self, latency: Duration) {
        self.lock().latency = latency;
    }

    /// Has each job take up to so much longer, so that jobs overtake one another.
    pub fn set_jitter(&self, jitter: Duration) {
        self.lock().jitter.0 = jitter;
    }

    /// Lets one of the [late](Condition::LandsLate) creates arrive, whichever `choice` picks. Says whether its name was still free.
    pub fn land(&self, choice: usize) -> Option<bool> {
        let state = &mut *self.lock();
        let (name, bytes) = state.late.remove(choice.checked_rem(state.late.len())?);
        Some((!state.objects.contains_key(&name)).then(|| state.insert(&name, bytes)).is_some())
    }

    /// Has each job of this machine take so much longer.
    pub fn delay(&self, machine: u32, delay: Duration) {
        self.lock().delays.insert(machine, delay);
    }

    /// Gives it an independent clock, which shows this time until it is set again.
    pub fn set_time(&self, time: Duration) {
        self.lock().time = Some(time);
    }

    /// The names of its objects, in order.
    pub fn names(&self) -> Vec<String> {
        self.lock().objects.keys().cloned().collect()
    }

    /// How many objects have ever been created in it.
    pub fn writes(&self) -> u64 {
        self.lock().writes
    }

    /// How often it has been called.
    pub fn calls(&self) -> u64 {
        self.lock().calls
    }

    /// How many bytes of objects it has handed out.
    pub fn bytes_read(&self) -> u64 {
        self.lock().bytes_read
    }

    /// Changes a bit of an object.
    pub fn damage(&self, name: &str, at: usize) {
        let State { objects, originals, .. } = &mut *self.lock();
        if let Some(object) = objects.get_mut(name) {
            originals.entry(name.into()).or_insert_with(|| object.clone());
            let mut bytes = object.to_vec();
            bytes[at % object.len()] ^= 1;
            *object = bytes.into();
        }
    }

    /// Puts a sound copy of every damaged object back, and reads every object again.
    pub fn mend(&self) {
        let State { objects, originals, unreadable, .. } = &mut *self.lock();
        unreadable.clear();
        std::mem::take(originals)
            .into_iter()
            .for_each(|(name, sound)| _ = objects.entry(name).and_modify(|it| *it = sound));
    }

    /// Has every read of an object fail.
    pub fn make_unreadable(&self, name: &str) {
        self.lock().unreadable.insert(name.into());
    }

    /// Reads every object again.
    pub fn make_readable(&self) {
        self.lock().unreadable.clear();
    }

    /// Adds an object that the bank has not written, under this name of the archive's, unless that is taken.
    pub fn add_stray(&self, name: &str) {
        let (State { objects, strays, .. }, path) = (&mut *self.lock(), self.archive().path(name));
        if !objects.contains_key(&path) {
            objects.insert(path.clone(), Bytes::from_static(b"x"));
            strays.insert(path);
        }
    }

    /// Forgets the objects that were created last.
    pub fn roll_back(&self, count: usize) {
        let State { objects, created, .. } = &mut *self.lock();
        created.drain(created.len().saturating_sub(count)..).for_each(|name| _ = objects.remove(&name));
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no holder of the lock panics")
    }

    fn reach(&self) -> io::Result<MutexGuard<'_, State>> {
        self.lock().calls += 1;
        Some(self.lock())
            .filter(|it| it.condition != Condition::Down && !it.cut_off.contains(&self.2))
            .ok_or(io::ErrorKind::HostUnreachable.into())
    }
}

impl Bucket for SimBucket {
    fn url(&self) -> &str {
        "sim://"
    }

    fn server(&self) -> &str {
        self.1
    }

    fn create(&self, name: &str, bytes: Bytes) -> io::Result<bool> {
        let state = &mut *self.reach()?;
        if state.condition == Condition::Full
            || state.condition == Condition::OverQuota && !state.objects.contains_key(name)
        {
            return Err(io::ErrorKind::StorageFull.into());
        }
        if state.condition == Condition::LandsLate {
            state.late.push((name.into(), bytes));
            return Err(io::ErrorKind::TimedOut.into());
        }
        let is_free = !state.objects.contains_key(name) || state.condition == Condition::Overwrites;
        if is_free {
            state.insert(name, bytes);
        }
        if state.condition == Condition::LosesReplies { Err(io::ErrorKind::TimedOut.into()) } else { Ok(is_free) }
    }

    fn read(&self, names: &[String]) -> io::Result<Vec<Option<Bytes>>> {
        let mut state = self.reach()?;
        names.iter().try_for_each(|name| state.check_readable(name))?;
        let objects = Vec::from_iter(names.iter().map(|name| state.objects.get(name).cloned()));
        state.bytes_read += objects.iter().flatten().map(|bytes| bytes.len() as u64).sum::<u64>();
        Ok(objects)
    }

    fn read_start(&self, name: &str, length: usize) -> io::Result<Option<Bytes>> {
        let mut state = self.reach()?;
        state.check_readable(name)?;
        let start = state.objects.get(name).map(|bytes| bytes.slice(..length.min(bytes.len())));
        state.bytes_read += start.as_ref().map_or(0, |bytes| bytes.len() as u64);
        Ok(start)
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        let (state, prefix) = (self.reach()?, format!("{folder}/"));
        if state.condition == Condition::FailsToList {
            return Err(io::ErrorKind::TimedOut.into());
        }
        let inside = state.objects.range(prefix.clone()..).map_while(|(name, _)| name.strip_prefix(&prefix));
        let inside = inside.filter(|_| state.condition != Condition::ListsNothing);
        Ok(BTreeSet::from_iter(inside.filter_map(|rest| rest.split('/').next())).into_iter().map(Into::into).collect())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.reach().map(|mut state| _ = state.objects.remove(name))
    }

    fn time(&self) -> io::Result<Option<Duration>> {
        // HTTP's dates have whole seconds.
        Ok(self.reach()?.time.map(|time| Duration::from_secs(time.as_secs())))
    }

    fn latency(&self) -> Option<Duration> {
        let state = &mut *self.lock();
        let (jitter, jobs) = &mut state.jitter;
        *jobs = jobs.wrapping_add(1);
        // Multiples of the golden ratio jump about evenly. Their square makes most jobs quick.
        let share = (f64::from(jobs.wrapping_mul(0x9e37_79b9)) / f64::from(u32::MAX)).powi(2);
        Some(state.latency + jitter.mul_f64(share) + state.delays.get(&self.2).copied().unwrap_or_default())
    }
}
