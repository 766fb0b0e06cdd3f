//! Sections 7, 9 and 10: the files that a client is handed.

use std::time::UNIX_EPOCH;

use anyhow::{Result, ensure};

use super::{
    Certified, Committee, FinalRound, Header, Id, Input, LedgerSignature, Position, Transaction,
    decode, keys::Dates, merkle, tagged,
};

pub struct Preconfirmation<'a> {
    /// Not yet verified: that is costly, so the checker does it in bulk.
    pub certified: Certified<'a>,
    pub id: Id,
    pub position: Position,
}

impl<'a> Preconfirmation<'a> {
    pub fn open(bytes: &'a [u8], committee: &Committee) -> Result<Self> {
        decode(bytes, |input| {
            input.expect(b"LKPC\x02")?;
            let (certified, id) = (Certified::read_either(input)?, input.array()?);
            let (header, entry) = (&certified.header, input.u32()?);
            let committee = committee.of_epoch(header.epoch);
            let (position, is_forced) =
                (header.place(&id, entry, input.path()?)?, entry < header.forced);
            let expiry_ms = Input(&id).u64()?;
            let latest_ms = header.log_time_ms.saturating_add(committee.parameters.max_lifetime_ms);
            ensure!(expiry_ms <= latest_ms, "sequenced before its lifetime");
            ensure!(is_forced || expiry_ms >= header.log_time_ms, "sequenced after its expiry");
            let now_ms = UNIX_EPOCH.elapsed()?.as_millis();
            ensure!(u128::from(certified.signed_time_ms()) <= now_ms + 300_000, "in the future");
            if input.flag()? {
                let transaction = Transaction::read(input)?;
                ensure!(transaction.id == id, "another transaction");
                ensure!(is_forced || !transaction.ledger_only, "ledger-only, and not forced");
                ensure!(!is_forced || !transaction.committee_only, "committee-only, and forced");
                transaction.verify(committee)?;
            }
            Ok(Self { certified, id, position })
        })
    }
}

/// The letters and version of a proof by the ledger. That is one higher if a signature is long.
struct Version(u8);

impl Version {
    /// How far it is above `short`.
    fn read(input: &mut Input, letters: &[u8], short: u8) -> Result<Self> {
        input.expect(letters)?;
        Ok(Self(input.array().map(|[version]| version.wrapping_sub(short))?))
    }

    fn fits(&self, signatures: &[&LedgerSignature]) -> Result<()> {
        ensure!(self.0 == u8::from(signatures.iter().any(|it| it.is_long())), "wrong version");
        Ok(())
    }
}

pub struct Receipt {
    pub id: Id,
    pub position: Position,
}

impl Receipt {
    pub fn open(bytes: &[u8], committee: &Committee) -> Result<Self> {
        decode(bytes, |input| {
            let version = Version::read(input, b"LKFR", 1)?;
            let before = input.0;
            let receipt = Self { id: input.array()?, position: input.position()? };
            let signed = [&committee.network, input.since(before)].concat();
            let signature = LedgerSignature::read(input)?;
            version.fits(&[&signature])?;
            let dates =
                Dates { round: receipt.position.round.saturating_sub(1), ..Dates::default() };
            let dates = dates.with_expiry_of(&receipt.id)?;
            signature.verify(committee, &tagged("larkspur/receipt/v1", &signed), dates)?;
            Ok(receipt)
        })
    }
}

pub struct ForcedProof {
    pub round: FinalRound,
    pub id: Id,
    pub position: Position,
}

impl ForcedProof {
    pub fn open(bytes: &[u8], committee: &Committee) -> Result<Self> {
        decode(bytes, |input| {
            let version = Version::read(input, b"LKFP", 2)?;
            let (round, id, offset) = (FinalRound::read(input)?, input.array()?, input.u32()?);
            version.fits(&[&round.signature])?;
            round.verify_for(committee, round.dates().with_expiry_of(&id)?)?;
            let (leaf, count) = (merkle::entry_leaf(&id), round.forced.into());
            let proved =
                merkle::proves(input.path()?, leaf, offset.into(), count, round.forced_root);
            ensure!(proved, "bad path");
            Ok(Self { position: Position { round: round.round, offset }, round, id })
        })
    }
}

pub struct SettlementProof {
    pub round: FinalRound,
    pub id: Id,
    pub position: Position,
}

impl SettlementProof {
    pub fn open(bytes: &[u8], committee: &Committee) -> Result<Self> {
        decode(bytes, |input| {
            let version = Version::read(input, b"LKSP", 2)?;
            let (round, header) = (FinalRound::read(input)?, Header::read(input)?);
            version.fits(&[&round.signature])?;
            header.check_settled(committee)?;
            let is_settled =
                header.is_under(input.path()?, round.settled_height, round.settled_root);
            ensure!(is_settled, "bad path to the header");
            let id = input.array()?;
            let mut dates = round.dates().with_expiry_of(&id)?;
            dates.round = dates.round.max(header.first.round);
            dates.time_ms = dates.time_ms.max(header.log_time_ms);
            round.verify_for(committee, dates)?;
            Ok(Self { position: header.place(&id, input.u32()?, input.path()?)?, round, id })
        })
    }
}

/// The id of the transaction that an absence proof shows to be dead.
pub fn dead_id(bytes: &[u8], committee: &Committee) -> Result<Id> {
    decode(bytes, |input| {
        let version = Version::read(input, b"LKAP", 2)?;
        let (round, signature) = (FinalRound::read(input)?, LedgerSignature::read(input)?);
        version.fits(&[&round.signature, &signature])?;
        let transaction = Transaction::read(input)?;
        round.verify(committee)?;
        transaction.verify(committee)?;
        let Transaction { id, expiry_ms, ledger_only, .. } = transaction;
        let message = tagged("larkspur/absence/v1", &[&round.digest[..], &id].concat());
        signature.verify(committee, &message, round.dates().with_expiry_of(&id)?)?;
        ensure!(round.closed_ms >= expiry_ms, "it can still be forced");
        ensure!(ledger_only || round.settled_log_time_ms >= expiry_ms, "it can still be sequenced");
        Ok(id)
    })
}

/// An evidence file that holds two headers of one height, and no opening.
pub fn evidence(first: &Certified, second: &Certified) -> Vec<u8> {
    [b"LKEV\x03", first.bytes, &[0], &[0], second.bytes, &[0], &[0]].concat()
}
