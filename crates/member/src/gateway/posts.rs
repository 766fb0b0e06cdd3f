//! Submitting over HTTP: one transaction, or many.

use std::{collections::BTreeMap, convert::Infallible, sync::Arc, time::Duration};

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
    json::{bytes_in_base64, from_base64, malformed},
    server::Connection,
    v1,
};
use larkspur_logserver::json::Confirmation;
use larkspur_proof::{
    CertificateKind, ConfirmedHeader, Preconfirmation, Scheme, Transaction, codec::Codec,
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
    Continued(Continuation),
    Refused(ErrorBody),
}

/// Stands for a confirmation whose certificate is of ML-DSA-65, and is in an earlier answer of the list.
/// Its pre-confirmation file is the first `shared_bytes` of that answer's, followed by `rest`.
#[derive(Serialize, ToSchema)]
struct Continuation {
    /// The number of that answer, from 0.
    continues: usize,
    /// How many bytes the two files have in common.
    shared_bytes: usize,
    /// The remaining bytes of the file, in base64.
    #[schema(format = Byte)]
    rest: String,
}

/// The answers so far that hold a long certificate, with their numbers.
#[derive(Default)]
struct Sent(Vec<(ConfirmedHeader, usize)>);

impl Sent {
    fn answer(&mut self, number: usize, confirmed: Preconfirmation) -> Answer {
        let certified = &confirmed.certified;
        if certified.certificate().signature.scheme() == Scheme::Bls {
            return Answer::Confirmed(confirmed.into());
        }
        let Some(&(_, continues)) = self.0.iter().rfind(|(sent, _)| sent == certified) else {
            self.0.push((certified.clone(), number));
            return Answer::Confirmed(confirmed.into());
        };
        let mut rest = confirmed.id.to_bytes();
        confirmed.entry.write(&mut rest);
        confirmed.path.write(&mut rest);
        confirmed.transaction.write(&mut rest);
        let shared_bytes = confirmed.to_bytes().len() - rest.len();
        Answer::Continued(Continuation { continues, shared_bytes, rest: bytes_in_base64(&rest) })
    }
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
    let mut charge = connection.buffer(body.len() + transactions.len() * OUTCOME_BYTES);
    drop(body);
    let outcomes = outcomes(shared, connection, headers, transactions, certificate).await?;
    let certificates = outcomes.iter().flatten().map(|it| it.certified.certificate());
    let distinct = BTreeMap::from_iter(certificates.map(|it| (it.signature.bytes().as_ptr(), it)));
    // Each is kept until the end, and its encoding while that waits to be sent.
    charge
        .resize(charge.bytes() + 3 * distinct.values().map(|it| it.encoded_bytes()).sum::<usize>());
    let mut sent = Sent::default();
    let answers = stream::iter(outcomes).enumerate().chunks(ANSWERS_PER_TURN).then(async |some| {
        tokio::task::yield_now().await;
        some
    });
    let answers = answers.map(move |some| encode_answers(some, &mut sent));
    let pieces = answers.chain(stream::iter([b"]".to_vec()])).map(move |piece| {
        let _until_all_is_sent = &charge;
        Ok::<_, Infallible>(piece)
    });
    Ok(([(CONTENT_TYPE, "application/json")], Body::from_stream(pieces)))
}

/// A piece of the JSON array, from outcomes with their numbers.
fn encode_answers(
    outcomes: Vec<(usize, Result<Preconfirmation, Refusal>)>,
    sent: &mut Sent,
) -> Vec<u8> {
    let mut piece = Vec::new();
    for (number, outcome) in outcomes {
        let answer = match outcome {
            Ok(preconfirmation) => sent.answer(number, preconfirmation),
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
