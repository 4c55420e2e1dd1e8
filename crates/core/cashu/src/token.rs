//! Tokens: coins as text that a payer hands to a payee (NUT-00). We write `cashuB`, and also read `cashuA`.

use self::TokenError::{Damaged, Unsupported};
use crate::lock::Condition;
use crate::{Backing, Hex, KeysetId, Point, Proof};
use base64::Engine;
use base64::engine::{DecodePaddingMode, GeneralPurpose, GeneralPurposeConfig};
use ciborium::Value;
use serde::{Deserialize, Serialize};
use serde_bytes::{ByteArray, ByteBuf};
use std::fmt;
use std::str::FromStr;

pub(crate) const BASE64: GeneralPurpose = GeneralPurpose::new(
    &base64::alphabet::URL_SAFE,
    GeneralPurposeConfig::new().with_encode_padding(false).with_decode_padding_mode(DecodePaddingMode::Indifferent),
);

/// A coin as its holder keeps it.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Coin {
    /// Its keyset. In a token this may be the id's first eight bytes: see [`Token::resolve`].
    pub id: KeysetId,
    /// Its value.
    pub amount: u64,
    /// Hashes to Y, the serial.
    pub secret: String,
    /// The bank's unblinded signature.
    #[serde(rename = "C")]
    pub c: Point,
    /// Lets a payee check the signature without asking the bank.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dleq: Option<CoinDleq>,
    /// Meets the secret's spending condition, if it has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub witness: Option<String>,
}

/// The bank's proof with the blinding factor (NUT-12). The bank sees it only in a recoup: `r` links the coin to its issue.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct CoinDleq {
    /// The challenge.
    pub e: Hex<32>,
    /// The response.
    pub s: Hex<32>,
    /// The blinding factor.
    pub r: Hex<32>,
}

impl Coin {
    /// The coin as the input of a swap, without its proof.
    pub fn to_input(&self) -> Proof {
        let (secret, witness) = (self.secret.clone(), self.witness.clone());
        Proof { id: self.id, amount: self.amount, secret, backing: Backing::Coin(self.c), witness }
    }

    /// What backs it once its keyset is revoked, unless it has lost its proof.
    pub fn recoup(&self) -> Option<Backing> {
        self.dleq.map(|CoinDleq { r, .. }| Backing::Recoup { c: self.c, r })
    }
}

/// Leaves out the secret and the signature, with which a reader could spend the coin.
impl fmt::Debug for Coin {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Coin").field("id", &self.id).field("amount", &self.amount).finish_non_exhaustive()
    }
}

/// Coins of one bank and one unit. `Display` writes the `cashuB` form.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Token {
    /// The bank's URL.
    pub mint: String,
    /// The currency unit.
    pub unit: String,
    /// A note from the payer.
    pub memo: Option<String>,
    /// The coins.
    pub coins: Vec<Coin>,
}

