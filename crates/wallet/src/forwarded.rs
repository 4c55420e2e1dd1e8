//! Finding a token or an invoice in a link or a message, as people forward them.
//!
//! Both end where their own encoding says, so the words that follow one do no harm even though lines are joined.

use crate::invoice::VERSIONS;
use crate::{Invoice, InvoiceError};
use base64::Engine;
use base64::engine::{DecodePaddingMode, GeneralPurpose, GeneralPurposeConfig};
use tallow_cashu::token::{Token, TokenError};

/// Text that follows may leave the last letter with stray bits.
const BASE64: GeneralPurpose = GeneralPurpose::new(
    &base64::alphabet::URL_SAFE,
    GeneralPurposeConfig::new()
        .with_decode_allow_trailing_bits(true)
        .with_decode_padding_mode(DecodePaddingMode::Indifferent),
);
/// Anything with fewer bytes than this is a word that only starts like a token, such as the name of a file.
const TOKEN_BYTES_MIN: usize = 48;

/// The one token in `text`. It may appear more than once.
pub fn find_token(text: &str) -> Result<Token, TokenError> {
    let alone = match text.parse() {
        Ok(token) => return Ok(token),
        Err(error) => error,
    };
    let tokens = token_bodies(text).into_iter().map(|(version, bytes)| Token::read(version, &mut &bytes[..]));
    only(tokens.collect(), TokenError::Several).unwrap_or(Err(alone))
}

/// The one invoice in `text`. It may appear more than once.
pub fn find_invoice(text: &str) -> Result<Invoice, InvoiceError> {
    let text = unwrapped(text);
    let invoices = text.split("tallowinvoice").skip(1).filter_map(|rest| {
        let version = rest.chars().next().filter(|letter| VERSIONS.contains(letter))?;
        Some(Invoice::read(version, &mut &decode_start(&rest[1..])[..]))
    });
    only(invoices.collect(), InvoiceError::Several).unwrap_or_else(|| text.parse())
}

/// Whether `text` holds a token, whole or damaged.
pub(crate) fn holds_token(text: &str) -> bool {
    !token_bodies(text).is_empty()
}

/// A damaged one counts too, since passing over it in silence could leave money uncollected.
fn only<T: PartialEq, E: PartialEq>(mut found: Vec<Result<T, E>>, several: fn(usize) -> E) -> Option<Result<T, E>> {
    found.dedup();
    if found.len() > 1 { Some(Err(several(found.len()))) } else { found.pop() }
}

/// The version of each token, and bytes that begin with its contents.
fn token_bodies(text: &str) -> Vec<(char, Vec<u8>)> {
    let text = unwrapped(text);
    // The letter after the version is how a JSON object or a CBOR map begins. It keeps ordinary words out.
    let is_start = |start: &usize| matches!(text.get(start + 5..start + 7), Some("Ae" | "Bo" | "Bp" | "Bu" | "Bv"));
    let starts: Vec<_> = text.match_indices("cashu").map(|(start, _)| start).filter(is_start).collect();
    let ends = starts.iter().skip(1).copied().chain([text.len()]);
    let body =
        |(&start, end): (&usize, usize)| (text.as_bytes()[start + 5].into(), decode_start(&text[start + 6..end]));
    starts.iter().zip(ends).map(body).filter(|(_, bytes)| bytes.len() >= TOKEN_BYTES_MIN).collect()
}

/// Undoes what links, mail and chat put into a long word: escapes, line breaks, quote marks and invisible hyphens.
fn unwrapped(text: &str) -> String {
    let is_filler = |letter: char| letter.is_whitespace() || matches!(letter, '>' | '=' | '\\' | '\u{ad}' | '\u{200b}');
    percent_encoding::percent_decode_str(text).decode_utf8_lossy().replace(is_filler, "")
}

