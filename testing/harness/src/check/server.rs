//! One checker for all the load machines of a run.
//!
//! It reads the settled log once, while the load runs. Each load machine then sends its history over
//! a TCP connection and closes its side. The answer is a tally, or else the text of an error.

#![expect(clippy::disallowed_types, reason = "a test chooses how many tasks it starts")]

use std::{path::Path, sync::Arc, time::SystemTime};

use larkspur_proof::Committee;
use rayon::prelude::*;
use tempfile::{NamedTempFile, TempPath};
use tokio::{
    fs::File,
    io::{AsyncReadExt, AsyncWriteExt, BufReader, BufWriter, copy_buf},
    net::{TcpListener, TcpStream},
    sync::{mpsc, oneshot},
    task::JoinSet,
    time::sleep,
};

use super::{Log, POLL, Required, final_round, judge_all, read_through, status_of};
use crate::{Error, blocking, error::Doing, events::unix_ms, report::Tally};

/// One for each load machine that a run can have. Further connections wait to be accepted.
const MAX_CONNECTIONS: usize = u8::MAX as usize;
const BUFFER_BYTES: usize = 1 << 20;

/// A history whose promises have fallen due, and where to send what is found.
type Request = (TempPath, oneshot::Sender<Result<Tally, Error>>);

/// Follows the stand-in ledger until it has judged `histories` histories, which it keeps in `dir`
/// meanwhile. It takes them from anybody, so `listener` must be on the run's own network.
pub async fn serve(
    committee: Arc<Committee>,
    listener: TcpListener,
    dir: &Path,
    histories: usize,
    progress: &(dyn Fn(String) + Sync),
) -> Result<(), Error> {
    let url = committee.file().ledger.url.clone();
    let (requests, incoming) = mpsc::channel(MAX_CONNECTIONS);
    let answering = async {
        let (mut connections, mut judged) = (JoinSet::new(), 0);
        while judged < histories {
            tokio::select! {
                accepted = listener.accept(), if connections.len() < MAX_CONNECTIONS => {
                    let (socket, _) = accepted.doing("accept a connection")?;
                    let file = NamedTempFile::new_in(dir).doing_to("create a file in", dir)?;
                    connections.spawn(answer(socket, file, url.clone(), requests.clone()));
                }
                Some(Ok(answered)) = connections.join_next() => match answered {
                    Ok(()) => judged += 1,
                    Err(why) => progress(format!("A history was not judged: {why}")),
                },
            }
        }
        Ok(())
    };
    tokio::select! {
        done = answering => done,
        failed = follow(&url, Log::new(committee), incoming, progress) => failed,
    }
}

/// Has the checker at `address` judge a history.
pub async fn submit(address: &str, history: &Path) -> Result<Tally, Error> {
    let file = File::open(history).await.doing_to("open", history)?;
    let exchange = async {
        let (mut socket, mut answer) = (TcpStream::connect(address).await?, Vec::new());
        copy_buf(&mut BufReader::with_capacity(BUFFER_BYTES, file), &mut socket).await?;
        socket.shutdown().await?;
        socket.read_to_end(&mut answer).await.map(|_| answer)
    };
    let answer = exchange.await.doing(&format!("use the checker at {address}"))?;
    Tally::from_bytes(&answer).ok_or_else(|| {
        let why = if answer.is_empty() { b"it has stopped" } else { &answer[..] };
        Error::Cluster(format!("the checker gave no tally: {}", String::from_utf8_lossy(why)))
    })
}

async fn answer(
    mut socket: TcpStream,
    file: NamedTempFile,
    ledger_url: String,
    requests: mpsc::Sender<Request>,
) -> Result<(), Error> {
    let (file, path) = file.into_parts();
    let judging = async {
        let mut from = BufReader::with_capacity(BUFFER_BYTES, &mut socket);
        let mut to = BufWriter::with_capacity(BUFFER_BYTES, File::from_std(file));
        copy_buf(&mut from, &mut to).await.doing("receive a history")?;
        let histories = [path.to_path_buf()];
        let required = blocking(move || Required::by(&histories)).await?;
        super::wait_for_settlement(|| status_of(&ledger_url), required).await?;
        let (to, tally) = oneshot::channel();
        _ = requests.send((path, to)).await;
        tally.await.map_err(|_| Error::Cluster("the checker has stopped".into()))?
    };
    let tally = judging.await;
    let bytes = tally.as_ref().map_or_else(|why| why.to_string().into(), Tally::to_bytes);
    socket.write_all(&bytes).await.doing("send a tally")?;
    tally.map(drop)
}

/// Keeps `log` level with the ledger, and judges histories by it. It returns only if it fails.
async fn follow(
    url: &str,
    mut log: Log,
    mut requests: mpsc::Receiver<Request>,
    progress: &(dyn Fn(String) + Sync),
) -> Result<(), Error> {
    loop {
        // These are taken first, so that the status is no older than the one that they waited for.
        let due = Vec::from_iter(std::iter::from_fn(|| requests.try_recv().ok()));
        let last = match super::status(|| status_of(url)).await {
            // A fault may keep the ledger down for most of the load.
            Err(_) if due.is_empty() => None,
            status => final_round(status?.0.final_round)?,
        };
        let last = last.map(|round| round.header);
        if let Some(last) = last.as_ref().filter(|last| last.round >= log.next_round()) {
            log = read_through(url, log, last, None).await?;
            let lag_ms = unix_ms(SystemTime::now()).saturating_sub(last.closed_ms);
            let (round, entries) = (last.round, log.entries());
            progress(format!("Checked {entries} entries, {lag_ms} ms after round {round} closed."));
        } else if due.is_empty() {
            sleep(POLL).await;
        }
        if !due.is_empty() {
            log.expect_last_round(last.as_ref());
        }
        let judge = move || {
            due.into_par_iter()
                .for_each(|(path, to)| _ = to.send(judge_all(&log, &[path.to_path_buf()])));
            Ok(log)
        };
        log = blocking(judge).await?;
    }
}