/// Why a token cannot be used.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TokenError {
    /// The text is something else.
    #[error("this holds no Cashu token: one starts with \"cashu\"")]
    NotAToken,
    /// The letter after `cashu` is neither A nor B.
    #[error("this token's version, {0:?}, is unknown; only cashuA and cashuB can be read")]
    Version(char),
    /// The body does not decode. The reason never quotes it, since what is left may still be money.
    #[error("the token is damaged or cut short: {0}")]
    Damaged(&'static str),
    /// It is of a kind that other Cashu wallets may write, and this one does not read.
    #[error("this kind of token is not supported: {0}")]
    Unsupported(&'static str),
    /// A message holds this many different ones.
    #[error("this holds {0} tokens; give one at a time")]
    Several(usize),
    /// No keyset of the bank has this id.
    #[error("the bank has no keyset {0}, so the token is from another bank or expired long ago")]
    UnknownKeyset(KeysetId),
    /// Several keysets start with this short id.
    #[error("several keysets start with {0}")]
    AmbiguousKeyset(KeysetId),
}

const UNDECODABLE: TokenError = Damaged("its contents do not decode");

impl Token {
    /// What the coins add up to.
    pub fn amount(&self) -> u128 {
        self.coins.iter().map(|coin| u128::from(coin.amount)).sum()
    }

    /// Reads the token of this version, `A` or `B`, that the decoded `bytes` begin with, and leaves what follows it.
    pub fn read(version: char, bytes: &mut &[u8]) -> Result<Self, TokenError> {
        let token = match version {
            'A' => read_a(bytes)?,
            'B' => read_b(bytes)?,
            other => return Err(TokenError::Version(other)),
        };
        if token.coins.is_empty() { Err(Damaged("it holds no coins")) } else { Ok(token) }
    }

    /// Replaces each short keyset id with the one of `known` that it stands for.
    pub fn resolve(&mut self, known: &[KeysetId]) -> Result<(), TokenError> {
        for coin in &mut self.coins {
            let mut matches = known.iter().filter(|id| id.as_bytes().starts_with(coin.id.as_bytes()));
            coin.id = match (matches.next(), matches.next()) {
                (Some(id), None) => *id,
                (None, _) => return Err(TokenError::UnknownKeyset(coin.id)),
                (Some(_), Some(_)) => return Err(TokenError::AmbiguousKeyset(coin.id)),
            };
        }
        Ok(())
    }
}

impl fmt::Display for Token {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let group = |coins: &[Coin]| GroupB {
            i: ByteBuf::from(&coins[0].id.as_bytes()[..8]),
            p: coins.iter().map(CoinB::from).collect(),
        };
        let body = TokenB {
            m: self.mint.trim_end_matches('/').to_owned(),
            u: self.unit.clone(),
            d: self.memo.clone(),
            t: self.coins.chunk_by(|a, b| a.id == b.id).map(group).collect(),
        };
        let mut cbor = Vec::new();
        ciborium::into_writer(&body, &mut cbor).map_err(|_| fmt::Error)?;
        write!(f, "cashuB{}", BASE64.encode(cbor))
    }
}

impl FromStr for Token {
    type Err = TokenError;

    /// Accepts the `cashu:` scheme. White space is ignored anywhere, since mail and terminals wrap long lines.
    fn from_str(text: &str) -> Result<Self, TokenError> {
        let text: String = text.split_whitespace().collect();
        let text = text.strip_prefix("cashu://").or(text.strip_prefix("cashu:")).unwrap_or(&text);
        if text.starts_with("crawB") {
            return Err(Unsupported("it is in binary form; ask for it as text, which starts with \"cashuB\""));
        }
        let mut letters = text.strip_prefix("cashu").ok_or(TokenError::NotAToken)?.chars();
        let version = letters.next().ok_or(TokenError::NotAToken)?;
        if !matches!(version, 'A' | 'B') {
            return Err(TokenError::Version(version));
        }
        let bytes = decode_base64(letters.as_str()).ok_or(UNDECODABLE)?;
        let mut rest = &bytes[..];
        let token = Self::read(version, &mut rest)?;
        if rest.is_empty() { Ok(token) } else { Err(Damaged("more text follows it")) }
    }
}

/// Some wallets use the standard alphabet.
pub(crate) fn decode_base64(text: &str) -> Option<Vec<u8>> {
    BASE64.decode(text.replace('+', "-").replace('/', "_")).ok()
}

/// A coin in JSON.
#[derive(Deserialize)]
pub(crate) struct CoinA {
    id: Value,
    #[serde(flatten)]
    rest: Written,
}

impl CoinA {
    pub(crate) fn into_coin(self) -> Result<Coin, TokenError> {
        self.rest.into_coin(&self.id)
    }
}

