//! The file that holds the archive's access key: two lines as AWS's own file has them, or as a shell's variables.

use crate::error::Error;
use crate::files;
use std::path::Path;

/// Returns the key's id and its secret. No error repeats a value.
pub(crate) fn read(path: &Path) -> Result<(String, String), Error> {
    parse(&files::read_secret(path)?).map_err(|cause| Error::file(path, cause))
}

fn parse(text: &str) -> Result<(String, String), String> {
    let lines = || text.trim_start_matches('\u{feff}').lines().flat_map(|line| line.split('\r')).zip(1..);
    let values = |wanted: &'static str| {
        lines().filter_map(move |(line, number)| {
            let (name, value) = line.split_once('=')?;
            let name = name.trim().trim_start_matches("export ").trim_start();
            name.eq_ignore_ascii_case(wanted).then_some((number, value))
        })
    };
    if let Some((number, _)) = values("aws_session_token").next() {
        return Err(format!(
            "line {number} has a session token, which would expire; give the bank an access key of its own, or a `role`"
        ));
    }
    let only = |name| match Vec::from_iter(values(name))[..] {
        [] => Err(format!("it must have a line `{name} = VALUE`")),
        [(number, text)] => value(text).map(String::from).map_err(|flaw| format!("line {number}: `{name}` {flaw}")),
        [(first, _), (second, _), ..] => {
            Err(format!("lines {first} and {second} both give `{name}`; keep only one key"))
        }
    };
    Ok((only("aws_access_key_id")?, only("aws_secret_access_key")?))
}

/// The value in what follows a line's `=`, without a pair of quotes, a shell's semicolon after them, and a comment.
fn value(text: &str) -> Result<&str, String> {
    let text = text.trim_start();
    let (value, rest) = match text.chars().next() {
        Some(quote @ ('"' | '\'')) => {
            let (value, rest) = text[1..].split_once(quote).ok_or("has a quote that is not closed")?;
            (value, rest.trim_start().strip_prefix(';').unwrap_or(rest))
        }
        Some('#') => return Err("has only a comment; if its value begins with `#`, put that in quotes".into()),
        // A shell would drop the semicolon, and AWS's tools would keep it.
        _ => match text.split_at(text.find([' ', '\t']).unwrap_or(text.len())) {
            (value, _) if value.ends_with(';') => {
                return Err("ends in `;`; remove that, or put the value in quotes".into());
            }
            parts => parts,
        },
    };
    // As in a shell, a `#` begins a comment only after a space.
    let is_comment = rest.starts_with([' ', '\t']) && rest.trim_start().starts_with('#');
    match value.chars().find(|c| !c.is_ascii_graphic() || "\"'".contains(*c)) {
        _ if value.is_empty() => Err("is empty".into()),
        Some('"' | '\'') => Err("has a stray quote".into()),
        Some(odd) => Err(format!("has the character U+{:04X}, and must be plain ASCII with no space", u32::from(odd))),
        None if is_comment || rest.trim().is_empty() => Ok(value),
        None => Err("is followed by more text; a comment begins with a space and `#`".into()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn secret(value: &str) -> Result<String, String> {
        parse(&format!("export AWS_ACCESS_KEY_ID=id\nexport AWS_SECRET_ACCESS_KEY={value}\n")).map(|(_, secret)| secret)
    }

    /// Quotes and comments are no part of the secret (spec-24, field-14).
    #[test]
    fn a_secret_is_read_as_a_shell_would_or_refused() {
        for value in ["a#b", "'a#b'", "\"a#b\"", "\"a#b\";", "'a#b' ;", "a#b # it's new", "'a#b'; # new", " a#b\t#"] {
            assert_eq!(secret(value).as_deref(), Ok("a#b"), "{value}");
        }
        for end in ["\r", "\r\n"] {
            let text = format!(
                "[default]{end}aws_access_key_id = a{end}# aws_access_key_id = c{end}aws_secret_access_key = b"
            );
            assert_eq!(parse(&text), Ok(("a".into(), "b".into())));
        }
    }

    #[test]
    fn a_refusal_names_the_line_and_the_flaw_but_not_the_secret() {
        for (value, flaw) in [
            ("\"hunter2", "not closed"),
            ("'hunter2\"", "not closed"),
            ("hunter2'", "stray quote"),
            ("hunter2;", "ends in `;`"),
            ("hunter2 new", "more text"),
            ("'hunter2'#new", "more text"),
            ("hunter2\u{a0}", "U+00A0"),
            ("#hunter2", "only a comment"),
            ("", "is empty"),
            ("hunter2\naws_secret_access_key=other", "and 3 both"),
        ] {
            let error = secret(value).unwrap_err();
            assert!(error.contains(flaw) && error.contains(" 2") && !error.contains("hunter2"), "{error}");
        }
    }

    proptest::proptest! {
        #[test]
        fn any_value_is_refused_or_is_a_plain_part_of_its_line(value in "[ab#;'\" \t\r=é]{0,8}") {
            if let Ok(secret) = secret(&value) {
                assert!(value.contains(&secret) && !secret.is_empty() && secret.bytes().all(|it| it.is_ascii_graphic()));
            }
        }
    }
}
