//! Refusing a connection that there is no room even to keep waiting.

use std::{
    io::{self, Read, Write},
    net,
    sync::LazyLock,
};

use tokio::net::TcpStream;
use tokio_util::sync::CancellationToken;

use crate::{Code, Refusal, refusal::ErrorBody};

static ANSWER: LazyLock<String> = LazyLock::new(|| {
    let body = serde_json::json!(ErrorBody::from(refusal())).to_string();
    format!(
        "HTTP/1.1 429 Too Many Requests\r\ncontent-type: application/json\r\nretry-after: 1\r\n\
         access-control-allow-origin: *\r\nconnection: close\r\ncontent-length: {}\r\n\r\n{body}",
        body.len()
    )
});

pub(super) fn refusal() -> Refusal {
    let why = "The server has no connection free, and this address has its share of them.";
    Refusal::new(Code::Overloaded, why)
}

/// Gives the socket back once the client has sent something or has gone, or `closed` is cancelled.
pub(super) async fn first_input(
    socket: net::TcpStream,
    closed: &CancellationToken,
) -> io::Result<net::TcpStream> {
    if socket.peek(&mut [0]).is_ok() {
        return Ok(socket);
    }
    let watched = TcpStream::from_std(socket)?;
    closed.run_until_cancelled(watched.readable()).await.transpose()?;
    watched.into_std()
}

/// Answers in HTTP/1.1 without waiting, on a socket with no TLS that has not been used. HTTP/2 gets
/// nothing, as a refusal there needs a stream that the client has opened.
pub(super) fn turn_away(mut socket: &net::TcpStream) {
    // Closing a socket that has unread input resets it, which may lose the answer.
    let mut input = [0; 4 << 10];
    _ = socket.read(&mut input);
    if !input.starts_with(b"PRI ") {
        _ = socket.write(ANSWER.as_bytes());
    }
}
