//! Reading files that people have saved, and showing strangers' text.

use std::io::{self, Read};
use std::path::Path;
use unicode_properties::{GeneralCategory, UnicodeGeneralCategory};

/// More than any token, invoice or report needs.
const TEXT_BYTES_MAX: u64 = 256 << 20;

/// The text of a file, or of standard input if the path is `-`. It is UTF-8 unless a byte order mark says otherwise.
pub fn read_text(path: &Path) -> io::Result<String> {
    let read = || {
        let file: Box<dyn Read> =
            if path == "-" { Box::new(io::stdin()) } else { Box::new(std::fs::File::open(path)?) };
        let mut bytes = Vec::new();
        if file.take(TEXT_BYTES_MAX).read_to_end(&mut bytes)? as u64 == TEXT_BYTES_MAX {
            return Err(io::ErrorKind::FileTooLarge.into());
        }
        Ok(encoding_rs::UTF_8.decode(&bytes).0.into_owned())
    };
    read().map_err(|error: io::Error| io::Error::new(error.kind(), format!("cannot read {}: {error}", path.display())))
}

/// The URL without its user and password, as tokens, invoices and messages show it.
pub fn public_url(url: &str) -> String {
    let Some((scheme, rest)) = url.split_once("://") else { return url.into() };
    let authority = &rest[..rest.find(['/', '?', '#']).unwrap_or(rest.len())];
    format!("{scheme}://{}", &rest[authority.rfind('@').map_or(0, |at| at + 1)..])
}

/// A stranger's text in quotes. Every script stays readable, and whatever could move the cursor, turn the line round,
/// hide text or end the quotation is escaped.
pub fn quoted(text: &str) -> String {
    format!("\"{}\"", escaped(&text.replace('\\', "\\\\").replace('"', "\\\"")))
}

/// A stranger's text, with whatever [steers](steers_terminal) a terminal escaped.
pub(crate) fn escaped(text: &str) -> String {
    let mut shown = String::new();
    for letter in text.chars() {
        if steers_terminal(letter) { shown.extend(letter.escape_default()) } else { shown.push(letter) }
    }
    shown
}

/// Whether a letter could move the cursor, turn the line round or hide text.
pub fn steers_terminal(letter: char) -> bool {
    use GeneralCategory::{Control, Format, LineSeparator, ParagraphSeparator};
    // These join or part the letters of Persian, Indic and Southeast Asian words, and of emoji.
    !matches!(letter, '\u{180e}' | '\u{200b}'..='\u{200d}')
        && matches!(letter.general_category(), Control | Format | LineSeparator | ParagraphSeparator)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_script_stays_readable() {
        for text in [
            "दूध और चाय",
            "می\u{200c}خواهم",
            "น้ำชา",
            "שָׁלוֹם",
            "お茶\u{3000}代",
            "thé\u{a0}à l'e\u{301}cole",
            "👩\u{200d}🍳❤\u{fe0f}",
        ] {
            assert_eq!(quoted(text), format!("\"{text}\""));
        }
    }

    #[test]
    fn control_and_direction_characters_are_escaped() {
        let shown = quoted("a\"\\\n\u{1b}[2J\u{9b}\u{202e}\u{2066}\u{200f}\u{61c}\u{2028}\u{e0041}");
        assert_eq!(shown, r#""a\"\\\n\u{1b}[2J\u{9b}\u{202e}\u{2066}\u{200f}\u{61c}\u{2028}\u{e0041}""#);
    }
}
