//! Reading seed words as people write them down. No message repeats a word.

use anyhow::{Context, Result, anyhow, ensure};
use bip39::{Language, Mnemonic};

/// The first so many letters tell every word of the list from the others, and backups on metal keep no more.
const LETTERS_ENOUGH: usize = 4;

/// Takes any case and punctuation. Words that are all numbered go by their numbers, so a list may be in columns.
pub fn read(text: &str) -> Result<Mnemonic> {
    let letters: Vec<_> = text.to_lowercase().chars().collect();
    let kind = |letter: &char| (letter.is_alphabetic(), letter.is_ascii_digit());
    let (mut written, mut number) = (Vec::new(), None);
    for run in letters.chunk_by(|a, b| kind(a) == kind(b)).map(String::from_iter) {
        match run.parse::<usize>() {
            Ok(parsed) => number = Some(parsed),
            Err(_) if run.starts_with(char::is_alphabetic) => written.push((number.take(), run)),
            Err(_) => {}
        }
    }
    let mut numbers: Vec<_> = written.iter().map(|(number, _)| *number).collect();
    numbers.sort_unstable();
    if numbers.into_iter().eq((1..=written.len()).map(Some)) {
        written.sort();
    }
    let count = written.len();
    ensure!([12, 15, 18, 21, 24].contains(&count), "there are {count} words, and a wallet has 12, 15, 18, 21 or 24");
    let listed = |((_, word), place): (&(_, String), usize)| {
        let mut starting = Language::English.words_by_prefix_iter(word);
        let found = starting.find(|listed| listed == word || word.len() == LETTERS_ENOUGH);
        found.with_context(|| format!("word {place} is not one of the seed words; check its spelling"))
    };
    let words: Vec<_> = written.iter().zip(1..).map(listed).collect::<Result<_>>()?;
    Mnemonic::parse(words.join(" ")).map_err(|_| anyhow!("a word is wrong or out of order, by the words' checksum"))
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
