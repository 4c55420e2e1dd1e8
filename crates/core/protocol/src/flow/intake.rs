//! How much work a signer can take, and each gateway's share of that.

use super::stage::{Stage, horizon};
use crate::{Class, Map, Micros, Peer};
use borsh::{BorshDeserialize, BorshSerialize};
use std::time::Duration;

const LANES: usize = Lane::ALL.len();
/// The queue for a signer's threads. It keeps them busy with full batches, and a payment passes it up to three times.
pub const THREADS_HORIZON: Duration = Duration::from_millis(20);
const THREADS_LEAST: u32 = 32;
/// The threads' spare room lasts about this long. A gateway that is farther needs more of it to be on its way.
const THREADS_ROUND_TRIP: Duration = Duration::from_millis(5);
/// A new signer assumes that each thread has been finishing this much everyday work in a second, which is far less than the slowest
/// arithmetic does. Otherwise its first burst would wait at the gateways while its room doubled with each commit.
const ASSUMED_RATE: f64 = 5000.0;
/// Room doubles once in each floor or two, which is quick enough if that is no longer than this.
const FLOOR_SHORT: Duration = Duration::from_millis(100);
/// For each second beyond that a lane takes this many times its least on trust, until its work meets a queue. That is
/// about 3,000 wallet-shaped payments a second.
const TRUST_A_SECOND: f64 = 128.0;
/// It takes nothing on trust for this long after it was nearly full. A full bank's slow write can pass for a floor, and would flood it.
const DISTRUST: Duration = Duration::from_secs(10);
/// While it meets one, the least would only add to that queue, and a part of it is enough to even out the signers' shares.
const QUEUED_LEAST_SHARE: f64 = 0.25;
/// A full bank answers in large batches, and the room would swing with them unless it went by the mean of this long.
const QUEUED_SPAN: Duration = Duration::from_secs(1);

/// A kind of traffic with a queue of its own at gateways, and room of its own at signers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Lane {
    /// Spends of an ordinary size.
    #[default]
    Payment,
    /// Other spends.
    Large,
    /// Queries, other than restores.
    Status,
    /// Restores.
    Restore,
    /// Replays, and the spends of a caller whose spends keep failing.
    Suspect,
    /// Spends whose locks can take a signer seconds, whoever sends them. One of them fills a lane for all that time.
    Locks,
}

impl Lane {
    /// In the order in which they index arrays.
    pub const ALL: [Self; 6] = [Self::Payment, Self::Large, Self::Status, Self::Restore, Self::Suspect, Self::Locks];

    /// How signers and stores rank its operations.
    pub fn class(self) -> Class {
        if self == Self::Payment { Class::Payment } else { Class::Bulk }
    }

    /// Whether it carries the traffic that a bank is sized for.
    fn is_everyday(self) -> bool {
        matches!(self, Self::Payment | Self::Status)
    }

    /// What a signer takes on however little it has finished.
    fn least(self) -> u32 {
        if self == Self::Payment { 256 } else { 64 }
    }
}

/// What an operation counts as. The gateway decides, since only it knows whether the caller is a suspect.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Charge {
    /// Its lane.
    pub lane: Lane,
    /// Its cost, in units of about one coin verified or one output signed.
    pub work: u32,
}

/// What a signer can take from one gateway.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Rooms {
    /// For each lane, how much work the gateway may have sent without an outcome.
    pub work: [u32; LANES],
    /// How long an operation takes even with no other, for the sake of syncs and distance.
    pub floor: Micros,
    /// The payments that wait for its threads, from all gateways.
    pub backlog: Backlog,
}

/// A queue of work.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Backlog {
    /// How much is in it.
    pub work: u32,
    /// How much has lately come out of it in a second, or zero if that is not known.
    pub rate: u32,
}

impl Backlog {
    /// How long work that joins it now will wait.
    pub fn wait(self) -> Duration {
        Duration::from_secs(self.work.into()).checked_div(self.rate).unwrap_or_default()
    }
}

/// The work that a signer holds.
///
/// Each lane has two stages: the whole of an operation's stay, which bounds the queues at stores, sequencers and on
/// links, and the part of that at the signer's own threads. The tighter one gives the lane's spare room.
#[derive(Debug, Default)]
pub struct Intake {
    lanes: [Stages; LANES],
    senders: Map<Peer, Sender>,
    /// See [`Rooms::floor`].
    pub floor: Duration,
    /// How many computing threads the signer has beyond the first.
    more_threads: u32,
}

