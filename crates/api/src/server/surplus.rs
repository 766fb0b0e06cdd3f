//! Refusing a connection that there is no room even to keep waiting.

use std::{
    io::{self, Read, Write},
    net,
    sync::LazyLock,
};

use tokio::net::TcpStream;
use tokio_util::sync::CancellationToken;

use crate::{Code, Refusal, refusal::ErrorBody};

/// SETTINGS, with which a server must begin, and GOAWAY. Its last stream is 0 and its code is
/// REFUSED_STREAM, which tell any client that no request was processed. Its debug data is our code.
const HTTP2_ANSWER: &[u8] = b"\0\0\0\x04\0\0\0\0\0\
    \0\0\x12\x07\0\0\0\0\0\0\0\0\0\0\0\0\x07overloaded";

static HTTP1_ANSWER: LazyLock<String> = LazyLock::new(|| {
    let body = serde_json::json!(ErrorBody::from(refusal())).to_string();
    format!(
        "HTTP/1.1 429 Too Many Requests\r\ncontent-type: application/json\r\nretry-after: 1\r\n\
         access-control-allow-origin: *\r\nconnection: close\r\ncontent-length: {}\r\n\r\n{body}",
        body.len()
    )
});

/// Refuses all that the client has sent, or may be sending.
pub(super) fn answer(is_http2: bool) -> &'static [u8] {
    if is_http2 { HTTP2_ANSWER } else { HTTP1_ANSWER.as_bytes() }
}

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

/// Answers without waiting, on a socket with no TLS that has not been used.
pub(super) fn turn_away(mut socket: &net::TcpStream) {
    // Closing a socket that has unread input resets it, which may lose the answer.
    let mut input = [0; 4 << 10];
    _ = socket.read(&mut input);
    _ = socket.write(answer(input.starts_with(b"PRI ")));
}
