//! Many readers that ask one server, from several loopback addresses, as each address gets only a share of it.

#![expect(clippy::disallowed_types, reason = "a test chooses how many tasks it starts")]

use std::{
    net::Ipv4Addr,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use larkspur_client::proof::{Position, TxId};
use larkspur_harness::cluster::Usage;
use serde::Serialize;
use serde_json::Value;
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::{TcpSocket, TcpStream},
    task::JoinSet,
    time::sleep,
};

use crate::latency;

const ADDRESSES: usize = 16;
/// Enough to keep a server busy.
const BUSY_CONNECTIONS: usize = 64;

/// A path to ask for, and what the answer must contain.
pub type Questions = Arc<dyn Fn() -> (String, String) + Send + Sync>;

/// The question about one transaction.
type Ask = fn(TxId, Position) -> (String, String);

pub const BY_ID_AND_POSITION: [(&str, Ask); 2] = [
    ("by_id", |id, at| (format!("/v1/transactions/{id}"), format!("\"{at}\""))),
    ("by_position", |id, at| (format!("/v1/positions/{at}"), id.to_string())),
];

pub fn at_random(confirmed: Arc<Vec<(TxId, Position)>>, ask: Ask) -> Questions {
    Arc::new(move || {
        let (id, position) = confirmed[rand::random_range(..confirmed.len())];
        ask(id, position)
    })
}

/// A plain HTTP/1.1 connection, which costs the benchmark little.
pub struct Reader(pub BufReader<TcpStream>);

impl Reader {
    /// Connects to a server on loopback, from the address with this number.
    pub async fn connect(url: &str, number: usize) -> Result<Self> {
        let address = url.trim_start_matches("http://").trim_end_matches('/').parse()?;
        let socket = TcpSocket::new_v4()?;
        let own = Ipv4Addr::new(127, 1, (number / 250).try_into()?, 1 + (number % 250) as u8);
        socket.bind((own, 0).into())?;
        Ok(Self(BufReader::new(socket.connect(address).await?)))
    }

    /// Sends a request, and reads the answer's head. Returns its status, and the length of its body if it has one.
    pub async fn request(&mut self, path: &str) -> Result<(u16, Option<usize>)> {
        self.0.write_all(format!("GET {path} HTTP/1.1\r\nhost: x\r\n\r\n").as_bytes()).await?;
        let mut head = String::new();
        while !head.ends_with("\r\n\r\n") {
            if self.0.read_line(&mut head).await? == 0 {
                bail!("the server hung up");
            }
        }
        let length = head.lines().find_map(|it| it.strip_prefix("content-length: ")?.parse().ok());
        Ok((head.get(9..12).context("no status")?.parse()?, length))
    }

    /// Says whether it was answered. Any refusal but `overloaded` is an error, as is a wrong answer.
    async fn ask(&mut self, (path, expected): (String, String)) -> Result<bool> {
        let (status, length) = self.request(&path).await?;
        let mut body = vec![0; length.context("no length")?];
        self.0.read_exact(&mut body).await?;
        match String::from_utf8(body)? {
            body if status == 200 && body.contains(&expected) => Ok(true),
            body if body.contains("\"overloaded\"") => Ok(false),
            body => bail!("{path} was answered with {body}"),
        }
    }
}

/// How a server did.
#[derive(Serialize)]
pub struct Trial {
    pub answered_a_second: u64,
    refused_a_second: u64,
    /// All that the server used meanwhile, for each answer.
    cpu_us: u64,
    answer_latency: Value,
    refusal_latency: Value,
}

/// Asks as fast as the server answers.
pub async fn saturate(
    url: &str,
    questions: &Questions,
    seconds: u64,
    usage: impl FnMut() -> Result<Usage>,
) -> Result<Trial> {
    offer(url, questions, (BUSY_CONNECTIONS, u64::MAX), seconds, usage).await
}

/// Asks `rate` times a second, except that a connection waits for each answer before it asks again.
pub async fn offer(
    url: &str,
    questions: &Questions,
    (connections, rate): (usize, u64),
    seconds: u64,
    mut usage: impl FnMut() -> Result<Usage>,
) -> Result<Trial> {
    let mut readers = Vec::new();
    for number in 0..connections {
        let mut reader = Reader::connect(url, number % ADDRESSES).await?;
        reader.ask(questions()).await?;
        readers.push(reader);
    }
    let (before, began, mut tasks) = (usage()?, Instant::now(), JoinSet::new());
    let end = began + Duration::from_secs(seconds);
    for (mut reader, number) in readers.into_iter().zip(0..) {
        let questions = questions.clone();
        tasks.spawn(async move {
            let mut outcomes = Vec::new();
            for turn in (number..).step_by(connections) {
                let wait = Duration::from_secs_f64(f64::from(turn) / rate as f64)
                    .saturating_sub(began.elapsed());
                if !wait.is_zero() {
                    sleep(wait).await;
                }
                let asked = Instant::now();
                if asked >= end {
                    break;
                }
                outcomes.push((reader.ask(questions()).await?, asked.elapsed()));
            }
            anyhow::Ok(outcomes)
        });
    }
    let outcomes = tasks.join_all().await.into_iter().collect::<Result<Vec<_>>>()?.concat();
    let (cpu, elapsed_s) = (usage()?.cpu - before.cpu, began.elapsed().as_secs_f64());
    let latencies =
        |is_answered| outcomes.iter().filter(move |it| it.0 == is_answered).map(|it| it.1);
    let [answered, refused] = [true, false].map(|it| latencies(it).count() as f64);
    Ok(Trial {
        answered_a_second: (answered / elapsed_s) as u64,
        refused_a_second: (refused / elapsed_s) as u64,
        cpu_us: (cpu.as_secs_f64() * 1e6 / answered) as u64,
        answer_latency: latency::summary(latencies(true)),
        refusal_latency: latency::summary(latencies(false)),
    })
}
