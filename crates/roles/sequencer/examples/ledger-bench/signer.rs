//! A stand-in for a signer. It claims new random keys, open loop, timed from when each batch was due.

use std::collections::BTreeMap;
use std::time::Duration;
use tallow_protocol::message::claim::{ClaimList, Claims, Verdict, VerdictRun};
use tallow_protocol::message::view::ViewQuery;
use tallow_protocol::{Claim, Context, Edition, Event, Fingerprint, Halt, Kind, Machine, Message, Metrics, NoJob};
use tallow_protocol::{NodeId, Position, Role, View, fixture};

const BATCH_PERIOD: Duration = Duration::from_millis(1);
/// The leader's position stands in for that of a read, and is this much out of date.
const QUERY_PERIOD: Duration = Duration::from_millis(10);
/// The first batches are checked but not timed: a new process is still faulting in memory and making files.
const WARM_UP_BATCHES: u32 = 2000;
/// How long after the last batch a verdict still counts.
const DRAIN: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, clap::Args)]
pub struct Load {
    /// Claims a second from each signer.
    #[arg(long, value_parser = clap::value_parser!(u64).range(1000..))]
    pub rate: u64,
    /// How long to keep it up, after two seconds to warm up.
    #[arg(long, default_value_t = 10)]
    pub seconds: u32,
    /// Inputs in each claim. It has as many outputs.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..))]
    pub coins: u8,
}

pub struct Signer {
    load: Load,
    bank: Fingerprint,
    sequencers: Vec<NodeId>,
    leader: Option<(NodeId, Position)>,
    query_at: Duration,
    is_funding: bool,
    started_at: Option<Duration>,
    batches_sent: u32,
    next_tag: u64,
    /// By first tag.
    open: BTreeMap<u64, Batch>,
    /// Each wait for `Committed`, and how many claims had it.
    waits: Vec<(Duration, u64)>,
    committed_at: Duration,
    /// With the warm-up, and with rivals, which win if the table has forgotten so much that it sends the first back.
    committed: u64,
    /// Those that a leader gave up on, which its successor may have committed.
    in_doubt: u64,
    read_again: u64,
    turned_away: u64,
}

struct Batch {
    due: Duration,
    verdicts_awaited: u64,
    /// How many of its first and last claims, which are rivals, have committed.
    winners: u8,
}

impl Signer {
    pub fn new(load: Load, view: &View, cx: &mut Context<NoJob>) -> Self {
        Self {
            load,
            bank: view.charter.bank,
            sequencers: view.members_with(Role::Sequencer).map(|member| member.id).collect(),
            leader: None,
            query_at: cx.now,
            is_funding: false,
            started_at: None,
            batches_sent: 0,
            next_tag: 1,
            open: BTreeMap::new(),
            waits: Vec::new(),
            committed_at: Duration::ZERO,
            committed: 0,
            in_doubt: 0,
            read_again: 0,
            turned_away: 0,
        }
    }

    fn batch_size(&self) -> u64 {
        self.load.rate / 1000
    }

    /// Each batch ends with a rival of its first claim, which must not commit beside it.
    fn send_batch(&mut self, (leader, position): (NodeId, Position), due: Duration, cx: &mut Context<NoJob>) {
        let (size, kinds) = (self.batch_size(), [Kind::Coin, Kind::Output].repeat(self.load.coins.into()));
        let (mut claims, mut claim) = (ClaimList::default(), claim(&kinds, 1));
        let mut first = None;
        for index in 0..=size {
            renew(&mut claim, &mut cx.random);
            let first = *first.get_or_insert(claim.writes[0].key);
            if index == size {
                claim.writes[0].key = first;
            }
            claims.push(position, &claim);
        }
        cx.send(
            leader,
            Claims {
                bank: self.bank,
                marks: Vec::new(),
                first_tag: self.next_tag,
                claims,
                local_follower: None,
                patience: Default::default(),
            },
        );
        self.open.insert(self.next_tag, Batch { due, verdicts_awaited: size + 1, winners: 0 });
        self.next_tag += size + 1;
    }

