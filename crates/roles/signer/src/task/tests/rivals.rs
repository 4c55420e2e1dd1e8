//! Retries of spends whose coin a merge of histories has left with another spend.

use super::*;
use tallow_protocol::displaced;

/// The answer to a swap of one coin for this output in a history of its own, and the coin's record there.
fn history(output: &str) -> (Outcome, Record) {
    let mut rig = Rig::new();
    let outcome = rig.run(Operation::Swap(rig.swap("coin", output)));
    (outcome, rig.records.swap_remove(0))
}

/// Release 0.6.0 merged history `a` into `b`. Later merges gave the coin to `c`, and then to `d`.
fn merged() -> Rig {
    let ([a, b, c, d], mut rig) = (["a", "b", "c", "d"].map(|it| history(it).1), Rig::new());
    rig.records.extend(displaced::rival(&b, a.spend.unwrap()).take(1));
    rig.records.extend(displaced::stand_ins(&c, b.spend.unwrap()));
    rig.records.extend(displaced::stand_ins(&d, c.spend.unwrap()).chain([d.clone()]));
    rig.view.generation.number += 1;
    rig
}

/// quake-2
#[test]
fn each_displaced_spend_gets_its_first_answer_and_a_new_one_is_refused() {
    let mut rig = merged();
    for output in ["a", "b", "c", "d"] {
        assert_eq!(rig.run(Operation::Swap(rig.swap("coin", output))), history(output).0, "{output}");
    }
    assert_eq!(code(rig.run(Operation::Swap(rig.swap("coin", "e")))), Code::AlreadySpent);
}

#[test]
fn a_store_that_is_behind_hides_no_displaced_spend() {
    for lagging_read in 1..=4 {
        let mut rig = merged();
        let (mut task, mut need) = rig.start(Operation::Swap(rig.swap("coin", "a")));
        for read in 0..=lagging_read {
            let Need::Read(lookups, _) = &need else { break };
            let lagging = Vec::from_iter((0..lookups.len()).filter(|_| read == lagging_read));
            need = rig.give(&mut task, rig.read(&need, &lagging));
        }
        assert_eq!(rig.finish(&mut task, need), history("a").0, "{lagging_read}");
    }
}

/// Release 0.6.0 merged `a` into `b`, and both into `c`. No record names `b`, so none leads to the stand-in of `a` (quake-2).
#[test]
fn a_spend_whose_stand_in_cannot_be_found_is_not_refused() {
    let ([b, c], mut rig) = (["b", "c"].map(|it| history(it).1), Rig::new());
    rig.run(Operation::Swap(rig.swap("coin", "a")));
    let a = std::mem::replace(&mut rig.records[0], c.clone());
    rig.records[1].witness = None;
    rig.records.extend(displaced::rival(&b, a.spend.unwrap()).take(1));
    rig.records.extend(displaced::rival(&c, b.spend.unwrap()).take(1));
    rig.view.generation.number += 1;
    assert_eq!(rig.run(Operation::Swap(rig.swap("coin", "a"))), Outcome::Unknown(Doubt::Ambiguous));
    assert_eq!(code(rig.run(Operation::Swap(rig.swap("coin", "e")))), Code::AlreadySpent);
}
