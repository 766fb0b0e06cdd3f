//! The answers that a merchant needs. They are this copy's word: nothing in them is signed.
//!
//! Amounts are decimal strings, because JavaScript rounds JSON numbers above 2^53.

use std::{cmp::max_by_key, sync::Arc, time::Duration};

use axum::{
    Json, Router,
    extract::{
        Path, Query, Request, State,
        rejection::{PathRejection, QueryRejection},
    },
    middleware::map_request,
    routing::get,
};
use larkspur_api::{Code, Refusal, json::malformed};
use larkspur_application::{
    BoxError, Head, Heads,
    client::{
        Client, IN_SYNC_WITHIN,
        proof::{Height, PublicKey, TxId},
    },
};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::{
    sync::watch,
    task::spawn_blocking,
    time::{Instant, timeout_at},
};

use crate::database::{Database, Snapshot};

const MAX_WAIT_MS: u64 = 30_000;

struct Api {
    database: Database,
    client: Client,
    heads: watch::Receiver<Heads>,
    /// It is false on Ethereum, unless the client has a node.
    sees_rounds: bool,
}

type Answer = Result<Json<Value>, Refusal>;

pub fn router(
    database: Database,
    client: Client,
    heads: watch::Receiver<Heads>,
    sees_rounds: bool,
) -> Router {
    Router::new()
        .route("/v1/results/{id}", get(result))
        .route("/v1/accounts/{account}", get(account))
        .route("/v1/state-hashes/{height}", get(state_hash))
        .route("/v1/status", get(status))
        .with_state(Arc::new(Api { database, client, heads, sees_rounds }))
}

/// Refuses every request until the runner has found the state of this height to be settled.
pub fn once_settled(router: Router, saved: Height, heads: watch::Receiver<Heads>) -> Router {
    router.layer(map_request(move |request: Request| {
        let is_settled = heads.borrow().executed.height >= saved;
        let why = "The saved state is not yet known to be settled.";
        async move { is_settled.then_some(request).ok_or_else(|| Refusal::new(Code::CatchingUp, why)) }
    }))
}

impl Api {
    /// Call it before a read, which can only find a state that is as new or newer.
    fn staleness(&self) -> Duration {
        self.client.staleness(self.heads.borrow().executed_log_time_ms)
    }

