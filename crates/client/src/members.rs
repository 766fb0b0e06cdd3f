//! Look-ups and status requests to members.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use larkspur_api::{Code, Refusal, v1};
use larkspur_proof::{CertifiedHeader, FinalRound, Height, MemberId, MemberSet, Preconfirmation};
use tokio::time::{Instant, timeout};

use crate::{
    Client, Error, Key,
    error::answer,
    inclusion::from_log,
    network::now_ms,
    roster::{Roster, Server},
};

const MEMBER_TIMEOUT: Duration = Duration::from_secs(3);

/// A member's status. Only `certified` and `final_round` are verified: the rest is unsigned.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MemberStatus {
    /// How long the request took, connecting included.
    pub answered_in: Duration,
    /// Why it takes no transactions, if it takes none.
    pub refusing: Option<Refusal>,
    /// False while it catches up, recovers from a lost disk, or is stalled and lacks blocks.
    pub voting: bool,
    /// Whether it casts no vote until the next view, as after a start.
    pub abstaining: bool,
    /// How many batches it must still have whole before it is ready.
    pub owed_batches: u64,
    /// The view that it is in.
    pub view: u64,
    /// Who leads that view.
    pub leader: MemberId,
    /// Its newest header, verified.
    pub certified: Option<Arc<CertifiedHeader>>,
    /// The newest round that it knows, verified.
    pub final_round: Option<FinalRound>,
    /// The lowest height that it still serves.
    pub oldest_height: Height,
    /// Transactions that it has accepted and not yet answered.
    pub in_flight: u64,
    /// The members that it has a link to.
    pub connected: MemberSet,
    /// The newest epoch that it knows of. This and the rest are empty for the first release.
    pub epoch: u64,
    /// Its release.
    pub release: String,
    /// The version of the members' protocol that this release speaks.
    pub protocol: u32,
    /// The digest of the plan for a change of committee that it has accepted or been given.
    pub plan: Option<larkspur_proof::Digest>,
    /// Whether it has that plan with all the signatures that are needed.
    pub is_plan_submitted: bool,
    /// Its round trip to each member that it has a link to.
    pub round_trips: BTreeMap<MemberId, Duration>,
    /// The members that are much farther from it than a quorum, or much shorter of CPU than most.
    pub slow_peers: MemberSet,
    /// The members that were asked to hand over in their latest terms, as they led slowly.
    pub slow_leaders: MemberSet,
    /// Whether its remote signer makes no shares, so that it counts as faulty.
    pub is_signer_down: bool,
}

impl Client {
    /// Asks one member of the newest committee for its status.
    pub async fn member_status(&self, member: MemberId) -> Result<MemberStatus, Error> {
        self.verified_status(self.network.roster().members.get(member.index())).await
    }

    /// Asks one of the servers that feeds read from for its status. `source` is an index into
    /// [`follower_urls`](crate::Options::follower_urls), or a member's number if that is empty.
    pub async fn source_status(&self, source: usize) -> Result<MemberStatus, Error> {
        self.verified_status(self.network.roster().feed_sources().get(source)).await
    }

    async fn verified_status(&self, server: Option<&Server>) -> Result<MemberStatus, Error> {
        let asked_at = Instant::now();
        let server = server.ok_or(Refusal::new(Code::Unreachable, "there is no such server"))?;
        let status = self.unverified_status(server).await?;
        let (answered_in, committee) = (asked_at.elapsed(), &*self.network.certificates.newest());
        let certified = self.note_newest(status.certified_header).await?;
        let members = |numbers: &[u32]| {
            committee.ids().filter(|member| numbers.contains(&member.0.into())).collect()
        };
        let trips_ms = committee.ids().zip(status.round_trips_ms).filter(|&(_, ms)| ms > 0);
        Ok(MemberStatus {
            answered_in,
            voting: status.voting,
            abstaining: status.abstaining,
            owed_batches: status.owed_batches,
            epoch: status.epoch,
            release: status.release,
            protocol: status.protocol,
            plan: status.plan[..].try_into().ok().map(larkspur_proof::Digest),
            is_plan_submitted: status.plan_submitted,
            view: status.view,
            leader: MemberId(status.leader.try_into().unwrap_or(u8::MAX)),
            certified,
            oldest_height: Height(status.oldest_height),
            in_flight: status.in_flight,
            connected: members(&status.connected),
            round_trips: trips_ms.map(|(member, ms)| (member, Duration::from_millis(ms))).collect(),
            slow_peers: members(&status.slow_peers),
            slow_leaders: members(&status.slow_leaders),
            is_signer_down: status.signer_down,
            final_round: self.round_in_status(status.final_round).await?,
            refusing: status.refusing.map(Refusal::from),
        })
    }

