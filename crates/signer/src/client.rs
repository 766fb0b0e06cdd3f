//! The two calls. Nothing that they return has been verified.

use std::{path::PathBuf, time::Duration};

use parking_lot::Mutex;
use serde::de::DeserializeOwned;

use crate::{Error, causes, tls, wire};

/// A share that takes longer is of little use, and a cloud's KMS takes tens of milliseconds.
const CALL_TIME: Duration = Duration::from_secs(2);
/// Of the text that a signer gives as its reason.
const MAX_REASON_CHARS: usize = 200;

pub struct Client {
    pub url: String,
    tls: PathBuf,
    /// Made again after a failure, which drops stalled connections and reads renewed certificates.
    http: Mutex<Option<larkspur_http::Client>>,
}

impl Client {
    pub fn new(url: &str, tls: PathBuf) -> Self {
        Self { url: url.trim_end_matches('/').into(), tls, http: Mutex::default() }
    }

    pub async fn keys(&self) -> Result<Vec<wire::Key>, Error> {
        self.call(wire::KEYS_PATH, None).await.map(|wire::Keys { keys }| keys)
    }

    pub async fn sign(&self, id: &str, message: &[u8]) -> Result<Vec<u8>, Error> {
        let request = wire::Request { id: id.into(), message: message.into() };
        let body = serde_json::to_vec(&request).expect("strings are JSON");
        self.call(wire::SIGN_PATH, Some(body)).await.map(|wire::Signed { signature }| signature)
    }

    async fn call<T: DeserializeOwned>(
        &self,
        path: &str,
        body: Option<Vec<u8>>,
    ) -> Result<T, Error> {
        let unavailable = |why| Error::Unavailable(self.url.clone(), why);
        let broken = |error: larkspur_http::Error| {
            *self.http.lock() = None;
            unavailable(causes(&error.without_url()))
        };
        let (http, url) = (self.http()?, format!("{}{path}", self.url));
        let request = match body {
            Some(body) => http.post(url).header("content-type", "application/json").body(body),
            None => http.get(url),
        };
        let (mut response, mut answer) = (request.send().await.map_err(broken)?, Vec::new());
        while let Some(chunk) = response.chunk().await.map_err(broken)? {
            answer.extend(chunk);
            if answer.len() > wire::MAX_BODY_BYTES {
                return Err(unavailable("its answer is too long".into()));
            }
        }
        let status = response.status();
        if status.is_success() {
            let malformed = |_| unavailable("its answer is malformed".into());
            return serde_json::from_slice(&answer).map_err(malformed);
        }
        let why =
            serde_json::from_slice(&answer).map_or(status.to_string(), |wire::Failed { error }| {
                error.chars().filter(|it| !it.is_control()).take(MAX_REASON_CHARS).collect()
            });
        let is_final = matches!(status.as_u16(), 400 | 403 | 404);
        Err(if is_final { Error::Refused(self.url.clone(), why) } else { unavailable(why) })
    }

    fn http(&self) -> Result<larkspur_http::Client, Error> {
        let mut http = self.http.lock();
        match &*http {
            Some(http) => Ok(http.clone()),
            None => Ok(http.insert(tls::client(&self.tls, CALL_TIME)?).clone()),
        }
    }
}