#[derive(Debug, Default)]
struct Stages {
    whole: Stage,
    threads: Stage,
    /// How many gateways have lately had work here.
    senders: u32,
    /// How long the last operation took.
    took: Duration,
    /// It takes nothing on trust before this time.
    trusts_from: Duration,
}

#[derive(Debug, Default)]
struct Sender {
    /// A gateway states each operation's work, so the sum may not fit the type of one.
    held: [u64; LANES],
    told: [u32; LANES],
    /// For how many more sweeps it counts as a sender.
    sweeps_left: [u8; LANES],
    round_trip: Duration,
}

/// What is spare in a lane's whole stage, and at its threads.
type Spare = [f64; 2];

impl Intake {
    /// For a signer with so many computing threads.
    pub fn new(threads: usize) -> Self {
        let after = |horizon: Duration| Stage::after(ASSUMED_RATE * threads as f64 * horizon.as_secs_f64());
        let lanes = Lane::ALL.map(|lane| match lane.is_everyday() {
            true => {
                Stages { whole: after(horizon(Duration::ZERO)), threads: after(THREADS_HORIZON), ..Stages::default() }
            }
            false => Stages::default(),
        });
        Self { lanes, more_threads: threads.saturating_sub(1) as u32, ..Self::default() }
    }

    /// Counts an operation that begins.
    pub fn admit(&mut self, from: Peer, Charge { lane, work }: Charge, now: Duration) {
        let (stages, sender) = (&mut self.lanes[lane as usize], self.senders.entry(from).or_default());
        stages.senders += u32::from(std::mem::replace(&mut sender.sweeps_left[lane as usize], 2) == 0);
        sender.held[lane as usize] += u64::from(work);
        stages.whole.enter(work, now);
    }

    /// Counts an operation that ends. It `took` a time if it is done. One that was cancelled or given back makes no room.
    pub fn release(&mut self, from: Peer, Charge { lane, work }: Charge, took: Option<Duration>, now: Duration) {
        let stages = &mut self.lanes[lane as usize];
        self.senders.get_mut(&from).expect("its work was admitted").held[lane as usize] -= u64::from(work);
        stages.took = took.unwrap_or(stages.took);
        if took.is_some_and(|took| took > horizon(self.floor) * 3 / 4) {
            stages.trusts_from = now + DISTRUST;
        }
        stages.whole.leave(work, took, horizon(self.floor), now);
    }

    /// How much longer than the floor the last payment took.
    pub fn queued(&self) -> Duration {
        self.lanes[Lane::Payment as usize].took.saturating_sub(self.floor)
    }

    /// Counts an operation that begins to wait for a thread.
    pub fn enter_threads(&mut self, Charge { lane, work }: Charge, now: Duration) {
        self.lanes[lane as usize].threads.enter(work, now);
    }

    /// Counts one that waits no more, as in [`Intake::release`].
    pub fn leave_threads(&mut self, Charge { lane, work }: Charge, took: Option<Duration>, now: Duration) {
        self.lanes[lane as usize].threads.leave(work, took, THREADS_HORIZON, now);
    }

    /// Stops counting the gateways that have had no work since the last sweep, and forgets those that are gone.
    pub fn sweep(&mut self, is_there: impl Fn(Peer) -> bool) {
        self.senders.retain(|peer, sender| is_there(*peer) || sender.held != [0; LANES]);
        for (lane, stages) in self.lanes.iter_mut().enumerate() {
            for sender in self.senders.values_mut().filter(|sender| sender.held[lane] == 0) {
                sender.sweeps_left[lane] = sender.sweeps_left[lane].saturating_sub(1);
            }
            stages.senders = self.senders.values().filter(|sender| sender.sweeps_left[lane] > 0).count() as u32;
        }
    }

    /// Takes in how long a gateway says that its latest ping took.
    pub fn note_round_trip(&mut self, from: Peer, round_trip: Duration) {
        self.senders.entry(from).or_default().round_trip = round_trip;
    }

    /// What to tell a gateway now.
    pub fn rooms(&mut self, to: Peer, now: Duration) -> Rooms {
        let spares = Lane::ALL.map(|lane| self.spare(lane, now));
        let sender = self.senders.entry(to).or_default();
        sender.told = Lane::ALL.map(|lane| sender.room(lane, &self.lanes[lane as usize], spares[lane as usize]));
        let (held, [_, spare]) = (self.lanes[Lane::Payment as usize].threads.held(), spares[Lane::Payment as usize]);
        let backlog =
            Backlog { work: held as u32, rate: ((held as f64 + spare) / THREADS_HORIZON.as_secs_f64()) as u32 };
        Rooms { work: sender.told, floor: self.floor.into(), backlog }
    }

