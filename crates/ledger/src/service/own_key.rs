//! The ledger runs only with a key that the committee of its newest batch accepts (H7).

use std::{future::pending, time::Duration};

use larkspur_proof::{Committee, Error, LedgerSecret};
use tokio::time::sleep;

use super::{Ledger, ServiceError};

/// The writer wakes nobody when it has heard a quorum.
const LOOK_EVERY: Duration = Duration::from_millis(100);

pub(super) fn require_not_retired(
    key: &LedgerSecret,
    committee: &Committee,
) -> Result<(), ServiceError> {
    match key.is_retired_by(committee) {
        true => Err(ServiceError::KeyNotAccepted(committee.epoch(), Error::RetiredKey)),
        false => Ok(()),
    }
}

impl Ledger {
    /// A key that is too far ahead of the directories may be the present one, if they are an old copy. Only
    /// the members can tell.
    pub(super) fn check_key_at_start(&self) -> Result<(), ServiceError> {
        let committee = self.committee();
        let epoch = committee.epoch();
        match self.key.check_accepted_by(&committee) {
            Err(Error::UnknownLedgerKey) => {
                tracing::warn!(
                    epoch,
                    "the directories' committee cannot verify this key: the ledger stops unless members \
                     bring later epochs"
                );
                Ok(())
            }
            checked => checked.map_err(|why| ServiceError::KeyNotAccepted(epoch, why)),
        }
    }

    /// Resolves once a batch has retired the key, or a quorum has called and the key is still too far ahead.
    pub(super) async fn until_key_is_refused(&self) -> ServiceError {
        let retired = async {
            let mut committees = self.committees.clone();
            let known = committees.wait_for(|it| self.key.is_retired_by(it.newest())).await;
            Some(ServiceError::KeyNotAccepted(known.ok()?.newest().epoch(), Error::RetiredKey))
        };
        let unknown = async {
            loop {
                let (has_gone_on, committee) = (self.tip.borrow().has_gone_on, self.committee());
                if self.key.is_within_reach_of(&committee) {
                    return None;
                }
                if has_gone_on {
                    let epoch = committee.epoch();
                    return Some(ServiceError::KeyNotAccepted(epoch, Error::UnknownLedgerKey));
                }
                sleep(LOOK_EVERY).await;
            }
        };
        tokio::select! {
            Some(error) = retired => error,
            Some(error) = unknown => error,
            else => pending().await,
        }
    }
}
