//! Holds `docs/commands.md` to the program's definitions of its commands, from which the page is written.

#![cfg(test)]

use clap::{Arg, Command, CommandFactory as _};
use std::fmt::Write as _;

const PAGE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/commands.md");
const REWRITE: &str = "TALLOW_WRITE_DOCS=1 cargo test -p tallow --test commands_page";

#[test]
fn the_page_of_commands_is_what_the_program_defines() {
    let page = page();
    if std::env::var_os("TALLOW_WRITE_DOCS").is_some() {
        std::fs::write(PAGE, &page).unwrap();
    }
    let found = std::fs::read_to_string(PAGE).unwrap();
    let difference = page.lines().zip(found.lines()).find(|(wanted, found)| wanted != found);
    assert!(page == found, "docs/commands.md is out of date, so run `{REWRITE}`: {difference:?}");
}

fn page() -> String {
    let mut tallow = tallow::Cli::command();
    tallow.build();
    let mut page = format!(
        "# Commands\n\n<!-- Do not edit this page. Edit the help text, and run: {REWRITE} -->\n\n\
         Every command of `tallow`, with its arguments. `tallow help COMMAND` prints the same text.\n\
         Commands that act on a bank need [its folder](operating.md#who-may-do-what), and durations are written as in \
         [`bank.toml`](bank-toml.md#values).\n\n| Command | Does |\n|---|---|\n"
    );
    for command in subcommands(&tallow) {
        let (name, about) = (command.get_name(), command.get_about().unwrap());
        writeln!(page, "| [`{name}`](#tallow-{name}) | {} |", cell(&about.to_string())).unwrap();
    }
    subcommands(&tallow).for_each(|command| describe(&mut page, &tallow, command, 2));
    page
}

fn subcommands(command: &Command) -> impl Iterator<Item = &Command> {
    command.get_subcommands().filter(|it| !it.is_hide_set() && it.get_name() != "help")
}

fn describe(page: &mut String, parent: &Command, command: &Command, depth: usize) {
    let name = command.get_bin_name().unwrap();
    writeln!(page, "\n{} `{name}`", "#".repeat(depth)).unwrap();
    for text in [command.get_long_about().or(command.get_about()), command.get_after_help()].into_iter().flatten() {
        writeln!(page, "\n{}", sentences(&text.to_string())).unwrap();
    }
    let usage = command.clone().render_usage().to_string();
    let usage = Vec::from_iter(usage.trim_start_matches("Usage:").lines().map(str::trim));
    writeln!(page, "\n```text\n{}\n```", usage.join("\n")).unwrap();

    let is_inherited = |arg: &Arg| arg.is_global_set() && parent.get_arguments().any(|it| it.get_id() == arg.get_id());
    let is_listed = |arg: &&Arg| !arg.is_hide_set() && arg.get_id() != "help" && !is_inherited(arg);
    let rows = String::from_iter(command.get_arguments().filter(is_listed).map(|arg| row(name, arg)));
    if !rows.is_empty() {
        write!(page, "\n| Argument | Default | Meaning |\n|---|---|---|\n{rows}").unwrap();
    }
    subcommands(command).for_each(|subcommand| describe(page, command, subcommand, depth + 1));
}

fn row(command: &str, arg: &Arg) -> String {
    let short = arg.get_short().map(|letter| format!("-{letter}, ")).unwrap_or_default();
    let help = arg.get_long_help().or(arg.get_help()).map(ToString::to_string).unwrap_or_default();
    // A default that is no fixed value is given in words, at the end of the help.
    let (help, default) = help.strip_suffix(']').and_then(|it| it.rsplit_once(" [default: ")).unwrap_or((&help, ""));
    let (mut meaning, mut default) = (sentences(help), cell(default));
    if arg.get_action().takes_values() {
        for value in arg.get_possible_values().iter().filter(|value| !value.is_hide_set()) {
            let help = value.get_help().map(|help| format!(": {}", sentences(&help.to_string()))).unwrap_or_default();
            write!(meaning, "<br>`{}`{help}", value.get_name()).unwrap();
        }
        if command == "tallow chaos run" && arg.get_id() == "dir" {
            // Its value comes from the environment, and the page must be the same on every machine.
            default = "`$TMPDIR`, or `/tmp`".into();
        } else if default.is_empty() && !arg.is_hide_default_value_set() {
            default =
                Vec::from_iter(arg.get_default_values().iter().map(|it| format!("`{}`", it.display()))).join(", ");
        }
    }
    format!("| `{short}{}` | {default} | {} |\n", cell(&arg.to_string()), cell(&meaning))
}

/// A help text's paragraphs may lack their last full stop.
fn sentences(text: &str) -> String {
    let ended =
        |text: &str| if text.is_empty() || text.ends_with(['.', ':']) { text.into() } else { format!("{text}.") };
    Vec::from_iter(text.split("\n\n").map(ended)).join("\n\n")
}

fn cell(text: &str) -> String {
    Vec::from_iter(text.split_whitespace()).join(" ").replace('|', "\\|")
}
