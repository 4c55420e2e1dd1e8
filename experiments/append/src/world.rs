//! One bucket, its writers and a store that prunes. Any call takes effect at any time after it was sent, and any writer may pause
//! for as long as it takes the others to do anything. Only the listing of the log's end is taken as one step.

use crate::rules::{Keep, Look, Rules};

/// The highest number of an object.
const LAST: usize = 7;
/// The log begins with so many, of which the last are the first writer's.
const FIRST_TIP: usize = 3;

/// The content of an object: who drafted it, in which of that writer's runs of writes. Zero is no object.
type Content = u8;

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Object {
    content: Content,
    previous: Content,
    is_closed: bool,
    begins_chain: bool,
}

/// What may happen, beside pauses and pruning.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Faults {
    /// A recovery closes the log, and its bank writes on.
    pub recovery: bool,
    /// Another leader of the same generation writes on.
    pub successor: bool,
    /// An image of the first writer, with the calls that it has not seen end, is resumed beside it.
    pub image: bool,
    /// A create fails for its caller, and has landed, lands later or never lands.
    pub lost_answer: bool,
    /// The bucket loses its last objects.
    pub roll_back: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Write {
    number: usize,
    object: Object,
    /// The object that its look far back must find.
    witness: Content,
    must_look_first: bool,
    is_created: bool,
    has_read_trail: bool,
    /// What the looks far back and at the object before have found.
    far: Option<bool>,
    near: Option<bool>,
    is_by_listing: bool,
    has_failed: bool,
}

impl Write {
    fn is_done(&self) -> bool {
        self.is_created && self.far == Some(true) && self.near == Some(true)
    }

