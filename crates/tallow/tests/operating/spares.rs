//! An operator's commands in a bank with spare sequencers.

use crate::archive::Place;
use crate::bank::{Bank, PATIENCE, Paid, until, verdict};
use crate::changes::{machine, without_machine};
use crate::rig::Rig;

const FLAGS: &[&str] = &["--no-restart", "--sequencers=2"];

fn sequencers(bank: &Bank) -> usize {
    bank.led_status()["nodes"].as_array().unwrap().iter().filter(|node| node["role"] == "sequencer").count()
}

fn await_voters(rig: &Rig, name: &str, count: f64) {
    until("the voters to change", || rig.metric(name, "tallow_sequencer_voters") == Some(count));
}

#[test]
fn spares_are_added_replaced_and_removed_while_payments_clear() {
    let bank = Bank::start(&[]);
    let paid = Paid::new(&bank.client(), bank.issue(8));
    let spare = |name: &str| machine(name, &name[..1], &["sequencer"]);
    bank.under_load(&bank.gateways(), || {
        bank.edit_plan(|plan| plan + &["a2", "b2", "c2"].map(spare).concat());
        bank.apply();
        assert_eq!(sequencers(&bank), 6);

        // A spare is replaced, another only leaves, and so does the first voter of the third zone.
        bank.edit_plan(|plan| {
            let mut plan: toml::Table = without_machine(&without_machine(&plan, "a2"), "b2").parse().unwrap();
            plan["machine"][2]["node"].as_array_mut().unwrap().retain(|it| it["role"].as_str() != Some("sequencer"));
            plan.to_string() + &spare("a3")
        });
        bank.apply();
        assert_eq!(sequencers(&bank), 4);
    });
    paid.still_stands(&bank.gateways());
}

#[test]
fn with_at_risk_a_power_cut_needs_no_operator_even_while_a_zone_is_down() {
    let (place, bank) = (Place::new(), Bank::start(FLAGS));
    bank.edit_plan(|plan| format!("{plan}\n[archive]\nurl = {:?}\nat_risk = 0\n", place.url()));
    bank.run(&["apply"]);
    let mut rig = Rig::take_over(bank);
    let paid = Paid::new(&rig.client(), rig.issue(1));
    let [first, second] = [2, 4].map(|amount| rig.issue(amount));
    rig.power_off("all");
    rig.start("all");
    assert_eq!(verdict(&rig.client(), &first, PATIENCE), Some(200));
    rig.await_health();

    rig.power_off("c");
    ["a-sequencer", "b-sequencer"].into_iter().for_each(|name| await_voters(&rig, name, 5.0));
    // Its commit shows that the change has ended, and the next that all four know so.
    rig.issue(1);
    rig.issue(1);
    rig.power_off("a b");
    rig.start("a b");
    assert_eq!(verdict(&rig.client(), &second, PATIENCE), Some(200));
    paid.still_stands(&rig.gateways()[..2]);
}

/// relay-2
#[test]
fn a_zone_that_was_away_stands_in_for_another_with_no_operator() {
    let mut rig = Rig::take_over(Bank::start(FLAGS));
    rig.end("c", rustix::process::Signal::KILL);
    await_voters(&rig, "a-sequencer", 5.0);
    let (paid, coins) = (Paid::new(&rig.client(), rig.issue(1)), rig.issue(2));
    rig.power_off("b");
    rig.start("c");
    assert_eq!(verdict(&rig.client(), &coins, PATIENCE), Some(200));
    rig.start("b");
    rig.await_health();
    paid.still_stands(&rig.gateways());
}