    fn handle_run(&mut self, VerdictRun { first_tag, count, verdict, .. }: VerdictRun, cx: &mut Context<NoJob>) {
        if first_tag == 0 {
            (self.is_funding, self.started_at) = (false, (verdict == Verdict::Committed).then_some(cx.now));
            return;
        }
        let (size, mut tag, end) = (self.batch_size(), first_tag, first_tag + u64::from(count));
        while tag < end {
            let (&first, batch) = self.open.range_mut(..=tag).next_back().expect("one verdict for each claim");
            let through = end.min(first + size + 1);
            let (is_rival, honest) = (through > first + size, through.min(first + size) - tag);
            let is_timed = first > u64::from(WARM_UP_BATCHES) * (size + 1);
            self.in_doubt += if verdict == Verdict::NotLeader { through - tag } else { 0 };
            match verdict {
                Verdict::Committed => {
                    batch.winners += u8::from(tag == first) + u8::from(is_rival);
                    assert!(batch.winners < 2, "a coin was spent twice");
                    self.committed += through - tag;
                    if is_timed {
                        self.waits.push((cx.now - batch.due, honest));
                    }
                    self.committed_at = cx.now;
                }
                Verdict::ReadAgain(_) | Verdict::Busy | Verdict::NotLeader if !is_timed => {}
                Verdict::ReadAgain(_) => self.read_again += honest,
                Verdict::Busy | Verdict::NotLeader => self.turned_away += honest,
                Verdict::Alarm(objection) => cx.halt(Halt::Failed(objection.to_string())),
            }
            batch.verdicts_awaited -= through - tag;
            if batch.verdicts_awaited == 0 {
                self.open.remove(&first);
            }
            tag = through;
        }
    }

    fn print(&mut self, started_at: Duration) {
        self.waits.sort_unstable();
        let committed: u64 = self.waits.iter().map(|(_, count)| count).sum();
        let millis = |share: f64| {
            let mut seen = 0;
            let reaches = |(_, count): &&(Duration, u64)| {
                seen += count;
                seen as f64 >= share * committed as f64
            };
            self.waits.iter().find(reaches).map_or(f64::NAN, |(wait, _)| wait.as_secs_f64() * 1e3)
        };
        let seconds = self
            .committed_at
            .saturating_sub(started_at + BATCH_PERIOD * WARM_UP_BATCHES)
            .as_secs_f64()
            .max(self.load.seconds.into());
        let unanswered = u64::from(self.batches_sent - WARM_UP_BATCHES) * self.batch_size()
            - committed
            - self.read_again
            - self.turned_away;
        println!(
            "committed={} in_doubt={} per_second={:.0} read_again={} turned_away={} unanswered={unanswered} \
             p50_ms={:.1} p99_ms={:.1} max_ms={:.1}",
            self.committed,
            self.in_doubt + self.open.values().map(|batch| batch.verdicts_awaited).sum::<u64>(),
            committed as f64 / seconds,
            self.read_again,
            self.turned_away,
            millis(0.5),
            millis(0.99),
            millis(1.0),
        );
    }
}

fn claim(kinds: &[Kind], amount: u64) -> Claim {
    fixture::claim(kinds.iter().map(|&kind| fixture::write(kind, 1, 0, amount)))
}

fn renew(claim: &mut Claim, random: &mut fastrand::Rng) {
    random.fill(&mut claim.spend.0.0);
    claim.writes.iter_mut().for_each(|write| random.fill(&mut write.key.0));
}

impl Machine for Signer {
    type Job = NoJob;

    fn handle(&mut self, event: Event<NoJob>, cx: &mut Context<NoJob>) {
        match event {
            Event::Message(from, Message::ViewReply(reply)) if reply.leads => {
                self.leader = Some((from.node, reply.stamp.mark.position));
                if self.started_at.is_none() && !std::mem::replace(&mut self.is_funding, true) {
                    let (mut claims, mut funds) = (ClaimList::default(), claim(&[Kind::Note, Kind::Output], 1 << 20));
                    renew(&mut funds, &mut cx.random);
                    claims.push(reply.stamp.mark.position, &funds);
                    cx.send(
                        from.node,
                        Claims {
                            bank: self.bank,
                            marks: Vec::new(),
                            first_tag: 0,
                            claims,
                            local_follower: None,
                            patience: Default::default(),
                        },
                    );
                }
            }
            Event::Message(_, Message::Verdicts(verdicts)) => {
                verdicts.runs.into_iter().for_each(|run| self.handle_run(run, cx))
            }
            _ => {}
        }
    }

    fn flush(&mut self, cx: &mut Context<NoJob>) -> Duration {
        if cx.now >= self.query_at {
            self.query_at = cx.now + QUERY_PERIOD;
            self.sequencers
                .iter()
                .for_each(|&sequencer| cx.send(sequencer, ViewQuery { edition: Edition::MAX, ..Default::default() }));
        }
        let (Some(leader), Some(started_at)) = (self.leader, self.started_at) else { return self.query_at };
        let due = started_at + BATCH_PERIOD * self.batches_sent;
        if self.batches_sent < WARM_UP_BATCHES + self.load.seconds * 1000 {
            if cx.now < due {
                return due;
            }
            self.send_batch(leader, due, cx);
            self.batches_sent += 1;
            return due + BATCH_PERIOD;
        }
        if self.open.is_empty() || cx.now > due + DRAIN {
            self.print(started_at);
            cx.halt(Halt::Finished);
        }
        self.query_at
    }

    fn is_ready(&self) -> bool {
        true
    }

    fn report(&self, _: &mut Metrics) {}
}
