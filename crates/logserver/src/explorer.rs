//! The explorer: a page of fixed files, which reads the HTTP APIs of its server and of the ledger.
//!
//! Its sources are in the repository's `explorer/`. The script is bundled and committed, so that building
//! the binary needs no Node.

use axum::{
    Router,
    http::header::{
        CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, REFERRER_POLICY,
        X_CONTENT_TYPE_OPTIONS,
    },
    http::{HeaderValue, Uri},
    routing::get,
};

/// The page shows what strangers wrote, so it may run only its own script, and call only this
/// server and the ledger.
fn policy(ledger_url: &str) -> HeaderValue {
    let ledger = origin(ledger_url).map(|origin| format!(" {origin}")).unwrap_or_default();
    let policy = format!(
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
         connect-src 'self'{ledger}; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"
    );
    policy.try_into().expect("it is printable ASCII")
}

/// A committee file's URL may be any string, and must not add anything else to the policy.
fn origin(url: &str) -> Option<String> {
    let url: Uri = url.parse().ok()?;
    let (scheme, authority) = (url.scheme_str()?, url.authority()?.as_str());
    let is_plain = authority.chars().all(|it| it.is_ascii_alphanumeric() || ".-:".contains(it));
    (is_plain && matches!(scheme, "http" | "https")).then(|| format!("{scheme}://{authority}"))
}

/// Path, media type and content.
const FILES: [(&str, &str, &str); 5] = [
    ("/", "text/html; charset=utf-8", include_str!("../../../explorer/index.html")),
    (
        "/explorer.js",
        "text/javascript; charset=utf-8",
        include_str!("../../../explorer/dist/explorer.js"),
    ),
    (
        "/explorer.css",
        "text/css; charset=utf-8",
        include_str!("../../../explorer/dist/explorer.css"),
    ),
    ("/icon.svg", "image/svg+xml", include_str!("../../../explorer/icon.svg")),
    (
        "/licences.txt",
        "text/plain; charset=utf-8",
        include_str!("../../../explorer/dist/licences.txt"),
    ),
];

pub fn router<S: Clone + Send + Sync + 'static>(ledger_url: &str) -> Router<S> {
    let policy = [(CONTENT_SECURITY_POLICY, policy(ledger_url))];
    FILES.into_iter().fold(Router::new(), |router, (path, media_type, content)| {
        let headers = [
            (CONTENT_TYPE, media_type),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (REFERRER_POLICY, "no-referrer"),
            // After an upgrade, an old script must not meet a new page.
            (CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get((headers, policy.clone(), content)))
    })
}

#[test]
fn the_ledgers_url_adds_only_its_origin_to_the_policy() {
    assert_eq!(origin("https://ledger.example:7000/a;b").unwrap(), "https://ledger.example:7000");
    for url in ["http://*", "http://a;script-src", "http://a b", "data://a", "ledger", ""] {
        assert_eq!(origin(url), None, "{url}");
    }
}