fn read_a(json: &mut &[u8]) -> Result<Token, TokenError> {
    #[derive(Deserialize)]
    struct TokenA {
        token: Vec<GroupA>,
        unit: Option<Value>,
        memo: Option<Value>,
    }
    #[derive(Deserialize)]
    struct GroupA {
        mint: String,
        proofs: Vec<CoinA>,
    }
    let mut values = serde_json::Deserializer::from_slice(json).into_iter();
    let TokenA { token: groups, unit, memo } = values.next().and_then(Result::ok).ok_or(UNDECODABLE)?;
    *json = json[values.byte_offset()..].trim_ascii_start();
    let mint = groups.first().map(|group| group.mint.clone()).unwrap_or_default();
    if groups.iter().any(|group| group.mint != mint) {
        return Err(Damaged("it mixes coins of several banks"));
    }
    let coins = groups.into_iter().flat_map(|group| group.proofs).map(CoinA::into_coin);
    Ok(Token { mint, unit: unit_or_sat(unit), memo: text(memo), coins: coins.collect::<Result<_, _>>()? })
}

fn read_b(cbor: &mut &[u8]) -> Result<Token, TokenError> {
    #[derive(Deserialize)]
    struct Body {
        m: String,
        u: Option<Value>,
        d: Option<Value>,
        t: Vec<Group>,
    }
    #[derive(Deserialize)]
    struct Group {
        i: Value,
        p: Vec<Written>,
    }
    let Body { m: mint, u, d, t } = ciborium::from_reader(cbor).map_err(|_| UNDECODABLE)?;
    let coins = t.into_iter().flat_map(|Group { i, p }| p.into_iter().map(move |coin| coin.into_coin(&i)));
    Ok(Token { mint, unit: unit_or_sat(u), memo: text(d), coins: coins.collect::<Result<_, _>>()? })
}

/// A coin as any wallet may write it, in either version. The bank judges a coin without its optional fields, so one of those
/// that cannot be used is dropped.
#[derive(Deserialize)]
struct Written {
    #[serde(alias = "a")]
    amount: Value,
    #[serde(alias = "s")]
    secret: String,
    #[serde(rename = "C", alias = "c")]
    c: Value,
    #[serde(alias = "d")]
    dleq: Option<Value>,
    #[serde(alias = "w")]
    witness: Option<Value>,
    /// The payer's half of a blinded key (NUT-28).
    #[serde(alias = "pe")]
    p2pk_e: Option<Value>,
}

impl Written {
    fn into_coin(self, id: &Value) -> Result<Coin, TokenError> {
        let id = keyset(id)?;
        let amount = self.amount.as_integer().and_then(|it| it.try_into().ok());
        let amount = amount.or_else(|| self.amount.as_text()?.parse().ok()).ok_or(UNDECODABLE)?;
        let dleq = self.dleq.as_ref().and_then(Value::as_map).and_then(|fields| {
            let field = |name| fixed(&fields.iter().find(|(key, _)| key.as_text() == Some(name))?.1);
            Some(CoinDleq { e: field("e")?, s: field("s")?, r: field("r")? })
        });
        let witness = match self.witness {
            Some(object @ Value::Map(_)) => serde_json::to_string(&object).ok(),
            other => text(other).filter(|witness| !witness.is_empty()),
        };
        let needs_a_key = |lock: Condition| lock.locktime.is_none() || lock.refund.needed > 0;
        let is_shut = || witness.is_none() && Condition::parse(&self.secret).ok().flatten().is_some_and(needs_a_key);
        if self.p2pk_e.as_ref().and_then(fixed::<33>).is_some() && is_shut() {
            return Err(Unsupported("it is locked to a blinded key (NUT-28); ask for a lock to the key itself"));
        }
        Ok(Coin { id, amount, secret: self.secret, c: fixed(&self.c).ok_or(UNDECODABLE)?, dleq, witness })
    }
}

