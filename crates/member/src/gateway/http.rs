//! The HTTP/JSON API, and its OpenAPI document.

use std::{sync::Arc, time::Duration};

use axum::{
    Json, Router,
    extract::State,
    http::header::CONTENT_TYPE,
    routing::{get, post},
};
use bytes::Bytes;
use larkspur_api::server::with_fallbacks;
use larkspur_logserver::http as reads;
use tower_http::cors::{AllowHeaders, CorsLayer};
use utoipa::OpenApi;

use super::{json::MemberStatus, posts, shared::Shared};

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Larkspur member API",
        description = "Submit a signed transaction, and get a pre-confirmation to verify offline.",
        license(name = "MIT OR Apache-2.0")
    ),
    paths(
        posts::submit,
        posts::submit_many,
        reads::by_id,
        reads::by_position,
        reads::follow,
        status,
        reads::committee,
        larkspur_api::server::epochs::closings
    )
)]
struct Document;

/// The OpenAPI document of the HTTP API.
pub fn openapi_json() -> String {
    Document::openapi().to_pretty_json().expect("the document is valid JSON") + "\n"
}

pub(super) fn router(shared: &Arc<Shared>) -> Router {
    let document = ([(CONTENT_TYPE, "application/json")], Bytes::from(openapi_json()));
    let routes = Router::new()
        .route("/v1/transactions", post(posts::submit))
        .route("/v1/submissions", post(posts::submit_many))
        .route("/v1/status", get(status))
        .route("/v1/openapi.json", get(document))
        .merge(reads::router(shared.clone()));
    with_fallbacks(routes)
        // A browser never sends a bearer token unasked, so any page may call. A wildcard among the
        // allowed headers would not cover `authorization`.
        .layer(
            CorsLayer::permissive()
                .allow_headers(AllowHeaders::mirror_request())
                .max_age(Duration::from_secs(3_600)),
        )
        .with_state(shared.clone())
}

/// What this member says of itself
#[utoipa::path(get, path = "/v1/status", tag = "member", responses(
    (status = 200, description = "Its status.", body = MemberStatus),
))]
async fn status(State(shared): State<Arc<Shared>>) -> Json<MemberStatus> {
    Json((&*shared).into())
}
