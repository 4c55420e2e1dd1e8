//! How every command reports a mistake without repeating a token or seed words.

use crate::Cli;
use clap::error::{ContextKind, ErrorKind};
use clap::{CommandFactory, FromArgMatches};
use std::io::Write;
use std::path::Path;
use std::process::ExitCode;
use tallow_wallet::Failure;
use tallow_wallet::cli::EXIT_NOT_KNOWN_YET;
use tallow_wallet::secrets::{hide, hide_given, holds_secret};

const EXIT_USAGE: u8 = 2;

/// Parses the command line, runs it, and reports any error.
pub fn main() -> ExitCode {
    let arguments: Vec<_> = std::env::args_os().skip(1).map(|each| each.to_string_lossy().into_owned()).collect();
    let has_secret = holds_secret(&without_order(&arguments).map(without_folder).collect::<Vec<_>>().join(" "));
    let parsed = Cli::command().try_get_matches().and_then(|matches| Ok((Cli::from_arg_matches(&matches)?, matches)));
    let is_answered = parsed.as_ref().is_err_and(|error| error.kind() == ErrorKind::DisplayHelp);
    if !is_answered && asks_for_help(&arguments) {
        _ = write!(std::io::stderr(), "{}", help_for(&arguments));
        return EXIT_USAGE.into();
    }
    let (cli, matches) = match parsed {
        Ok(parsed) => parsed,
        Err(error) => return report_usage(&error, has_secret, arguments.iter().any(|each| each == "wallet")),
    };
    // Only these take free text. Anywhere else a secret would become a path or an address, and could reach any log.
    let wallet_command = matches.subcommand_matches("wallet").and_then(|wallet| wallet.subcommand_name());
    let treasury_command = matches.subcommand_matches("treasury").and_then(|it| it.subcommand_name());
    let is_setting = matches.subcommand_matches("merchant").and_then(|it| it.subcommand_name()) == Some("configure");
    if has_secret
        && !matches!(treasury_command, Some("deposit" | "redeem" | "reject"))
        && !is_setting
        && !matches!(wallet_command, Some("receive" | "pay" | "settle" | "invoice" | "withdraw"))
    {
        eprintln!(
            "error: this command takes no token or seed words as an argument; it reads them from a file, if at all"
        );
        return ExitCode::FAILURE;
    }
    let ended = cli.run();
    crate::logs::finish();
    ended.unwrap_or_else(|error| {
        let text = hide_given(&format!("{error:#}"), if has_secret { &arguments } else { &[] });
        eprintln!("error: {text}");
        match error.downcast_ref() {
            Some(Failure::Unknown(_)) => EXIT_NOT_KNOWN_YET.into(),
            _ => ExitCode::FAILURE,
        }
    })
}

/// Some commands take other people's text, which may begin with a dash. Whoever types `--help` there must move no money, and a
/// stranger's `--help` must not pass for success. So those two words are never a value, and get help with [`EXIT_USAGE`].
fn asks_for_help(arguments: &[String]) -> bool {
    arguments.iter().take_while(|each| *each != "--").any(|each| each == "-h" || each == "--help")
}

/// The help of the subcommand that the arguments name.
fn help_for(arguments: &[String]) -> impl std::fmt::Display {
    let mut tallow = Cli::command();
    tallow.build();
    let named = arguments.iter().fold(&tallow, |command, each| command.find_subcommand(each).unwrap_or(command));
    named.clone().render_long_help()
}

/// The id of an order is the caller's own, and may be as long and as mixed as a piece of a token.
fn without_order(arguments: &[String]) -> impl Iterator<Item = &str> {
    let before = std::iter::once("").chain(arguments.iter().map(String::as_str));
    let others =
        arguments.iter().zip(before).filter(|(each, before)| *before != "--order" && !each.starts_with("--order="));
    others.map(|(each, _)| each.as_str())
}

/// A folder that exists is no secret, though the names in its path may all be seed words. It may be joined to its option.
fn without_folder(argument: &str) -> String {
    let (option, value) = argument.split_at(match argument.as_bytes() {
        [b'-', b'-', ..] => argument.find('=').map_or(0, |at| at + 1),
        [b'-', b'a'..=b'z', b'=', ..] => 3,
        [b'-', b'a'..=b'z', ..] => 2,
        _ => 0,
    });
    let folder = Path::new(value).ancestors().find(|it| it.is_dir()).and_then(Path::to_str);
    format!("{option}{}", &value[folder.map_or(0, str::len)..])
}

/// The parser quotes what it rejects, and its hints quote parts of that. One stray word of a phrase, or one line of a
/// token, cannot be told from other text, so no value is shown if there may be a secret among the arguments.
fn report_usage(error: &clap::Error, has_secret: bool, is_for_wallet: bool) -> ExitCode {
    let Some(what) = error.kind().as_str() else { error.exit() };
    let is_name = |text: &String| {
        text.starts_with(['-', '<']) && text.chars().all(|letter| !letter.is_ascii_digit()) && hide(text) == *text
    };
    let name = error.get(ContextKind::InvalidArg).map(ToString::to_string).filter(is_name);
    if has_secret || is_for_wallet && error.kind() == ErrorKind::UnknownArgument && name.is_none() {
        let name = name.map(|name| format!(": {name}")).unwrap_or_default();
        let usage = error.get(ContextKind::Usage).map(|usage| format!("\n\n{usage}")).unwrap_or_default();
        eprintln!("error: {what}{name} (values are not shown, since they may be secret){usage}");
        eprintln!("\nFor more information, try '--help'.");
    } else {
        eprint!("{}", describe_usage(error));
    }
    EXIT_USAGE.into()
}

/// A list of missing arguments quotes nothing that was given, and its plain words could pass for a phrase.
fn describe_usage(error: &clap::Error) -> String {
    if error.kind() == ErrorKind::MissingRequiredArgument { error.to_string() } else { hide(&error.to_string()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn missing_arguments_are_named_in_full() {
        let error = Cli::command().try_get_matches_from(["tallow", "verify-statement"]).unwrap_err();
        assert_eq!(describe_usage(&error), error.to_string());
    }

    /// mart-4
    #[test]
    fn the_folders_of_a_path_are_not_seed_words() {
        let (root, words) = (tempfile::tempdir().unwrap(), "home/frame/legal/case/client/evidence/march/april/paper");
        let path = root.path().join(words).join("evidence.json");
        let forms = ["", "--wallet=", "-w", "-w="].map(|option| format!("{option}{}", path.display()));
        let are_secret = || forms.each_ref().map(|it| holds_secret(&without_folder(it)));
        assert_eq!(are_secret(), [true; 4]);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        assert_eq!(are_secret(), [false; 4]);
        for secret in [format!("--{words}=/"), format!("--wallet={words}"), format!("-é{words}")] {
            assert!(holds_secret(&without_folder(&secret)), "{secret}");
        }
    }
}
