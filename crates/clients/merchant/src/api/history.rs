//! `/shops/NAME/events`, and the same history as a spreadsheet.

use super::{Caller, Wait};
use crate::extract::Query;
use crate::feed::{self, Page};
use crate::problem::{Code, Reply};
use axum::Json;
use axum::body::Body;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use futures_util::stream::{self, StreamExt};
use serde::Deserialize;
use tallow_wallet::cli::{CSV_HEADING, csv_line};

const PAGE_MAX: usize = 1000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Paging {
    #[serde(default)]
    after: String,
    limit: Option<usize>,
    #[serde(default)]
    wait: Wait,
}

pub async fn events(caller: Caller, Query(Paging { after, limit, wait }): Query<Paging>) -> Reply<Json<Page>> {
    let limit = Some(limit.unwrap_or(PAGE_MAX)).filter(|limit| (1..=PAGE_MAX).contains(limit));
    let limit = limit.ok_or_else(|| Code::InvalidRequest.because(format!("`limit` is 1 to {PAGE_MAX}")))?;
    feed::page(&caller.shop, after.parse()?, limit, wait.0).await.map(Json)
}

pub async fn csv(caller: Caller) -> impl IntoResponse {
    let pages = stream::try_unfold((caller.shop, None), |(shop, after)| async move {
        let events = shop.read(move |shop| Ok(shop.events(after, PAGE_MAX)?)).await?;
        let lines: String = events.iter().map(|event| csv_line(event, &shop.unit) + "\n").collect();
        Reply::Ok(events.last().map(|last| (lines, (shop, Some(last.cursor)))))
    });
    let heading = stream::iter([Ok(format!("{CSV_HEADING}\n"))]);
    ([(CONTENT_TYPE, "text/csv; charset=utf-8")], Body::from_stream(heading.chain(pages)))
}