fn keyset(id: &Value) -> Result<KeysetId, TokenError> {
    const BASE64_ID_LETTERS: usize = 12;
    match bytes(id) {
        Some(id) if id.first() == Some(&2) => Err(Unsupported("its keyset is of version 3, which no Tallow bank has")),
        _ if id.as_text().is_some_and(|id| id.len() == BASE64_ID_LETTERS) => {
            Err(Unsupported("its keyset's id is of Cashu's oldest form, which no Tallow bank has"))
        }
        id => id.and_then(|id| const_hex::encode(id).parse().ok()).ok_or(Damaged("a keyset id has the wrong length")),
    }
}

/// A string of bytes, tagged or not, or hex.
fn bytes(value: &Value) -> Option<Vec<u8>> {
    match value {
        Value::Bytes(bytes) => Some(bytes.clone()),
        Value::Text(hex) => const_hex::decode(hex).ok(),
        Value::Tag(_, inner) => bytes(inner),
        _ => None,
    }
}

fn fixed<const N: usize>(value: &Value) -> Option<Hex<N>> {
    bytes(value)?.try_into().ok().map(Hex)
}

fn text(value: Option<Value>) -> Option<String> {
    value?.into_text().ok()
}

fn unit_or_sat(unit: Option<Value>) -> String {
    text(unit).unwrap_or_else(|| "sat".into())
}

#[derive(Serialize)]
struct TokenB {
    m: String,
    u: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    d: Option<String>,
    t: Vec<GroupB>,
}

#[derive(Serialize)]
struct GroupB {
    i: ByteBuf,
    p: Vec<CoinB>,
}

#[derive(Serialize)]
struct CoinB {
    a: u64,
    s: String,
    c: ByteArray<33>,
    #[serde(skip_serializing_if = "Option::is_none")]
    d: Option<DleqB>,
    #[serde(skip_serializing_if = "Option::is_none")]
    w: Option<String>,
}

#[derive(Serialize)]
struct DleqB {
    e: ByteArray<32>,
    s: ByteArray<32>,
    r: ByteArray<32>,
}