    /// The gateways that could send over twice as much as they know. While commits are slow no outcome would tell them.
    pub fn uninformed(&self, now: Duration) -> Vec<Peer> {
        let mut peers = Vec::new();
        for (lane, stages) in Lane::ALL.into_iter().zip(&self.lanes).filter(|(_, stages)| stages.whole.held() > 0) {
            let spare = self.spare(lane, now);
            let is_uninformed = |(_, sender): &(_, &Sender)| {
                let (held, told) =
                    (sender.held[lane as usize].try_into().unwrap_or(u32::MAX), sender.told[lane as usize]);
                let known = told.saturating_sub(held);
                held > 0 && sender.room(lane, stages, spare).saturating_sub(held) > known.saturating_mul(2)
            };
            peers.extend(self.senders.iter().filter(is_uninformed).map(|(peer, _)| *peer));
        }
        peers
    }

    fn spare(&self, lane: Lane, now: Duration) -> Spare {
        let stages = &self.lanes[lane as usize];
        let (least, horizon) = (f64::from(lane.least()), horizon(self.floor));
        // Each thread has the least room for everyday traffic, so that a quiet signer can take a burst.
        let more_threads = if lane.is_everyday() { self.more_threads } else { 0 };
        let whole = if has_queued(stages.took, self.floor) {
            stages.whole.steady_spare((least * QUEUED_LEAST_SHARE) as u32, horizon, horizon.max(QUEUED_SPAN), now)
        } else {
            let trust = f64::from(more_threads) + TRUST_A_SECOND * self.floor.saturating_sub(FLOOR_SHORT).as_secs_f64();
            let trust = if now < stages.trusts_from { 0.0 } else { trust };
            stages.whole.spare((least * (1.0 + trust)) as u32, horizon, now)
        };
        let threads = stages.threads.spare(THREADS_LEAST * (1 + more_threads), THREADS_HORIZON, now);
        [whole, threads].map(|spare| spare as f64)
    }
}

/// Whether an operation that took this long has met a queue.
pub fn has_queued(took: Duration, floor: Duration) -> bool {
    took > 2 * floor + FLOOR_SHORT
}

