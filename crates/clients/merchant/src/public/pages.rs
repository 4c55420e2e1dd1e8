//! The files of the two pages. They are the same for everybody: scripts fetch all that differs, and show it as text.

use crate::extract::Path;
use crate::problem::{Code, Reply};
use axum::http::header::{ACCEPT, CONTENT_TYPE};
use axum::http::{HeaderMap, StatusCode, Uri};
use axum::response::{Html, IntoResponse, Redirect};
use qrcode::render::svg;
use qrcode::{EcLevel, QrCode};

pub const CHECKOUT: &str = include_str!("../../pages/checkout.html");
pub const TELLER: &str = include_str!("../../pages/teller.html");
const SCRIPT: &str = "text/javascript; charset=utf-8";

pub async fn asset(Path(name): Path<String>) -> Reply<impl IntoResponse> {
    let (media_type, text) = match &*name {
        "style.css" => ("text/css; charset=utf-8", include_str!("../../pages/style.css")),
        "page.js" => (SCRIPT, include_str!("../../pages/page.js")),
        "checkout.js" => (SCRIPT, include_str!("../../pages/checkout.js")),
        "teller.js" => (SCRIPT, include_str!("../../pages/teller.js")),
        _ => return Err(Code::NotFound.because("there is nothing at this path")),
    };
    Ok(([(CONTENT_TYPE, media_type)], text))
}

/// A browser gets a page, and a program gets the usual problem.
pub async fn missing(uri: Uri, headers: HeaderMap) -> Reply<impl IntoResponse> {
    if !headers.get(ACCEPT).is_some_and(|types| types.as_bytes().starts_with(b"text/html")) {
        return Err(Code::NotFound.because("there is nothing at this path"));
    }
    let root = "../".repeat(uri.path().matches('/').count().saturating_sub(1));
    Ok((StatusCode::NOT_FOUND, Html(include_str!("../../pages/missing.html").replace("ROOT/", &root))))
}

/// The address is relative, since a proxy may serve the port under a prefix.
pub async fn without_slash(uri: Uri) -> Redirect {
    Redirect::permanent(&format!("../{}", uri.path().rsplit('/').nth(1).unwrap_or_default()))
}

/// The text's QR code in SVG, unless it is too long for one. A screen has no stains, so it has the least error correction.
pub fn qr(text: &str) -> Option<String> {
    Some(QrCode::with_error_correction_level(text, EcLevel::L).ok()?.render::<svg::Color>().build())
}
