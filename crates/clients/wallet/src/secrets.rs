//! Keeping tokens and seed words out of error messages, which end up in logs.

use crate::forwarded::holds_token;
use bip39::Language;
use std::ops::Range;

const HIDDEN: &str = "[hidden]";
/// Text counts as seed words if `PHRASE_WORDS_MIN` of `PHRASE_WORDS` in a row are on the list, which allows for typos.
const PHRASE_WORDS: usize = 12;
const PHRASE_WORDS_MIN: usize = 9;
/// A piece of a token that is shorter than this holds no whole secret, signature or blinding factor.
const PIECE_LETTERS_MIN: usize = 32;
/// A shorter run of an argument could be an ordinary word of the message.
const GIVEN_LETTERS_MIN: usize = 12;
/// A piece as long as a line of mail is taken for a token that has lost its start.
const LINE_LETTERS_MIN: usize = 56;

/// Whether `text` holds a token or seed words, whole or damaged.
pub fn holds_secret(text: &str) -> bool {
    holds_token(text) || pieces(text).iter().any(|piece| piece.len() >= LINE_LETTERS_MIN) || !phrases(text).is_empty()
}

/// `text` without its seed words, and without anything that looks like a piece of a token.
pub fn hide(text: &str) -> String {
    let mut secret = [phrases(text), pieces(text)].concat();
    secret.sort_by_key(|range| range.start);
    let (mut shown, mut done) = (String::new(), 0);
    for range in secret {
        if range.start >= done {
            shown = shown + &text[done..range.start] + HIDDEN;
        }
        done = done.max(range.end);
    }
    shown + &text[done..]
}

/// Like [`hide`], for a command whose arguments hold a secret. A line of a token can look like any other text, so
/// this also hides the lines that were given.
pub fn hide_given(text: &str, arguments: &[String]) -> String {
    let lines = arguments.iter().flat_map(|argument| {
        let letters_min = if holds_secret(argument) { GIVEN_LETTERS_MIN } else { PIECE_LETTERS_MIN };
        runs(argument, is_of_token).filter(move |run| run.len() >= letters_min).map(|run| &argument[run])
    });
    hide(&lines.fold(text.to_owned(), |text, line| text.replace(line, HIDDEN)))
}

fn phrases(text: &str) -> Vec<Range<usize>> {
    let is_listed = |word: &Range<usize>| Language::English.find_word(&text[word.clone()].to_lowercase()).is_some();
    let listed: Vec<_> =
        runs(text, |byte| byte.is_ascii_alphabetic()).enumerate().filter(|(_, word)| is_listed(word)).collect();
    let phrase = |words: &[(usize, Range<usize>)]| {
        let ((first_place, first), (last_place, last)) = (words.first()?, words.last()?);
        (last_place - first_place < PHRASE_WORDS).then_some(first.start..last.end)
    };
    listed.windows(PHRASE_WORDS_MIN).filter_map(phrase).collect()
}

/// Base64 mixes both cases freely, as paths, ids and keys do not.
fn pieces(text: &str) -> Vec<Range<usize>> {
    let is_piece = |run: &Range<usize>| {
        let count = |test: fn(&u8) -> bool| text.as_bytes()[run.clone()].iter().filter(|byte| test(byte)).count();
        run.len() >= PIECE_LETTERS_MIN
            && count(u8::is_ascii_uppercase).min(count(u8::is_ascii_lowercase)) >= run.len() / 5
    };
    runs(text, is_of_token).filter(is_piece).collect()
}

fn is_of_token(byte: &u8) -> bool {
    byte.is_ascii_alphanumeric() || b"-_+%".contains(byte)
}

/// Where `text` has unbroken runs of the ASCII bytes that pass a test.
fn runs(text: &str, test: fn(&u8) -> bool) -> impl Iterator<Item = Range<usize>> {
    let mut end = 0;
    text.as_bytes().chunk_by(move |a, b| test(a) == test(b)).filter_map(move |run| {
        end += run.len();
        test(&run[0]).then(|| end - run.len()..end)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::forwarded::tests::token;

    #[test]
    fn tokens_and_words_are_hidden_even_if_damaged() {
        let token = token("a secret").to_string();
        let words = "Half depart obvious, quality wrok element\n7. tank gorilla view sugar picture HUMBLE";
        assert!(holds_secret(&token[..100]) && holds_secret(words));
        for secret in [&token, &token[20..], words] {
            assert_eq!(hide(&format!("cannot read '{secret}': «gone»")), "cannot read '[hidden]': «gone»");
        }
    }

    #[test]
    fn a_line_of_a_token_is_hidden_even_if_it_looks_like_other_text() {
        let (token, line) =
            (token("a secret").to_string(), "zmy4nzk0mjq3ytk5owjkmtq2mzc1ytmwnDg3mwi0ztu2yjc4owrhnjezmzu1");
        let message = format!("no wallet in {line}, or in my-shop-wallet");
        for arguments in [vec![format!("{token}\n{line}")], vec![token, line.into(), "my-shop-wallet".into()]] {
            assert_eq!(hide_given(&message, &arguments), "no wallet in [hidden], or in my-shop-wallet");
        }
    }

    #[test]
    fn ordinary_errors_are_left_alone() {
        let keyset = "015ba18a8adcd02e715a58358eb618da4a4b3791151a4bee5e968bb88406ccf76a";
        for text in [
            "cannot read /home/Alice/My-Documents/Tallow_Wallet_Backup_From_Last_Year/cashuBob.txt: No such file",
            "this token's version, 'C', is unknown; only cashuA and cashuB can be read",
            &format!("the bank has no keyset {keyset}, so the token is from another bank or expired long ago"),
        ] {
            assert_eq!((hide(text).as_str(), holds_secret(text)), (text, false));
        }
    }
}