impl From<&Coin> for CoinB {
    fn from(coin: &Coin) -> Self {
        let d = coin.dleq.map(|CoinDleq { e, s, r }| DleqB { e: e.0.into(), s: s.0.into(), r: r.0.into() });
        Self { a: coin.amount, s: coin.secret.clone(), c: coin.c.0.into(), d, w: coin.witness.clone() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::json;

    const KEYSETS: [KeysetId; 2] = [KeysetId::V2(Hex([1; 33])), KeysetId::V1(Hex([0; 8]))];

    fn token(secrets: &[String]) -> Token {
        let coin = |(n, secret): (usize, &String)| Coin {
            id: KEYSETS[n / 2 % 2],
            amount: 1 << n,
            secret: secret.clone(),
            c: Hex([2; 33]),
            dleq: (n % 2 == 0).then_some(CoinDleq { e: Hex([3; 32]), s: Hex([4; 32]), r: Hex([5; 32]) }),
            witness: (n % 3 == 0).then(|| "{}".into()),
        };
        let coins = secrets.iter().enumerate().map(coin).collect();
        Token { mint: "https://bank.example".into(), unit: "sat".into(), memo: Some("tea".into()), coins }
    }

    proptest::proptest! {
        #[test]
        fn a_token_survives_wrapping(secrets in proptest::collection::vec(".*", 1..9), width in 1..80usize) {
            let text = format!("cashu:{}", token(&secrets));
            let mut read: Token = String::from_utf8(text.as_bytes().chunks(width).collect::<Vec<_>>().join(&b"\r\n"[..]))?.parse()?;
            read.resolve(&KEYSETS)?;
            assert_eq!(read, token(&secrets));
        }

        #[test]
        fn a_token_cut_short_is_refused(cut in 1..200usize) {
            let text = token(&["a".into(), "b".into()]).to_string();
            assert!(text[..text.len() - cut].parse::<Token>().is_err());
        }

        #[test]
        fn noise_is_refused(version in "[AB]", body: Vec<u8>) {
            assert!(format!("cashu{version}{}", BASE64.encode(body)).parse::<Token>().is_err());
        }
    }

    #[test]
    fn the_older_form_is_read_and_a_newer_one_refused() {
        let token = token(&["a".into()]);
        let json = serde_json::json!({"token": [{"mint": token.mint, "proofs": token.coins}], "memo": "tea"});
        assert_eq!(format!("cashuA{}", BASE64.encode(json.to_string())).parse(), Ok(token));
        assert_eq!("cashuCabc".parse::<Token>(), Err(TokenError::Version('C')));
    }

    /// A token of one coin in each version, with these fields of the coin replaced or added.
    fn written_with(fields: &[(&str, &str, serde_json::Value)]) -> [Result<Token, TokenError>; 2] {
        let (id, c) = ("00".repeat(8), "02".repeat(33));
        let (mut a, mut b) = (json!({"id": id, "amount": 1, "secret": "a", "C": c}), json!({"a": 1, "s": "a", "c": c}));
        for (long, short, value) in fields {
            (a[long], b[short]) = (value.clone(), value.clone());
        }
        let mut cbor = Vec::new();
        ciborium::into_writer(&json!({"m": "m", "u": "sat", "d": 7, "t": [{"i": a["id"], "p": [b]}]}), &mut cbor)
            .unwrap();
        let json = json!({"token": [{"mint": "m", "proofs": [a]}], "unit": null, "memo": {}}).to_string();
        [format!("cashuA{}", BASE64.encode(json)).parse(), format!("cashuB{}", BASE64.encode(cbor)).parse()]
    }

    /// token-1
    #[test]
    fn an_optional_field_that_cannot_be_used_is_dropped() {
        let ([plain, _], half) = (written_with(&[]), "03".repeat(32));
        assert_eq!(plain.as_ref().map(Token::amount), Ok(1));
        let proofs = [json!({"e": half, "s": half}), json!({"e": half, "s": half, "r": ""}), json!(null), json!([])];
        let others = [("witness", "w", json!("")), ("witness", "w", json!(0)), ("amount", "a", json!("1"))];
        for field in proofs.map(|proof| ("dleq", "d", proof)).into_iter().chain(others) {
            assert_eq!(written_with(std::slice::from_ref(&field)), [plain.clone(), plain.clone()], "{field:?}");
        }
        for token in written_with(&[("witness", "w", json!({"signatures": []}))]) {
            assert_eq!(token.unwrap().coins[0].witness.as_deref(), Some(r#"{"signatures":[]}"#));
        }
    }

    /// token-1
    #[test]
    fn a_form_that_is_not_supported_is_named() {
        let key = "0279be667ef9dcbbac55a06295ce870b07029bfcdb2dce28d959f2815b16f81798";
        let lock = json!(["P2PK", {"nonce": "00", "data": key}]).to_string();
        for (name, fields) in [
            ("version 3", [("id", "x", json!("02".repeat(8))), ("C", "c", json!("a0".repeat(48)))]),
            ("NUT-28", [("secret", "s", json!(lock)), ("p2pk_e", "pe", json!(key))]),
        ] {
            let errors = written_with(&fields).map(|read| read.unwrap_err().to_string());
            assert!(errors.iter().all(|error| error.contains(name)), "{errors:?}");
        }
        assert!("crawB\u{fffd}at".parse::<Token>().unwrap_err().to_string().contains("binary"));
    }

    #[test]
    fn a_short_id_must_match_exactly_one_keyset() {
        let mut read: Token = token(&["a".into()]).to_string().parse().unwrap();
        let mut twin = [1; 33];
        twin[32] = 0;
        assert!(matches!(read.resolve(&[]), Err(TokenError::UnknownKeyset(_))));
        assert!(matches!(read.resolve(&[KEYSETS[0], KeysetId::V2(Hex(twin))]), Err(TokenError::AmbiguousKeyset(_))));
    }
}
