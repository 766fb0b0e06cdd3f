//! Calls to the operator endpoints of members and the ledger.

use std::{collections::BTreeMap, net::SocketAddr, time::Duration};

use bytes::Bytes;
use http_body_util::{BodyExt, Empty};
use hyper::{Method, Request};
use hyper_util::{client::legacy::Client, rt::TokioExecutor};

use crate::{Error, events::STAGE_METRIC};

const TIMEOUT: Duration = Duration::from_secs(10);

/// The body of a successful answer.
pub(super) async fn call(method: Method, address: SocketAddr, path: &str) -> Result<String, Error> {
    let url = format!("http://{address}{path}");
    let exchange = async {
        let request = Request::builder().method(method).uri(&url).body(Empty::<Bytes>::new())?;
        let response = Client::builder(TokioExecutor::new()).build_http().request(request).await?;
        let status = response.status();
        let body = String::from_utf8(response.into_body().collect().await?.to_bytes().into())?;
        if !status.is_success() {
            return Err(format!("{status}: {}", body.trim_end()).into());
        }
        Ok(body)
    };
    let answer: Result<_, Box<dyn std::error::Error + Send + Sync>> =
        tokio::time::timeout(TIMEOUT, exchange).await.unwrap_or_else(|late| Err(late.into()));
    answer.map_err(|why| Error::Cluster(format!("{url} failed: {why}")))
}

/// Whether `/readyz` has no complaint, other than that a member abstains. Such a member serves
/// clients, so it must not excuse a slow answer.
pub(super) async fn is_serving(address: SocketAddr) -> bool {
    call(Method::GET, address, "/readyz")
        .await
        .err()
        .is_none_or(|it| it.to_string().ends_with("abstaining"))
}

/// The counters, the sums and counts of histograms, and the whole histogram of stages, from
/// Prometheus's text format. Each series goes by its name with its labels.
pub(super) fn counters(metrics: &str) -> BTreeMap<String, f64> {
    let counter = |line: &str| {
        let (name, value) = line.rsplit_once(' ')?;
        let metric = name.split('{').next()?;
        let is_total = ["_total", "_sum", "_count"].iter().any(|end| metric.ends_with(end));
        let is_counter = !line.starts_with('#') && (is_total || name.starts_with(STAGE_METRIC));
        is_counter.then_some((name.to_owned(), value.parse().ok()?))
    };
    metrics.lines().filter_map(counter).collect()
}