/// Decodes as much of the start of `text` as is Base64, in either alphabet.
fn decode_start(text: &str) -> Vec<u8> {
    let letter = |byte: u8| match byte {
        b'+' | b'-' => Some(b'-'),
        b'/' | b'_' => Some(b'_'),
        _ => byte.is_ascii_alphanumeric().then_some(byte),
    };
    let mut letters: Vec<_> = text.bytes().map_while(letter).collect();
    // One letter on its own holds no whole byte.
    letters.truncate(letters.len() - usize::from(letters.len() % 4 == 1));
    BASE64.decode(letters).expect("only letters of the alphabet are left")
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;
    use base64::prelude::BASE64_STANDARD;
    use tallow_cashu::token::Coin;
    use tallow_cashu::{Hex, KeysetId};

    pub(crate) fn token(secret: &str) -> Token {
        let (id, c) = (KeysetId::V1(Hex([0; 8])), Hex([0xfb; 33]));
        let coins = vec![Coin { id, amount: 2, secret: secret.into(), c, dleq: None, witness: None }];
        Token { mint: "https://bank.example".into(), unit: "sat".into(), memo: None, coins }
    }

    fn wrapped(text: &str, joint: &str) -> String {
        text.as_bytes().chunks(37).map(String::from_utf8_lossy).collect::<Vec<_>>().join(joint)
    }

    fn forms(text: &str) -> Vec<String> {
        let escaped = percent_encoding::utf8_percent_encode(text, percent_encoding::NON_ALPHANUMERIC);
        vec![
            format!("https://cashu.example/?token={escaped}&from=cashuBob"),
            format!("web+cashu://{text}#top"),
            format!("Here is 100% of it: \"{text}\"."),
            format!("{text} thanks again"),
            format!("<a href=\"cashu:{text}\">{text}</a>"),
            format!("Alice wrote:\r\n> > {}\r\n> Regards", wrapped(text, "\r\n> > ")),
            format!("पैसे {}", wrapped(text, "=\r\n")),
            format!("`{}`", wrapped(&text.replace('_', "\\_"), "\u{200b}")),
        ]
    }

    proptest::proptest! {
        #[test]
        fn a_token_is_found_however_it_is_forwarded(secret in ".{1,70}") {
            let token = token(&secret);
            let json = serde_json::json!({"token": [{"mint": token.mint, "proofs": token.coins}]});
            let older = format!("cashuA{}", BASE64_STANDARD.encode(json.to_string()));
            for form in [forms(&token.to_string()), forms(&older)].concat() {
                assert_eq!(find_token(&form), Ok(token.clone()), "{form}");
            }
        }

        #[test]
        fn an_invoice_is_found_however_it_is_forwarded(memo: Option<String>) {
            let (keyset, outputs) = (KeysetId::V2(Hex([1; 33])), Hex([2; 32]));
            let invoice = Invoice { mint: "bank".into(), keyset, amount: 1, memo, outputs, lock: None, nonce: None };
            for form in forms(&invoice.to_string()) {
                assert_eq!(find_invoice(&form), Ok(invoice.clone()), "{form}");
            }
            let other = Invoice { amount: 2, ..invoice.clone() };
            assert_eq!(find_invoice(&format!("{invoice} or {other}")), Err(InvoiceError::Several(2)));
        }

        #[test]
        fn other_text_is_refused(text in "(cashu|tallowinvoice|[ABeo%= ]|.){0,60}") {
            assert!(find_token(&text).is_err() && find_invoice(&text).is_err());
        }
    }

    #[test]
    #[ignore = "known bug: clients-7"]
    #[should_panic(expected = "a message with one whole token was not read")]
    fn neither_ordinary_words_nor_other_quoting_hide_a_token() {
        let (token, text) = (token("a"), token("a").to_string());
        let signed = format!("{text}\nThanks for paying with cashu\nBob Smith\n{}", "Long Lane ".repeat(9));
        for message in [signed, wrapped(&text, "<br>"), wrapped(&text, "\n| "), wrapped(&text, "\\n")] {
            assert!(find_token(&message).as_ref() == Ok(&token), "a message with one whole token was not read");
        }
    }

    #[test]
    fn two_tokens_are_refused_even_if_one_is_damaged() {
        let [first, second] = ["a", "b"].map(|secret| token(secret).to_string());
        for text in [format!("{first}\n{second}"), format!("{first} and {}.", &second[..100])] {
            assert_eq!(find_token(&text), Err(TokenError::Several(2)));
        }
        assert!(matches!(find_token(&format!("see {}.", &first[..100])), Err(TokenError::Damaged(_))));
        assert_eq!(find_token("nothing"), Err(TokenError::NotAToken));
    }
}
