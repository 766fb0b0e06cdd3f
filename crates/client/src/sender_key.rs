//! A sender's key, in memory or in a service that signs for it.

use std::sync::Arc;

use futures::{FutureExt, TryFutureExt, future::BoxFuture};
use larkspur_proof::{
    PublicKey, SecretKey, Signature, Transaction, TransactionDraft, codec::Codec,
};

type BoxError = Box<dyn std::error::Error + Send + Sync>;
type Sign = dyn Fn(Vec<u8>) -> BoxFuture<'static, Result<Signature, BoxError>> + Send + Sync;

/// What signs a sender's transactions: a [`SecretKey`], or [a key that is held elsewhere](Self::remote).
#[derive(Clone)]
pub struct SenderKey {
    public: PublicKey,
    holder: Holder,
}

#[derive(Clone)]
enum Holder {
    Memory(Arc<SecretKey>),
    Remote(Arc<Sign>),
}

/// Why a remote key gave no signature. Nothing was sent.
#[derive(Debug, thiserror::Error)]
pub enum SignError {
    /// The service failed.
    #[error("the sender's key did not sign: {0}")]
    Failed(BoxError),
    /// The service has another key, or hashes the message first.
    #[error("the signature is not plain Ed25519 by the sender's key")]
    BadSignature,
}

impl From<SecretKey> for SenderKey {
    fn from(key: SecretKey) -> Self {
        Self { public: key.public(), holder: Holder::Memory(key.into()) }
    }
}

impl SenderKey {
    /// A key in a KMS or an HSM. `sign` gets a message of 47 bytes, and must sign those very bytes with
    /// Ed25519. Its signatures are verified. They need not be deterministic, as no id covers them.
    pub fn remote<F, E>(
        public: PublicKey,
        sign: impl Fn(Vec<u8>) -> F + Send + Sync + 'static,
    ) -> Self
    where
        F: Future<Output = Result<Signature, E>> + Send + 'static,
        E: Into<BoxError> + 'static,
    {
        let sign = move |message| sign(message).map_err(Into::into).boxed();
        Self { public, holder: Holder::Remote(Arc::new(sign)) }
    }

    /// The sender.
    pub fn public(&self) -> PublicKey {
        self.public
    }

    /// Signs a [draft](crate::Client::draft).
    pub async fn sign(&self, draft: TransactionDraft<'_>) -> Result<Transaction, SignError> {
        self.complete(unsigned(draft, self.public)).await
    }

    /// Signs what [`unsigned`] has made.
    pub(crate) async fn complete(&self, unsigned: Transaction) -> Result<Transaction, SignError> {
        let hash = unsigned.id().hash().0;
        let signature = match &self.holder {
            Holder::Memory(key) => key.sign(Transaction::DOMAIN, &hash),
            Holder::Remote(sign) => {
                let given =
                    sign(Transaction::DOMAIN.tag(&hash)).await.map_err(SignError::Failed)?;
                let is_good = self.public.verify(Transaction::DOMAIN, &hash, &given);
                is_good.then_some(given).ok_or(SignError::BadSignature)?
            }
        };
        let body = &unsigned.bytes()[..unsigned.bytes().len() - signature.0.len()];
        Ok(Transaction::from_bytes([body, &signature.0].concat()).expect("its body is unchanged"))
    }
}

/// A transaction with its final id, and zeros for a signature.
pub(crate) fn unsigned(draft: TransactionDraft<'_>, sender: PublicKey) -> Transaction {
    draft.sign_with(sender, |_| Signature([0; 64]))
}
