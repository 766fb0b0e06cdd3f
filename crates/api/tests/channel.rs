//! What a server can do to a client through the transport.

use std::{convert::Infallible, future};

use axum::{
    Router,
    body::Body,
    http::{HeaderMap, HeaderValue},
};
use http_body_util::BodyExt;
use larkspur_api::{Code, Refusal, ledger_client, member_client, server, v1};
use tokio::net::TcpListener;

#[tokio::test]
async fn a_status_whose_details_are_not_base64_is_still_just_a_refusal() {
    let mut status = HeaderMap::new();
    for (name, value) in
        [("grpc-status", "8"), ("larkspur-code", "overloaded"), ("grpc-status-details-bin", "!")]
    {
        status.insert(name, HeaderValue::from_static(value));
    }
    for (headers, trailers) in [(status.clone(), HeaderMap::new()), (HeaderMap::new(), status)] {
        let router = Router::new().fallback(async move |request: Body| {
            request.collect().await.unwrap();
            let trailers = future::ready(Some(Ok::<_, Infallible>(trailers)));
            (headers, Body::new(String::new().with_trailers(trailers)))
        });
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(server::serve(listener, router, Default::default(), future::pending()));
        let answer = member_client(&url).unwrap().status(v1::StatusRequest {}).await;
        assert_eq!(Refusal::from(answer.unwrap_err()).code, Code::Overloaded);
    }
}

/// The server neither reads a request nor resets its stream, so its bytes stay in the client's connection.
async fn requests_held_unread(posts: usize, post_bytes: usize) -> usize {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut ledger = ledger_client(&format!("http://{}", listener.local_addr().unwrap())).unwrap();
    let mut unread = Vec::new();
    let serving = async {
        let socket = listener.accept().await.unwrap().0;
        socket.set_nodelay(true).unwrap();
        let mut connection = h2::server::Builder::new()
            .initial_window_size(0)
            .handshake::<_, &[u8]>(socket)
            .await
            .unwrap();
        while let Some((request, mut respond)) = connection.accept().await.transpose().unwrap() {
            let answer = tonic::Status::from(Code::Gap).into_http::<()>();
            respond.send_response(answer, true).unwrap();
            unread.push(request);
        }
    };
    let posting = async {
        for _ in 0..posts {
            let batches = vec![vec![0; post_bytes].into()];
            ledger.post(v1::PostRequest { batches, ..Default::default() }).await.unwrap_err();
        }
    };
    tokio::select! {
        () = serving => panic!("the connection has ended"),
        () = posting => {}
    }
    unread.len()
}

#[tokio::test]
async fn a_server_that_answers_without_reading_cannot_pile_up_requests() {
    for (posts, post_bytes, most) in [(20, 8 << 20, 6), (3_000, 1, 2_100)] {
        let held = requests_held_unread(posts, post_bytes).await;
        assert!((1..=most).contains(&held), "it holds {held} requests");
    }
}
