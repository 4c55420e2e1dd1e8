//! Reading seed words as people write them down. No message repeats a word.

use crate::Origin;
use anyhow::{Context, Result, bail, ensure};
use bip39::{Language, Mnemonic};

/// The first so many letters tell every word of the list from the others, and backups on metal keep no more.
const LETTERS_ENOUGH: usize = 4;

/// Takes any case and punctuation. Words that are all numbered go by their numbers, and others along the lines or down the columns.
pub fn read(text: &str) -> Result<Mnemonic> {
    let letters: Vec<_> = text.to_lowercase().chars().collect();
    let kind = |letter: &char| (letter.is_alphabetic(), letter.is_ascii_digit());
    let (mut written, mut number, mut column) = (Vec::new(), None, 0);
    for run in letters.chunk_by(|a, b| kind(a) == kind(b)).map(String::from_iter) {
        match run.parse::<usize>() {
            Ok(parsed) => number = Some(parsed),
            Err(_) if run.starts_with(char::is_alphabetic) => {
                written.push((number.take(), column, run));
                column += 1;
            }
            Err(_) if run.contains(['\n', '\r']) => column = 0,
            Err(_) => {}
        }
    }
    let mut numbers: Vec<_> = written.iter().map(|(number, ..)| *number).collect();
    numbers.sort_unstable();
    let is_numbered = numbers.into_iter().eq((1..=written.len()).map(Some));
    if is_numbered {
        written.sort();
    }
    let count = written.len();
    ensure!([12, 15, 18, 21, 24].contains(&count), "there are {count} words, and a wallet has 12, 15, 18, 21 or 24");
    let listed = |((.., word), place): (&(_, _, String), usize)| {
        let mut starting = Language::English.words_by_prefix_iter(word);
        let found = starting.find(|listed| listed == word || word.len() == LETTERS_ENOUGH);
        found.with_context(|| format!("word {place} is not one of the seed words; check its spelling"))
    };
    let words: Vec<_> = written.iter().zip(1..).map(listed).collect::<Result<_>>()?;
    let mut by_column: Vec<_> = words.iter().zip(&written).collect();
    by_column.sort_by_key(|(_, (_, column, _))| *column);
    let down = Vec::from_iter(by_column.into_iter().map(|(word, _)| *word));
    let [across, down] = [words, down].map(|words| Mnemonic::parse(words.join(" ")).ok());
    choose(across, down.filter(|_| !is_numbered))
}

/// One wrong order in sixteen passes the checksum, so only this wallet's own mark shows that words run down the columns.
fn choose(across: Option<Mnemonic>, down: Option<Mnemonic>) -> Result<Mnemonic> {
    match (across, down) {
        (Some(words), _) | (_, Some(words)) if Origin::of(&words) == Origin::Current => Ok(words),
        (Some(across), down) if down.as_ref().is_none_or(|down| *down == across) => Ok(across),
        (_, Some(_)) => bail!("the words may run down the columns; number them, or write them on one line"),
        _ => bail!("a word is wrong or out of order, by the words' checksum"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn words() -> Vec<&'static str> {
        Mnemonic::from_entropy(b"sixteen bytes..!").unwrap().words().collect()
    }

    #[test]
    fn lists_commas_columns_and_abbreviations_are_read() {
        let words = words();
        let lines = |line: &dyn Fn(usize) -> String, count| (0..count).map(line).collect::<Vec<_>>().join("\r\n");
        for text in [
            words.join(", ").to_uppercase(),
            format!("{words:?}"),
            lines(&|n| format!("{}.{}", n + 1, words[n]), 12),
            lines(&|n| format!("1) {}", words[n]), 12),
            lines(&|n| format!("{}. {}\t{}. {}", n + 1, words[n], n + 7, words[n + 6]), 6),
            lines(&|n| format!("- {:.4}", words[n]), 12),
        ] {
            assert_eq!(read(&text).unwrap().to_string(), words.join(" "), "{text}");
        }
    }

    fn in_two_columns(phrase: &Mnemonic) -> String {
        let words: Vec<_> = phrase.words().collect();
        (0..6).map(|n| [words[n], "  ", words[n + 6], "\n"].concat()).collect()
    }

    /// spec-2
    #[test]
    fn columns_without_numbers_never_give_another_wallet() {
        let mut foreign = (0..=255).map(|byte| Mnemonic::from_entropy(&[byte; 16]).unwrap());
        let is_ambiguous = |it: &Mnemonic| Mnemonic::parse(in_two_columns(it)).is_ok_and(|across| across != *it);
        let ambiguous = in_two_columns(&foreign.find(is_ambiguous).unwrap());
        assert!(read(&ambiguous).unwrap_err().to_string().contains("number them"));
        let own = crate::words::generate([7; 16]);
        assert_eq!(read(&in_two_columns(&own)).unwrap(), own);
    }

    #[test]
    fn a_mistake_is_counted_from_one() {
        let mut words = words();
        words.swap(0, 1);
        assert!(read(&words.join(" ")).unwrap_err().to_string().contains("out of order"));
        words[4] = "wrok";
        assert!(read(&words.join(" ")).unwrap_err().to_string().starts_with("word 5 is not"));
        assert!(read(&words[1..].join(" ")).unwrap_err().to_string().starts_with("there are 11 words"));
    }
}
