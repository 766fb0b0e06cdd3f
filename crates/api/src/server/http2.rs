//! Serves HTTP/2 so that the library, `h2`, keeps almost nothing that a client chose.
//!
//! Whatever bytes arrive, this is all that it has at the end of a turn:
//!
//! | what | why it is bounded |
//! |---|---|
//! | Unfinished frames and header blocks | It has none. It is given only whole ones (`frames`). |
//! | A table of the client's headers | It is empty (`hpack`). |
//! | Unread input | It has none. All that it was given in a turn is copied out in that turn ([`Inbox`]). |
//! | Buffers for reading and writing | Nothing else refers to them, so there is one of each. They grow only for a long item, which is charged. |
//! | A table of streams | The library reports its length, and the greatest so far is charged. |
//! | Unsent output | At most [`UNSENT_CHUNKS`] parts of each response, a head and trailers, all charged until they are dropped. |

use std::{
    collections::HashMap,
    future::poll_fn,
    pin::pin,
    sync::{Arc, Weak},
    task::{Context, Poll, ready},
    time::SystemTime,
};

use axum::{
    body::Body,
    http::{
        HeaderValue, Request, Response, Uri,
        header::{CONTENT_LENGTH, DATE},
    },
};
use bytes::Bytes;
use h2::{
    Reason, RecvStream, SendStream,
    server::{Builder, SendResponse},
};
use http_body_util::BodyExt;
use hyper::body::Body as _;
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    sync::Semaphore,
};
use tokio_util::sync::CancellationToken;

use super::{
    FRAME_BYTES, Options,
    calls::Calls,
    connection::Held,
    frames::Delivered,
    request_body::{Inbox, RequestBody},
    socket::Socket,
    tally::Tally,
};

const MAX_HEADER_BYTES: u32 = 16 << 10;
/// Calls that break HTTP/2's rules are garbage. An honest client's late frame can look like one.
const MAX_BROKEN_CALLS: usize = 32;
/// The charge for a stream's place in the library's table, which grows by doubling.
const STREAM_BYTES: usize = 1 << 10;
/// The further charge for an open stream: a short head and trailers, and the places of its unsent frames.
const OPEN_STREAM_BYTES: usize = 4 << 10;
/// The library's tables begin with room for this many.
const FREE_STREAMS: usize = 4;
/// One part of a response can be made while another is written.
const UNSENT_CHUNKS: u32 = 2;
/// A longer part is written before the next is made.
const SHORT_CHUNK_BYTES: usize = 64 << 10;

/// What [`serve`] needs of its session.
pub(super) struct Http2<'a> {
    pub(super) options: &'a Options,
    pub(super) tally: &'a Arc<Tally>,
    pub(super) calls: &'a Calls,
    pub(super) draining: &'a CancellationToken,
    pub(super) delivered: Delivered,
}

