//! Holds `docs/bank-toml.md` to the parser: it lists exactly the fields that exist, with their true defaults.

#![cfg(test)]

use std::collections::{BTreeMap, BTreeSet};
use tallow_setup::{EXAMPLE, KUBERNETES_EXAMPLE, Plan};
use toml::{Table, Value};

const PAGE: &str = include_str!("../../../../docs/bank-toml.md");

/// The page's fields and the text of their defaults, under the path of their table, such as `machine.node`.
fn documented() -> BTreeMap<&'static str, BTreeMap<&'static str, &'static str>> {
    let mut tables = BTreeMap::new();
    for section in PAGE.split("\n## ") {
        let path = match section.lines().next().unwrap() {
            "Top level" => "",
            heading if heading.starts_with("`[") => heading.trim_matches(['`', '[', ']']),
            _ => continue,
        };
        let rows = section.lines().filter(|line| line.starts_with("| `")).map(|row| Vec::from_iter(row.split('|')));
        tables.insert(path, rows.map(|cells| (cells[1].trim_matches([' ', '`']), cells[2].trim())).collect());
    }
    tables
}

/// The table at `path`, which is made if the file has none. Of several machines it takes the first, and of its nodes `node`.
fn table_at<'a>(file: &'a mut Table, path: &str, node: usize) -> Option<&'a mut Table> {
    path.split_terminator('.').try_fold(file, |table, name| match table.entry(name).or_insert(Table::new().into()) {
        Value::Array(items) => items.get_mut(if name == "node" { node } else { 0 })?.as_table_mut(),
        item => item.as_table_mut(),
    })
}

/// An example with one field set to `value`, or left out.
fn edited(example: &str, (path, node): (&str, usize), field: &str, value: Option<&Value>) -> Option<String> {
    let mut file: Table = example.parse().unwrap();
    let table = table_at(&mut file, path, node)?;
    table.remove(field);
    table.extend(value.map(|value| (field.into(), value.clone())));
    Some(file.to_string())
}

#[test]
fn the_page_lists_every_field_and_no_other() {
    let tables = documented();
    assert!(tables.contains_key(""));
    for (path, fields) in &tables {
        // The parser answers an unknown field with the names of those that it knows.
        let text = edited(EXAMPLE, (path, 0), "unheard_of", Some(&1.into())).unwrap();
        let mistakes = Plan::parse(&text).unwrap_err();
        let (_, expected) = mistakes[0].cause.split_once("expected").unwrap();
        let known = BTreeSet::from_iter(expected.split('`').skip(1).step_by(2));
        assert_eq!(BTreeSet::from_iter(fields.keys().copied()), known, "[{path}]");
    }
    for table in tables[""].keys().filter(|field| **field != "version") {
        assert!(tables.contains_key(table), "[{table}] has no section");
    }
}

#[test]
fn writing_out_a_default_changes_no_plan() {
    let without_spans = |text: String| -> Option<String> {
        Some(format!("{:#?}", Plan::parse(&text).ok()?).lines().filter(|line| !line.contains("span:")).collect())
    };
    let mut checked = 0;
    for (path, fields) in documented() {
        // A default that is all code is a TOML value. Any other depends on the rest of the plan, or on the node.
        let values =
            fields.iter().filter_map(|(field, text)| Some((*field, text.strip_prefix('`')?.strip_suffix('`')?)));
        for (field, value) in values.filter(|(_, value)| !value.contains('`')) {
            let value: Value = value.parse().unwrap();
            let mut compared = 0;
            // Some fields suit only one example or one of its nodes, and the parser refuses them elsewhere.
            for example in [EXAMPLE, KUBERNETES_EXAMPLE] {
                for node in 0..6 {
                    let with = |value| without_spans(edited(example, (path, node), field, value)?);
                    if let (Some(given), Some(left_out)) = (with(Some(&value)), with(None)) {
                        assert_eq!(given, left_out, "[{path}] {field}");
                        compared += 1;
                    }
                }
            }
            assert!(compared > 0, "no plan takes {field} = {value} in [{path}]");
            checked += 1;
        }
    }
    assert!(checked > 0);
}

#[test]
fn the_pages_example_is_a_plan_for_a_real_bank() {
    let plan = Plan::parse(PAGE.split("```").nth(1).unwrap().strip_prefix("toml").unwrap()).unwrap();
    let file = "bank.toml".as_ref();
    plan.demand_choices(file).and(plan.refuse_hazards(file)).unwrap();
}