    async fn read<T: Send + 'static>(
        &self,
        read: impl FnOnce(Snapshot) -> Result<T, BoxError> + Send + 'static,
    ) -> Result<T, Refusal> {
        let database = self.database.clone();
        let read = spawn_blocking(move || read(database.snapshot())).await;
        read.unwrap_or_else(|lost| Err(lost.into())).map_err(|error| {
            tracing::error!(%error, "cannot read the database");
            Code::Internal.into()
        })
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Wait {
    #[serde(default)]
    wait_ms: u64,
}

async fn result(
    State(api): State<Arc<Api>>,
    id: Result<Path<TxId>, PathRejection>,
    wait: Result<Query<Wait>, QueryRejection>,
) -> Answer {
    let (Path(id), Query(wait)) = (id.map_err(malformed)?, wait.map_err(malformed)?);
    let deadline = Instant::now() + Duration::from_millis(wait.wait_ms.min(MAX_WAIT_MS));
    let mut heads = api.heads.clone();
    loop {
        // Noted before the read, so that no commit can fall between the read and the wait.
        let Heads { executed, settled, .. } = *heads.borrow_and_update();
        if let Some(receipt) = api.read(move |state| state.receipt(&id)).await? {
            return Ok(Json(json!({
                "id": id,
                "position": receipt.position,
                "outcome": receipt.outcome,
                "settled": api.sees_rounds.then_some(receipt.position < settled.position),
            })));
        }
        if api.database.may_have_dropped(&id) {
            return Err(Refusal::new(Code::Pruned, "Results are kept for an hour after expiry."));
        }
        let committed = heads.wait_for(|heads| heads.executed != executed);
        if !matches!(timeout_at(deadline, committed).await, Ok(Ok(_))) {
            return Err(Refusal::new(Code::NotFound, "It has not been executed here yet."));
        }
    }
}

async fn account(
    State(api): State<Arc<Api>>,
    account: Result<Path<PublicKey>, PathRejection>,
) -> Answer {
    let Path(account) = account.map_err(malformed)?;
    let staleness_ms = api.staleness().as_millis();
    let read = api.read(move |state| {
        let height = state.cursor()?.map_or(Height(0), |cursor| cursor.executed().height);
        Ok(json!({
            "account": account,
            "cents": state.balance(&account)?.to_string(),
            "height": height,
            "staleness_ms": staleness_ms,
        }))
    });
    read.await.map(Json)
}

async fn state_hash(
    State(api): State<Arc<Api>>,
    height: Result<Path<u64>, PathRejection>,
) -> Answer {
    let height = Height(height.map_err(malformed)?.0);
    let hash = api.read(move |state| state.state_hash(height)).await?;
    let hash =
        hash.ok_or(Refusal::new(Code::NotFound, "That batch has not been executed here."))?;
    Ok(Json(json!({ "height": height, "state_hash": hash })))
}

async fn status(State(api): State<Arc<Api>>) -> Answer {
    let Heads { settled, certified, .. } = *api.heads.borrow();
    let (staleness, sees_rounds) = (api.staleness(), api.sees_rounds);
    let head = |Head { height, position }| json!({ "height": height, "position": position });
    let read = api.read(move |state| {
        let (cursor, summary) = (state.cursor()?, state.summary()?);
        let executed = cursor.map(|cursor| cursor.executed()).unwrap_or_default();
        // The snapshot may be newer than the heads, and all that is executed is certified.
        let certified = max_by_key(certified, executed, |head| head.height);
        Ok(json!({
            "in_sync": staleness <= IN_SYNC_WITHIN,
            "staleness_ms": staleness.as_millis(),
            "settled": sees_rounds.then(|| head(settled)),
            "executed": head(executed),
            "certified": head(certified),
            "state_hash": summary.as_ref().map(|it| it.state_hash()),
            "accounts": summary.as_ref().map_or(0, |it| it.accounts),
            "supply_cents": summary.as_ref().map_or(0, |it| it.supply).to_string(),
        }))
    });
    read.await.map(Json)
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use larkspur_application::{
        Cursor,
        client::{
            Options,
            proof::{codec::Codec, fixtures::Fixture},
        },
    };
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::{TcpListener, TcpStream},
    };

    use super::*;
    use crate::{database::Changes, summary::Summary};

    /// The answer about an id that expired two hours ago, if the executed log ended so long ago.
    async fn refusal_of_old_id(behind_ms: u64) -> Code {
        let (dir, fixture) = (tempfile::tempdir().unwrap(), Fixture::new(4));
        let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        let id = *fixture.transaction(0, now_ms - 7_200_000).id();
        let heads = Heads { executed_log_time_ms: now_ms - behind_ms, ..Heads::default() };
        let (database, heads) = (Database::open(dir.path()).unwrap(), watch::channel(heads).1);
        let changes = Changes { complete_before_ms: now_ms - behind_ms, ..Changes::default() };
        let cursor = Cursor::from_bytes(&[fixture.log().last.to_bytes(), vec![0; 20]].concat());
        let summary = Summary::genesis(fixture.sender.public());
        database.commit(changes, &summary, &cursor.unwrap()).unwrap();
        let client = Client::new(fixture.committee, Options::default()).unwrap();
        let api = State(Arc::new(Api { database, client, heads, sees_rounds: true }));
        result(api, Ok(Path(id)), Ok(Query(Wait { wait_ms: 0 }))).await.unwrap_err().code
    }

    #[tokio::test]
    async fn a_result_is_not_pruned_while_the_log_has_not_come_that_far() {
        assert_eq!(refusal_of_old_id(7_300_000).await, Code::NotFound);
        assert_eq!(refusal_of_old_id(0).await, Code::Pruned);
    }

    #[tokio::test]
    async fn amounts_are_exact_for_a_reader_that_parses_numbers_as_doubles() {
        let (dir, fixture) = (tempfile::tempdir().unwrap(), Fixture::new(4));
        let (database, owner) = (Database::open(dir.path()).unwrap(), fixture.sender.public());
        let supply = (1 << 53) + 1;
        let changes = Changes { balances: [(owner, supply)].into(), ..Changes::default() };
        let cursor = Cursor::from_bytes(&[fixture.log().last.to_bytes(), vec![0; 20]].concat());
        let summary = Summary { supply, ..Summary::genesis(owner) };
        database.commit(changes, &summary, &cursor.unwrap()).unwrap();
        let client = Client::new(fixture.committee, Options::default()).unwrap();
        let heads = watch::channel(Heads::default()).1;
        let api = State(Arc::new(Api { database, client, heads, sees_rounds: true }));
        let Json(balance) = account(api.clone(), Ok(Path(owner))).await.unwrap();
        let Json(status) = status(api).await.unwrap();
        assert_eq!([&balance["cents"], &status["supply_cents"]], ["9007199254740993"; 2]);
    }

    #[tokio::test]
    async fn a_settled_only_copy_answers_nothing_from_a_state_that_may_be_unsettled() {
        let (sender, heads) = watch::channel(Heads::default());
        let router = once_settled(Router::new().route("/", get(async || ())), Height(2), heads);
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let forever = std::future::pending();
        tokio::spawn(larkspur_api::server::serve(listener, router, Default::default(), forever));
        for (executed, expected) in [(0, "catching_up"), (2, "200 OK")] {
            sender.send_modify(|heads| heads.executed.height = Height(executed));
            let (mut call, mut answer) =
                (TcpStream::connect(address).await.unwrap(), String::new());
            call.write_all(b"GET / HTTP/1.1\r\nhost: a\r\nconnection: close\r\n\r\n")
                .await
                .unwrap();
            call.read_to_string(&mut answer).await.unwrap();
            assert!(answer.contains(expected), "{answer}");
        }
    }

    /// A database that has committed one batch.
    fn after_one_batch(dir: &std::path::Path, fixture: &Fixture) -> Database {
        let (database, batch) = (Database::open(dir).unwrap(), fixture.log().append(1, vec![]));
        let cursor = Cursor::from_bytes(&[batch.header().to_bytes(), vec![0; 20]].concat());
        let summary = Summary::genesis(fixture.sender.public());
        database.commit(Changes::default(), &summary, &cursor.unwrap()).unwrap();
        database
    }

    #[tokio::test]
    async fn a_commit_that_the_runner_has_yet_to_announce_counts_as_certified() {
        let (dir, fixture) = (tempfile::tempdir().unwrap(), Fixture::new(4));
        let database = after_one_batch(dir.path(), &fixture);
        let client = Client::new(fixture.committee, Options::default()).unwrap();
        let heads = watch::channel(Heads::default()).1;
        let Json(status) =
            status(State(Arc::new(Api { database, client, heads, sees_rounds: true })))
                .await
                .unwrap();
        assert_eq!([&status["executed"]["height"], &status["certified"]["height"]], [1, 1]);
    }

    #[tokio::test]
    async fn a_copy_that_sees_no_rounds_does_not_say_what_is_settled() {
        let (dir, fixture) = (tempfile::tempdir().unwrap(), Fixture::new(4));
        let database = after_one_batch(dir.path(), &fixture);
        let client = Client::new(fixture.committee, Options::default()).unwrap();
        let api =
            Api { database, client, heads: watch::channel(Heads::default()).1, sees_rounds: false };
        assert!(status(State(Arc::new(api))).await.unwrap()["settled"].is_null());
    }

    #[tokio::test]
    async fn a_copy_that_has_executed_all_that_it_has_heard_of_may_still_be_stale() {
        let dir = tempfile::tempdir().unwrap();
        let client = Client::new(Fixture::new(4).committee, Options::default()).unwrap();
        let (sender, heads) = watch::channel(Heads::default());
        let api = Arc::new(Api {
            database: Database::open(dir.path()).unwrap(),
            client,
            heads,
            sees_rounds: true,
        });
        let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        for (log_time_ms, in_sync) in [(now_ms - 60_000, false), (now_ms + 60_000, true)] {
            sender.send_modify(|heads| heads.executed_log_time_ms = log_time_ms);
            let Json(status) = status(State(api.clone())).await.unwrap();
            assert_eq!(status["executed"], status["certified"]);
            assert_eq!(status["in_sync"], in_sync);
            assert_eq!(status["staleness_ms"].as_u64() >= Some(60_000), !in_sync);
        }
    }
}
