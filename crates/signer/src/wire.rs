//! The bodies of the two calls.

use larkspur_proof::{Possession, Scheme};
use serde::{Deserialize, Serialize};

pub const KEYS_PATH: &str = "/v1/keys";
pub const SIGN_PATH: &str = "/v1/sign";
/// No request or answer is longer.
pub const MAX_BODY_BYTES: usize = 1 << 20;

#[derive(Serialize, Deserialize)]
pub struct Keys {
    pub keys: Vec<Key>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Key {
    pub id: String,
    pub scheme: Scheme,
    pub public_key: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub possession: Option<Possession>,
}

#[derive(Serialize, Deserialize)]
pub struct Request {
    pub id: String,
    #[serde(with = "hex")]
    pub message: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
pub struct Signed {
    #[serde(with = "hex")]
    pub signature: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
pub struct Failed {
    pub error: String,
}
