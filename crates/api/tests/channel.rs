//! What a server can do to a client through the transport.

use std::{convert::Infallible, future};

use axum::{
    Router,
    body::Body,
    http::{HeaderMap, HeaderValue},
};
use http_body_util::BodyExt;
use larkspur_api::{Code, Refusal, member_client, server, v1};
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