impl Sender {
    /// What it holds, and a share of what is spare. Half of that goes by what each holds, so that one busy gateway is
    /// not held back by many quiet ones. Half goes to each alike, so that busy ones come to hold the same.
    fn room(&self, lane: Lane, stages: &Stages, [whole, threads]: Spare) -> u32 {
        let held = self.held[lane as usize] as f64;
        let reach = 1.0 + self.round_trip.div_duration_f64(THREADS_ROUND_TRIP);
        let spare = whole.min(threads.max(threads * reach));
        let alike = 1.0 / f64::from(stages.senders + u32::from(self.sweeps_left[lane as usize] == 0));
        let by_holding = if stages.whole.held() == 0 { alike } else { held / stages.whole.held() as f64 };
        let share = spare * if spare > 0.0 { (by_holding + alike) / 2.0 } else { by_holding };
        (held + share).ceil() as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::NodeId;
    use std::collections::VecDeque;

    const PAYMENT: Charge = Charge { lane: Lane::Payment, work: 10 };

    /// Gateways with endless payments, and a bank that commits so many each millisecond, a floor after they came.
    #[derive(Default)]
    struct Bank {
        intake: Intake,
        now: Duration,
        queue: VecDeque<(u32, Duration)>,
        held: [u32; 3],
    }

    impl Bank {
        /// How many payments of each gateway cleared, and the longest wait in milliseconds.
        fn run(&mut self, millis: u32, gateways: u32, speed: usize) -> ([u32; 3], u128) {
            let (mut cleared, mut slowest) = ([0; 3], 0);
            let peer = |gateway| Peer::dialled(NodeId(gateway));
            for _ in 0..millis {
                self.now += Duration::from_millis(1);
                let rooms = Vec::from_iter((0..gateways).map(|gateway| self.intake.rooms(peer(gateway), self.now)));
                for (gateway, rooms) in (0..).zip(rooms) {
                    while self.held[gateway as usize] < rooms.work[0].max(1) {
                        self.held[gateway as usize] += PAYMENT.work;
                        self.intake.admit(peer(gateway), PAYMENT, self.now);
                        self.queue.push_back((gateway, self.now));
                    }
                }
                let is_due = |(_, since): &mut (u32, Duration)| self.now - *since >= self.intake.floor;
                let due = Vec::from_iter(std::iter::from_fn(|| self.queue.pop_front_if(is_due)).take(speed));
                for (gateway, since) in due {
                    self.intake.release(peer(gateway), PAYMENT, Some(self.now - since), self.now);
                    self.held[gateway as usize] -= PAYMENT.work;
                    cleared[gateway as usize] += 1;
                    slowest = slowest.max((self.now - since).as_millis());
                }
            }
            (cleared, slowest)
        }
    }

    /// load-7
    #[test]
    fn a_full_signer_is_shared_alike_with_gateways_that_come_later() {
        let mut bank = Bank::default();
        bank.run(3000, 1, 1);
        bank.run(2000, 3, 1);
        let (cleared, slowest) = bank.run(3000, 3, 1);
        assert!(cleared.iter().all(|count| (900..1100).contains(count)) && slowest <= 300, "{cleared:?}, {slowest} ms");
    }

    /// sync-1, window-1
    #[test]
    fn a_signer_that_has_done_nothing_takes_a_full_load_within_three_floors() {
        for floor in [200, 1000] {
            let mut bank = Bank::default();
            bank.intake.floor = Duration::from_millis(floor.into());
            bank.run(3 * floor, 3, 3);
            let (cleared, _) = bank.run(floor, 3, 3);
            assert_eq!(cleared.iter().sum::<u32>(), 3 * floor);
        }
    }

    /// A payment takes a millisecond at the threads, and ten in all.
    #[test]
    fn a_signer_with_many_threads_takes_thirty_thousand_payments_a_second_from_a_cold_start() {
        let longest_queued_millis = |threads| {
            let (mut intake, gateway) = (Intake::new(threads), Peer::dialled(NodeId(7)));
            let (mut waiting, mut sent, mut longest) = (VecDeque::new(), VecDeque::new(), 0);
            for millis in 0..200 {
                let now = Duration::from_millis(millis);
                for _ in sent.iter().filter(|at| **at + 1 == millis) {
                    intake.leave_threads(PAYMENT, Some(Duration::from_millis(1)), now);
                }
                while sent.pop_front_if(|at| *at + 10 == millis).is_some() {
                    intake.release(gateway, PAYMENT, Some(Duration::from_millis(10)), now);
                }
                waiting.extend([millis; 30]);
                let room = intake.rooms(gateway, now).work[0];
                while let Some(since) = waiting.pop_front_if(|_| sent.len() as u32 * PAYMENT.work < room) {
                    intake.admit(gateway, PAYMENT, now);
                    intake.enter_threads(PAYMENT, now);
                    sent.push_back(millis);
                    longest = longest.max(millis - since);
                }
            }
            longest
        };
        assert!(longest_queued_millis(1) > 5 && longest_queued_millis(5) == 0);
    }

    #[test]
    fn a_gateway_that_states_absurd_work_overflows_nothing() {
        let (mut intake, gateway) = (Intake::default(), Peer::dialled(NodeId(7)));
        let charge = Charge { work: u32::MAX, ..PAYMENT };
        (0..2).for_each(|_| intake.admit(gateway, charge, Duration::ZERO));
        assert_eq!(intake.uninformed(Duration::ZERO), []);
        (0..2).for_each(|_| intake.release(gateway, charge, None, Duration::ZERO));
        assert!(intake.rooms(gateway, Duration::ZERO).work[0] > 0);
    }

    /// load-2
    #[test]
    fn a_full_bank_is_not_flooded_when_one_slow_commit_passes_for_a_floor() {
        let mut bank = Bank::default();
        bank.run(3000, 3, 1);
        bank.intake.floor = Duration::from_millis(600);
        let [spare, _] = bank.intake.spare(Lane::Payment, bank.now);
        let millis = spare / f64::from(PAYMENT.work);
        assert!(millis < 2000.0, "it would take {millis} ms more of work, which is past that floor's horizon");
    }

    #[test]
    fn a_gateway_hears_of_more_room_once_its_work_has_left_the_threads() {
        let (mut intake, gateway, now) = (Intake::default(), Peer::dialled(NodeId(7)), Duration::from_millis(1));
        let charge = Charge { work: intake.rooms(gateway, now).work[0], ..PAYMENT };
        intake.admit(gateway, charge, now);
        intake.enter_threads(charge, now);
        assert_eq!(intake.uninformed(now), []);
        intake.leave_threads(charge, Some(now), 2 * now);
        assert_eq!(intake.uninformed(2 * now), [gateway]);
        assert_eq!(intake.rooms(gateway, 2 * now).work[0], 3 * charge.work);
        assert_eq!(intake.uninformed(2 * now), []);
    }
}