impl Http2<'_> {
    pub(super) async fn serve<F: Future<Output = Response<Body>> + Send + 'static>(
        self,
        socket: Socket<impl AsyncRead + AsyncWrite + Unpin>,
        respond: impl Fn(Request<RequestBody>) -> F,
    ) -> Result<(), h2::Error> {
        let mut connection = Box::pin(self.builder().handshake::<_, Bytes>(socket)).await?;
        let mut inboxes = HashMap::<u32, Weak<Mutex<Inbox>>>::new();
        let mut streams_charge = self.tally.add(0);
        let (mut draining, mut is_draining) = (pin!(self.draining.cancelled()), false);
        poll_fn(|context| {
            if !is_draining && draining.as_mut().poll(context).is_ready() {
                is_draining = true;
                connection.graceful_shutdown();
            }
            while let Poll::Ready(accepted) = connection.poll_accept(context)? {
                let Some((request, reply)) = accepted else { return Poll::Ready(Ok(())) };
                let response = respond(self.take_over(request, &mut inboxes));
                self.calls.start(answer(response, reply, self.tally.clone()));
            }
            for stream in self.delivered.lock().drain(..) {
                if let Some(inbox) = inboxes.get(&stream).and_then(Weak::upgrade) {
                    inbox.lock().collect();
                }
            }
            let streams = connection.num_wired_streams().saturating_sub(FREE_STREAMS);
            let open_streams = streams.min(self.options.max_streams as usize);
            streams_charge.grow_to(streams * STREAM_BYTES + open_streams * OPEN_STREAM_BYTES);
            Poll::Pending
        })
        .await
    }

    fn builder(&self) -> Builder {
        let mut builder = Builder::new();
        builder
            .max_concurrent_streams(self.options.max_streams)
            .max_local_error_reset_streams(Some(MAX_BROKEN_CALLS))
            .max_header_list_size(MAX_HEADER_BYTES)
            .max_frame_size(FRAME_BYTES)
            .initial_window_size(self.options.stream_window_bytes())
            .initial_connection_window_size(self.options.window_bytes);
        builder
    }

    /// Returns a request that refers to none of the library's buffers.
    fn take_over(
        &self,
        request: Request<RecvStream>,
        inboxes: &mut HashMap<u32, Weak<Mutex<Inbox>>>,
    ) -> Request<RequestBody> {
        let (mut head, stream) = request.into_parts();
        let path = head.uri.path_and_query().and_then(|it| Uri::try_from(it.as_str()).ok());
        head.uri = path.unwrap_or_default();
        // Dead entries are swept out whenever the map would otherwise grow.
        if inboxes.len() == inboxes.capacity() {
            inboxes.retain(|_, inbox| inbox.strong_count() > 0);
        }
        let number = stream.stream_id().as_u32();
        let inbox = Arc::new(Mutex::new(Inbox::new(stream, self.tally)));
        inboxes.insert(number, Arc::downgrade(&inbox));
        Request::from_parts(head, RequestBody::Http2(inbox))
    }
}

/// Runs one call. If this returns early, the library resets the stream.
async fn answer(
    response: impl Future<Output = Response<Body>>,
    mut reply: SendResponse<Bytes>,
    tally: Arc<Tally>,
) -> Option<()> {
    let (mut head, body) = unless_reset(response, |it| reply.poll_reset(it)).await?.into_parts();
    let date = HeaderValue::try_from(httpdate::fmt_http_date(SystemTime::now())).ok()?;
    head.headers.insert(DATE, date);
    let is_empty = body.is_end_stream();
    if let Some(length) = body.size_hint().exact().filter(|_| !is_empty) {
        head.headers.entry(CONTENT_LENGTH).or_insert_with(|| length.into());
    }
    let stream = reply.send_response(Response::from_parts(head, ()), is_empty).ok()?;
    if is_empty { Some(()) } else { send_body(body, stream, &tally).await }
}

async fn send_body(
    mut body: Body,
    mut stream: SendStream<Bytes>,
    tally: &Arc<Tally>,
) -> Option<()> {
    let unsent = Arc::new(Semaphore::new(UNSENT_CHUNKS as usize));
    let mut places_needed = 1;
    loop {
        let next = async {
            let place = unsent.clone().acquire_many_owned(places_needed).await.ok()?.split(1)?;
            Some((place, body.frame().await))
        };
        let (place, frame) = unless_reset(next, |it| stream.poll_reset(it)).await??;
        let frame = match frame {
            None => return stream.send_data(Bytes::new(), true).ok(),
            Some(Ok(frame)) => frame,
            Some(Err(_)) => {
                stream.send_reset(Reason::INTERNAL_ERROR);
                return None;
            }
        };
        match frame.into_data() {
            Ok(chunk) => {
                places_needed = if chunk.len() > SHORT_CHUNK_BYTES { UNSENT_CHUNKS } else { 1 };
                stream.send_data(Held::bytes(chunk, place), body.is_end_stream()).ok()?;
                if body.is_end_stream() {
                    return Some(());
                }
            }
            Err(frame) => {
                let mut trailers = frame.into_trailers().ok()?;
                tally.add_head(&mut trailers);
                return stream.send_trailers(trailers).ok();
            }
        }
    }
}

/// `None` if the client resets the stream first.
async fn unless_reset<T, R>(
    work: impl Future<Output = T>,
    mut poll_reset: impl FnMut(&mut Context<'_>) -> Poll<R>,
) -> Option<T> {
    let mut work = pin!(work);
    poll_fn(|context| {
        if let Poll::Ready(result) = work.as_mut().poll(context) {
            return Poll::Ready(Some(result));
        }
        ready!(poll_reset(context));
        Poll::Ready(None)
    })
    .await
}
