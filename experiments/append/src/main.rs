//! Searches every schedule of each case, breadth first, and prints a shortest one that breaks a promise. See the README.

mod rules;
mod world;

use rules::{BEFORE, BESIDE, BUILT, KEEP_FENCES, Rules, WITHDRAWING};
use std::collections::{HashMap, VecDeque};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::process::ExitCode;
use world::{Faults, World};

fn fingerprint(world: &World) -> u64 {
    let mut hasher = DefaultHasher::new();
    world.hash(&mut hasher);
    hasher.finish()
}

/// How many states it saw, and the steps to the first that breaks a promise.
fn search(rules: &Rules, faults: Faults) -> (usize, Option<Vec<String>>) {
    let start = World::new(faults, rules);
    let (mut parents, mut queue) = (HashMap::from([(fingerprint(&start), None)]), VecDeque::from([start.clone()]));
    while let Some(world) = queue.pop_front() {
        let own = fingerprint(&world);
        if let Some(violation) = world.violation {
            let path = Vec::from_iter(std::iter::successors(Some(own), |it| parents[it]));
            let (mut at, mut trace) = (start, Vec::new());
            for wanted in path.iter().rev().skip(1) {
                let mut found = None;
                at.steps(rules, &mut |words, next| {
                    found = found.take().or((fingerprint(&next) == *wanted).then(|| (words(), next)))
                });
                let (words, next) = found.expect("the search took this step");
                trace.push(words);
                at = next;
            }
            trace.push(violation.to_uppercase());
            return (parents.len(), Some(trace));
        }
        world.steps(rules, &mut |_, next| {
            parents.entry(fingerprint(&next)).or_insert_with(|| {
                queue.push_back(next);
                Some(own)
            });
        });
    }
    (parents.len(), None)
}

fn faults(names: &str) -> Faults {
    let [recovery, successor, image, lost_answer, roll_back] =
        ["recovery", "successor", "image", "lost answer", "roll-back"].map(|name| names.contains(name));
    Faults { recovery, successor, image, lost_answer, roll_back }
}

fn main() -> ExitCode {
    let (holds, breaks) = (false, true);
    let cases = [
        ("0.7.0", BEFORE, "recovery, lost answer", holds),
        ("0.7.0", BEFORE, "image", holds),
        ("0.7.0", BEFORE, "roll-back", holds),
        ("0.7.0", BEFORE, "recovery, image", breaks),
        ("Built", BUILT, "recovery, lost answer", holds),
        ("Built", BUILT, "successor, lost answer", holds),
        ("Built", BUILT, "image, lost answer", holds),
        ("Built", BUILT, "roll-back", holds),
        (
            "Counts in any order",
            Rules { counts_in_order: false, looks_back: 1, prunes_together: 1, ..BUILT },
            "recovery",
            breaks,
        ),
        ("Looks only one back", Rules { looks_back: 1, ..BUILT }, "recovery", breaks),
        ("Prunes in any order", Rules { prunes_together: 99, ..BUILT }, "recovery", breaks),
        ("Never lists the end", Rules { lists_end: false, ..BUILT }, "recovery, successor", breaks),
        ("Looks only far back", Rules { checks_link: false, ..BUILT }, "roll-back", breaks),
        ("Checks one link", Rules { links_checked: 1, ..BUILT }, "roll-back", breaks),
        ("Checks one link, and withdraws", WITHDRAWING, "roll-back", breaks),
        ("Withdraws past what was pruned", Rules { spares_pruned: false, ..WITHDRAWING }, "recovery", breaks),
        ("Built", BUILT, "lost answer, roll-back", holds),
        ("Overlaps creates", Rules { creates: 2, ..BUILT }, "none", breaks),
        ("One round trip", BESIDE, "recovery", breaks),
        ("One round trip, fences kept", KEEP_FENCES, "recovery, lost answer", holds),
        ("One round trip, fences kept", KEEP_FENCES, "image", breaks),
        ("Built", BUILT, "recovery, roll-back", holds),
        ("Built", BUILT, "recovery, successor", holds),
        ("Built", BUILT, "recovery, image", breaks),
    ];
    let wanted = std::env::args().nth(1).unwrap_or_default();
    let cases = Vec::from_iter(cases.into_iter().filter(|(_, _, names, _)| names.contains(&wanted)));
    let searches = Vec::from_iter(
        cases.iter().map(|&(_, rules, names, _)| std::thread::spawn(move || search(&rules, faults(names)))),
    );
    let mut surprises = 0;
    for ((name, _, names, should_break), search) in cases.into_iter().zip(searches) {
        let (states, trace) = search.join().expect("the search has not panicked");
        let is_surprise = trace.is_some() != should_break;
        surprises += u8::from(is_surprise);
        let verdict = if trace.is_some() { "breaks" } else { "holds" };
        println!(
            "{name}; faults: {names}: {verdict}, {states} states{}",
            if is_surprise { " (UNEXPECTED)" } else { "" }
        );
        trace.into_iter().flatten().for_each(|step| println!("    {step}"));
    }
    ExitCode::from(surprises)
}