    fn has_ended(&self) -> bool {
        self.has_failed || self.is_done()
    }
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct Writer {
    name: &'static str,
    content: Content,
    is_recovery: bool,
    /// The last object that it counts on, unless it must list the log first.
    tip: Option<usize>,
    /// The objects that it knows of.
    known: [Content; LAST + 1],
    has_written: bool,
    has_seen_hole: bool,
    writes: Vec<Write>,
    /// The object that it has decided to withdraw.
    removing: Option<usize>,
    lists_left: u8,
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct World {
    faults: Faults,
    bucket: [Object; LAST + 1],
    writers: Vec<Writer>,
    /// A create whose caller has given it up.
    late: Option<(usize, Object)>,
    /// The numbers that the store has listed and not yet removed, as bits.
    doomed: u16,
    /// For the judge: the first content that each name had, the highest number that bases make up for, and what never goes.
    history: [Content; LAST + 1],
    based: usize,
    kept: u16,
    has_lost_objects: bool,
    pub violation: Option<&'static str>,
}

impl World {
    pub fn new(faults: Faults, rules: &Rules) -> Self {
        let known: [Content; LAST + 1] = std::array::from_fn(|at| (1..=FIRST_TIP).contains(&at).into());
        let object = |at: usize| Object {
            content: known[at],
            previous: known[at.saturating_sub(1)] * known[at],
            ..Object::default()
        };
        // With three writers, none tries again after a failure, to keep the search small.
        let lists_left = if faults.recovery && (faults.successor || faults.image) { 1 } else { 2 };
        let leader = Writer {
            name: "leader",
            content: 1,
            tip: Some(FIRST_TIP),
            known,
            has_written: true,
            lists_left: lists_left - 1,
            ..Writer::default()
        };
        let other = |name, content, is_recovery| Writer { name, content, is_recovery, lists_left, ..Writer::default() };
        let mut writers = vec![leader];
        writers.extend(faults.recovery.then(|| other("recovery", 10, true)));
        writers.extend(faults.successor.then(|| other("successor", 20, false)));
        assert!(rules.looks_back <= FIRST_TIP);
        Self {
            faults,
            bucket: std::array::from_fn(object),
            writers,
            late: None,
            doomed: 0,
            history: known,
            based: 0,
            kept: 0,
            has_lost_objects: false,
            violation: None,
        }
    }

    fn end(&self) -> usize {
        self.bucket.iter().rposition(|object| object.content != 0).unwrap_or(0)
    }

    fn create(&mut self, number: usize, object: Object, rules: &Rules) -> bool {
        let is_free = self.bucket[number].content == 0;
        if is_free {
            self.bucket[number] = object;
            if self.history[number] == 0 {
                self.history[number] = object.content;
                self.kept |= u16::from(rules.keep == Keep::Fences && object.content != object.previous) << number;
            }
        }
        is_free
    }

    /// Whether the last so many links of the present chain hold, back to the bases at most.
    fn is_linked(&self, links: usize) -> bool {
        let is_linked =
            |at: usize| self.bucket[at].content != 0 && self.bucket[at].previous == self.bucket[at - 1].content;
        (self.based + 2..=self.end()).rev().take(links).take_while(|at| !self.bucket[*at].begins_chain).all(is_linked)
    }

    /// Whether a restore would get from the end of the log back to the bases, or to the start of a chain that waits for new ones.
    fn is_whole(&self) -> bool {
        self.is_linked(LAST)
    }

    fn judge(&mut self, rules: &Rules) {
        // A roll-back may leave a hole, but only one that the next writer will see.
        let is_seen = self.has_lost_objects && !self.is_linked(rules.links_checked);
        if !is_seen && !self.is_whole() {
            self.violation.get_or_insert("a gap stops a restore");
        }
    }

    /// Passes each possible next state to `take`, with words for the step.
    pub fn steps(&self, rules: &Rules, take: &mut dyn FnMut(&dyn Fn() -> String, Self)) {
        let mut step = |words: &dyn Fn() -> String, change: &dyn Fn(&mut Self)| {
            let mut next = self.clone();
            change(&mut next);
            next.judge(rules);
            take(words, next);
        };
        (0..self.writers.len()).for_each(|who| self.writer_steps(who, rules, &mut step));
        self.pruning_steps(rules, &mut step);
        if let Some((number, object)) = self.late {
            step(&|| format!("the create of {number} lands late"), &|it| {
                it.late = None;
                it.create(number, object, rules);
            });
        }
        if self.faults.image {
            step(&|| "an image of the leader is taken".into(), &|it| {
                it.faults.image = false;
                it.writers.push(Writer { name: "image", content: 30, ..it.writers[0].clone() });
            });
        }
        for first in (self.based + 2..=self.end()).filter(|_| self.faults.roll_back) {
            step(&|| format!("the bucket loses {first} and all after it"), &|it| {
                (it.faults.roll_back, it.has_lost_objects) = (false, true);
                it.bucket[first..].fill(Object::default());
            });
        }
    }

    fn pruning_steps(&self, rules: &Rules, step: &mut Step) {
        if self.doomed == 0 && self.is_whole() {
            // Bases may be written at any moment. The object that they follow stays, and so does the one before.
            for through in 1..self.end().saturating_sub(1) {
                let listed = (1..=through).filter(|at| self.bucket[*at].content != 0).map(|at| 1 << at).sum::<u16>()
                    & !self.kept;
                if listed != 0 && through >= self.based {
                    step(&|| format!("a store sets out to prune up to {through}"), &|it| {
                        (it.doomed, it.based) = (listed, through)
                    });
                }
            }
        }
        let group = self.doomed.trailing_zeros() as usize / rules.prunes_together;
        for number in (1..=LAST).filter(|at| self.doomed >> at & 1 == 1 && at / rules.prunes_together == group) {
            step(&|| format!("the store removes {number}"), &|it| {
                it.doomed &= !(1 << number);
                it.bucket[number] = Object::default();
            });
        }
    }

    fn writer_steps(&self, who: usize, rules: &Rules, step: &mut Step) {
        let writer @ Writer { name, writes, .. } = &self.writers[who];
        let Some(tip) = writer.tip else {
            let end = self.end();
            if writer.lists_left > 0 && (writer.is_recovery || !self.bucket[end].is_closed) {
                step(&|| format!("{name} finds that the log ends at {end}"), &|it| {
                    it.writers[who].has_seen_hole = !it.is_linked(rules.links_checked);
                    let (content, writer) = (it.bucket[end].content, &mut it.writers[who]);
                    writer.known = std::array::from_fn(|at| if at == end { content } else { 0 });
                    (writer.tip, writer.lists_left, writer.content) =
                        (Some(end), writer.lists_left - 1, writer.content + 1);
                });
            }
            return;
        };
        let number = writes.last().map_or(tip, |last| last.number) + 1;
        let knows_far = |number: usize| writer.known[number.saturating_sub(rules.looks_back)] != 0;
        let may_overlap = writer.has_written && knows_far(tip + 1) && writes.iter().all(|it| !it.has_failed);
        let creates = writes.iter().filter(|it| !it.is_created).count();
        if number <= LAST
            && (writes.is_empty() || may_overlap && writes.len() < rules.under_way && creates < rules.creates)
        {
            let object = Object {
                content: writer.content,
                previous: writer.known[number - 1],
                is_closed: writer.is_recovery,
                begins_chain: writer.has_seen_hole && !writer.has_written,
            };
            let is_by_listing = rules.lists_end && (!knows_far(number) || self.kept >> (number - 1) & 1 == 1);
            let write = Write {
                number,
                object,
                witness: writer.known[number.saturating_sub(rules.looks_back)],
                must_look_first: rules.looks_first || !writer.has_written,
                is_created: false,
                has_read_trail: false,
                far: None,
                near: (!rules.checks_link).then_some(true),
                is_by_listing,
                has_failed: false,
            };
            step(&|| format!("{name} drafts {number}"), &|it| {
                it.writers[who].writes.push(write);
                it.writers[who].known[number] = object.content;
            });
        }
        for (at, write) in writes.iter().enumerate() {
            if !write.has_ended() {
                self.call_steps(who, at, rules, step);
            } else if write.is_done() && (at == 0 || !rules.counts_in_order) {
                step(&|| format!("{name} answers the spends in {}", write.number), &|it| it.answer(who, at, rules));
            }
        }
        if writes.first().is_some_and(|it| it.has_failed) && writes.iter().all(Write::has_ended) {
            self.withdrawal_steps(who, rules, step);
        }
    }

    fn answer(&mut self, who: usize, at: usize, rules: &Rules) {
        let writer = &mut self.writers[who];
        let Write { number, object, .. } = writer.writes.remove(at);
        (writer.tip, writer.has_written) = (writer.tip.max(Some(number)), true);
        writer.known[..(number + 1).saturating_sub(rules.looks_back)].fill(0);
        // What a bucket loses is not the bank's fault.
        if self.history[number] != object.content && !self.has_lost_objects {
            self.violation = Some("an answered spend is in no restore");
        }
    }

    fn call_steps(&self, who: usize, at: usize, rules: &Rules, step: &mut Step) {
        let Writer { name, writes, .. } = &self.writers[who];
        let write @ &Write { number, object, .. } = &writes[at];
        let has_previous = self.bucket[number - 1].content == object.previous;
        let mut call = |words: &dyn Fn() -> String, change: &dyn Fn(&mut Self, &mut Write)| {
            step(words, &|it| {
                let mut write = *write;
                change(it, &mut write);
                it.writers[who].writes[at] = write;
            });
        };
        let found = |is_there| if is_there { "finds" } else { "misses" };
        if write.must_look_first {
            return call(&|| format!("{name} looks first, and {} {}", found(has_previous), number - 1), &|_, it| {
                (it.must_look_first, it.has_failed) = (false, !has_previous);
            });
        }
        if !write.is_created {
            let what = if self.bucket[number].content == 0 { "creates" } else { "is refused" };
            call(&|| format!("{name} {what} {number}"), &|world, it| {
                it.is_created = world.create(number, object, rules);
                it.has_failed = !it.is_created;
            });
            if self.faults.lost_answer {
                call(&|| format!("{name}'s create of {number} times out"), &|world, it| {
                    (world.faults.lost_answer, world.late, it.has_failed) = (false, Some((number, object)), true);
                });
            }
            if rules.look == Look::After || write.is_by_listing || !self.writers[who].has_written {
                return;
            }
        }
        if write.near.is_none() {
            call(&|| format!("{name} {} {}, for {number}", found(has_previous), number - 1), &|_, it| {
                it.near = Some(has_previous);
                it.far = if rules.looks_back == 1 && !it.is_by_listing { it.near } else { it.far };
                it.has_failed = !has_previous && it.is_created;
            });
        } else if write.near == Some(false) && write.is_created {
            call(&|| format!("{name} gives {number} up"), &|_, it| it.has_failed = true);
        }
        let far = number.saturating_sub(rules.looks_back);
        match write.far {
            Some(_) => {}
            None if !write.is_by_listing && rules.looks_back == 1 && rules.checks_link => {}
            None if !write.is_by_listing => {
                let is_there = write.witness == 0 || self.bucket[far].content == write.witness;
                call(&|| format!("{name} {} {far}, for {number}", found(is_there)), &|_, it| {
                    (it.far, it.is_by_listing) = (is_there.then_some(true), !is_there);
                });
            }
            None if write.near.is_none() => {}
            None if !write.has_read_trail => {
                call(&|| format!("{name} reads the headers before {number}"), &|world, it| {
                    it.has_read_trail = true;
                    (far + 1..number).for_each(|at| world.writers[who].known[at] = world.bucket[at].content);
                })
            }
            None => {
                let is_last = self.end() == number && self.bucket[number] == object;
                call(&|| format!("{name} lists the log, and {} {number} at its end", found(is_last)), &|_, it| {
                    (it.far, it.has_failed) = (Some(is_last), !is_last);
                });
            }
        }
    }

    /// The writer's first write has failed, and the others have ended.
    fn withdrawal_steps(&self, who: usize, rules: &Rules, step: &mut Step) {
        let Writer { name, writes, removing, .. } = &self.writers[who];
        let (orphan, last) = (writes.iter().find(|it| it.near == Some(false)), writes[writes.len() - 1]);
        // Pruning removes an object only once there is a base past it.
        let is_hole = |at: usize| self.bucket[at].content == 0 && (at > self.based || !rules.spares_pruned);
        let is_past_hole = last.is_created && orphan.is_some_and(|it| is_hole(it.number - 1));
        let is_end = self.end() == last.number && self.bucket[last.number] == last.object;
        if removing.is_none() && rules.withdraws && is_past_hole && is_end {
            return step(&|| format!("{name} finds {} past a hole", last.number), &|it| {
                it.writers[who].removing = Some(last.number)
            });
        }
        let what = if removing.is_some() { "removes" } else { "forgets" };
        step(&|| format!("{name} {what} {}", last.number), &|it| {
            let writer = &mut it.writers[who];
            writer.removing.take().into_iter().for_each(|number| it.bucket[number] = Object::default());
            writer.writes.pop();
            if writer.writes.is_empty() {
                (writer.tip, writer.has_written, writer.known) = (None, false, Default::default());
                writer.has_seen_hole = false;
            }
        });
    }
}

type Step<'a> = dyn FnMut(&dyn Fn() -> String, &dyn Fn(&mut World)) + 'a;