    /// Finds a transaction's pre-confirmation, with a final certificate and the transaction in it.
    ///
    /// `None` means that more than f members, and so an honest one, know of none, and that no
    /// other produced one. It proves nothing: the transaction may yet be certified.
    pub async fn lookup(&self, key: Key) -> Result<Option<Preconfirmation>, Error> {
        self.network.give_the_ledger_a_head_start().await;
        loop {
            let roster = self.network.roster();
            let found = self.lookup_among(&roster, key).await;
            if found.is_err() {
                self.network.suspect_a_change();
                self.network.first_asking().await;
            }
            self.network.check_running()?;
            // What retired members do not know, their successors may.
            if matches!(found, Ok(Some(_))) || Arc::ptr_eq(&roster, &self.network.roster()) {
                return found;
            }
        }
    }

    async fn lookup_among(
        &self,
        roster: &Roster,
        key: Key,
    ) -> Result<Option<Preconfirmation>, Error> {
        let committee = &roster.committee;
        // One member is usually enough.
        let anyone = &roster.members[rand::random_range(0..committee.size())];
        let hedge_after = self.network.options.hedge_after;
        if let Ok(Ok(found)) = timeout(hedge_after, self.lookup_at(anyone, key)).await {
            return Ok(Some(found));
        }
        let ask = |member| self.lookup_at(member, key);
        let mut answers: FuturesUnordered<_> = roster.members.iter().map(ask).collect();
        let mut counts = BTreeMap::<Code, usize>::new();
        while counts.get(&Code::NotFound) < Some(&committee.quorum())
            && let Some(answer) = answers.next().await
        {
            match answer {
                Ok(found) => return Ok(Some(found)),
                Err(error) => error.code().into_iter().for_each(|code| {
                    *counts.entry(code).or_default() += 1;
                }),
            }
        }
        counts.retain(|&code, count| code != Code::Unreachable && *count > committee.max_faulty());
        match counts.into_iter().max_by_key(|&(_, count)| count) {
            Some((Code::NotFound, _)) => Ok(None),
            Some((code, _)) => Err(Refusal::from(code).into()),
            None => Err(Refusal::new(Code::Unreachable, "too few members answered").into()),
        }
    }

    async fn lookup_at(&self, member: &Server, key: Key) -> Result<Preconfirmation, Error> {
        let request = v1::LookupRequest::from(key);
        let response = answer(MEMBER_TIMEOUT, member.client()?.lookup(request)).await?;
        let claimed = from_log(response.preconfirmation)?;
        if !key.matches(&claimed.id, claimed.position()) || claimed.transaction.is_none() {
            return Err(Error::UNRELATED_PROOF);
        }
        claimed.certified.check_clock(now_ms())?;
        self.network.catch_up(claimed.header().epoch, member.channel()?).await?;
        self.verify_known(claimed).await
    }

    /// `claimed`, verified, though perhaps with another certificate for the same header. It fetches
    /// any closing proofs that this needs, and does not ask whether the ledger agrees.
    pub async fn verify(&self, claimed: Preconfirmation) -> Result<Preconfirmation, Error> {
        self.network.watch_ledger();
        self.network.catch_up_from_anyone(claimed.header().epoch).await?;
        self.verify_known(claimed).await
    }

    /// The same, by the closing proofs that are already held.
    async fn verify_known(&self, claimed: Preconfirmation) -> Result<Preconfirmation, Error> {
        self.network.check_running()?;
        claimed.verify_entry(&self.network.certificates.nearest(claimed.header()))?;
        let certified = self.network.certificates.adopt(claimed.certified.clone()).await?;
        Ok(Preconfirmation { certified, ..claimed })
    }

    pub(crate) async fn unverified_status(
        &self,
        server: &Server,
    ) -> Result<v1::MemberStatus, Error> {
        let status = answer(MEMBER_TIMEOUT, server.client()?.status(v1::StatusRequest {})).await?;
        if !self.network.recognises(&status.fingerprint, server).await {
            let message = "the server runs with another committee file";
            return Err(Refusal::new(Code::WrongNetwork, message).into());
        }
        Ok(status)
    }
}
