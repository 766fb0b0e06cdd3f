//! Submitting over HTTP: one transaction, or many.

use std::{convert::Infallible, sync::Arc, time::Duration};

use axum::{
    Extension, Json,
    body::Body,
    extract::State,
    http::{HeaderMap, header::CONTENT_TYPE},
    response::IntoResponse,
};
use bytes::Bytes;
use futures::{StreamExt, stream};
use larkspur_api::{
    Code, ErrorBody, Refusal,
    json::{from_base64, malformed},
    server::Connection,
    v1,
};
use larkspur_logserver::json::Confirmation;
use larkspur_proof::{
    CertificateKind, ConfirmedHeader, Preconfirmation, Transaction, codec::Codec,
};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};
use utoipa::ToSchema;

use super::{json::SubmitBody, shared::Shared, stream::Stream};

/// How long a POST waits for its certificates.
const SUBMIT_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_TRANSACTIONS: usize = 1_000;
/// Room for one outcome with its Merkle path.
const OUTCOME_BYTES: usize = 1 << 10;
/// How many answers are encoded in one turn on a network thread.
const ANSWERS_PER_TURN: usize = 32;

/// Submit a transaction
///
/// Waits for its pre-confirmation. Sending the same bytes again is always safe, and gives the same
/// position. A client with a token sends it as `authorization: Bearer`.
#[utoipa::path(post, path = "/v1/transactions", tag = "member", request_body = SubmitBody, responses(
    (status = 200, description = "It has a position.", body = Confirmation),
    (status = "default", description = "Refused here, or still pending.", body = ErrorBody),
))]
pub(super) async fn submit(
    State(shared): State<Arc<Shared>>,
    Extension(connection): Extension<Connection>,
    headers: HeaderMap,
    body: Bytes,
) -> Result<Json<Confirmation>, Refusal> {
    let SubmitBody { transaction, certificate } =
        serde_json::from_slice(&body).map_err(malformed)?;
    let mut outcomes =
        outcomes(shared, connection, headers, vec![transaction], certificate).await?;
    Ok(Json(outcomes.pop().ok_or(Code::Internal)??.into()))
}

/// Transactions to sequence.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct SubmissionsBody {
    /// From 1 to 1,000 signed transactions, each in base64.
    #[schema(min_items = 1, max_items = 1000)]
    transactions: Vec<String>,
    /// The kind of certificate that they wait for, as for one transaction.
    #[serde(default)]
    #[schema(value_type = String, pattern = "^(early|final)$", example = "early")]
    certificate: CertificateKind,
}

/// What a POST of that transaction alone would have answered.
#[derive(Serialize, ToSchema)]
#[serde(untagged)]
enum Answer {
    Confirmed(Confirmation),
    Refused(ErrorBody),
}

/// Submit many transactions
///
/// Waits until each has its own answer, and lists those in the order sent. That need not be their
/// order in the log. One that is refused does not hold the others back.
#[utoipa::path(post, path = "/v1/submissions", tag = "member", request_body = SubmissionsBody, responses(
    (status = 200, description = "An answer for each.", body = Vec<Answer>),
    (status = "default", description = "The request cannot be read, and none was taken.", body = ErrorBody),
))]
pub(super) async fn submit_many(
    State(shared): State<Arc<Shared>>,
    Extension(connection): Extension<Connection>,
    headers: HeaderMap,
    body: Bytes,
) -> Result<impl IntoResponse, Refusal> {
    let miscounted = || malformed(format!("Give from 1 to {MAX_TRANSACTIONS} transactions."));
    // Base64 has no commas, so this bounds the list before any memory is spent on it.
    if body.iter().filter(|&&byte| byte == b',').count() > MAX_TRANSACTIONS {
        return Err(miscounted());
    }
    let SubmissionsBody { transactions, certificate } =
        serde_json::from_slice(&body).map_err(malformed)?;
    if !(1..=MAX_TRANSACTIONS).contains(&transactions.len()) {
        return Err(miscounted());
    }
    let charge = connection.buffer(body.len() + transactions.len() * OUTCOME_BYTES);
    drop(body);
    let outcomes = outcomes(shared, connection, headers, transactions, certificate).await?;
    let answers = stream::iter(outcomes).enumerate().chunks(ANSWERS_PER_TURN).then(encode_answers);
    let pieces = answers.chain(stream::iter([b"]".to_vec()])).map(move |piece| {
        let _until_all_is_sent = &charge;
        Ok::<_, Infallible>(piece)
    });
    Ok(([(CONTENT_TYPE, "application/json")], Body::from_stream(pieces)))
}

/// A piece of the JSON array, from outcomes with their numbers.
async fn encode_answers(outcomes: Vec<(usize, Result<Preconfirmation, Refusal>)>) -> Vec<u8> {
    tokio::task::yield_now().await;
    let mut piece = Vec::new();
    for (number, outcome) in outcomes {
        let answer = match outcome {
            Ok(preconfirmation) => Answer::Confirmed(preconfirmation.into()),
            Err(refusal) => Answer::Refused(refusal.into()),
        };
        piece.push(if number == 0 { b'[' } else { b',' });
        serde_json::to_writer(&mut piece, &answer).expect("strings and numbers are valid JSON");
    }
    piece
}

/// Submits transactions in base64, and waits for the outcome of each.
async fn outcomes(
    shared: Arc<Shared>,
    connection: Connection,
    mut headers: HeaderMap,
    transactions: Vec<String>,
    kind: CertificateKind,
) -> Result<Vec<Result<Preconfirmation, Refusal>>, Refusal> {
    let decoded = transactions.into_iter().map(|text| from_base64(&text).map(Bytes::from));
    let transactions = decoded.collect::<Result<Vec<_>, _>>()?;
    headers.remove(larkspur_api::HEARTBEATS_HEADER);
    let mut stream = Stream::new(shared.clone(), connection.clone(), &headers);
    stream.submit(&transactions, kind);
    let (mut outcomes, deadline) =
        (vec![None; transactions.len()], Instant::now() + SUBMIT_TIMEOUT);
    while !stream.is_answered()
        && let Ok(response) = timeout_at(deadline, stream.answers()).await
    {
        for v1::Refused { numbers, refusal } in response.refused {
            let refusal = refusal.map_or(Code::Internal.into(), Refusal::from);
            numbers.into_iter().for_each(|it| outcomes[it as usize] = Some(Err(refusal.clone())));
        }
        for batch in response.confirmed {
            let certified = ConfirmedHeader::from_bytes(batch.certified_header)?;
            for v1::Confirmed { number, entry, path } in batch.entries {
                let transaction = Transaction::from_bytes(transactions[number as usize].clone())?;
                outcomes[number as usize] = Some(Ok(Preconfirmation {
                    certified: certified.clone(),
                    id: *transaction.id(),
                    entry,
                    path: Codec::from_bytes(path)?,
                    transaction: Some(transaction),
                }));
            }
        }
    }
    let pending = || Err(Code::Pending.into());
    let mut outcomes = Vec::from_iter(outcomes.into_iter().map(|it| it.unwrap_or_else(pending)));
    if !stream.has_unchecked || outcomes.iter().all(Result::is_err) {
        return Ok(outcomes);
    }
    // An id does not cover the signature. With a bad one inside, the file would not verify.
    let committee = shared.committee();
    let leave_out_damaged = move || {
        for confirmed in outcomes.iter_mut().flatten() {
            confirmed.transaction.take_if(|it| it.verify(&committee).is_err());
        }
        Ok(outcomes)
    };
    connection.work(leave_out_damaged).await
}
