//! A quorum's signatures over a header, and their two kinds.
//!
//! A *final* certificate is signed after the header's block has committed, and an *early* one with
//! the votes that commit it. The log and the ledger take [`CertifiedHeader`], which is always
//! final. Only pre-confirmations and evidence take [`ConfirmedHeader`], which may be either.

use std::{fmt, str::FromStr, sync::Arc};

use bytes::Bytes;

use crate::{
    Committee, Digest, Domain, Error, Header, MemberSet, MultiSignature, Scheme,
    codec::{self, Codec, serde_as_text},
    codec_of_fields,
    merkle::Path,
    ml_dsa,
};

const EARLY_DOMAIN: Domain = Domain::new("larkspur/early/v1");

/// The byte after a header, which says what follows.
const FINAL: u8 = 0;
const VOUCHED: u8 = 1;
const EARLY: u8 = 2;
/// Added to any of those if the certificate is of ML-DSA-65.
const ML_DSA: u8 = 0x30;

/// When a certificate's shares were signed. With at most f faulty members, both kinds fix a
/// position for ever. They differ in what it takes to name the culprits when there are more.
/// The stronger kind is the greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum CertificateKind {
    /// With the order votes, which is one message delay and one sync sooner.
    #[default]
    Early,
    /// After the commit.
    Final,
}

impl CertificateKind {
    /// What a share of this kind signs, given the header's digest. The two messages are hashes
    /// under different tags, so a share of one kind never counts as a share of the other.
    pub fn message(self, header: &Digest) -> Digest {
        match self {
            Self::Early => EARLY_DOMAIN.hash(&header.0),
            Self::Final => *header,
        }
    }
}

impl fmt::Display for CertificateKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Early => "early",
            Self::Final => "final",
        })
    }
}

impl FromStr for CertificateKind {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        match text {
            "early" => Ok(Self::Early),
            "final" => Ok(Self::Final),
            _ => Err(Error::Malformed("a kind of certificate is `early` or `final`")),
        }
    }
}

serde_as_text!(CertificateKind);

/// A quorum's signatures over one header.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Certificate {
    /// Who signed.
    pub signers: MemberSet,
    /// The sum of their signature shares.
    pub signature: MultiSignature,
}

impl Certificate {
    /// No certificate's encoding is longer. One of BLS has 64 bytes.
    pub const MAX_BYTES: usize = 16 + Committee::MAX_ML_DSA_SIZE * ml_dsa::SIGNATURE_BYTES;

    /// The length of its encoding.
    pub fn encoded_bytes(&self) -> usize {
        size_of::<MemberSet>() + self.signature.bytes().len()
    }

    /// Appends all that follows a header (H8).
    fn write(&self, kind: u8, voucher: Option<&Voucher>, out: &mut Vec<u8>) {
        out.push(if self.signature.scheme() == Scheme::MlDsa65 { ML_DSA + kind } else { kind });
        voucher.into_iter().for_each(|voucher| voucher.write(out));
        self.signers.write(out);
        out.extend_from_slice(self.signature.bytes());
    }

    fn read(is_ml_dsa: bool, input: &mut Bytes) -> Result<Self, Error> {
        let signers = MemberSet::read(input)?;
        if !is_ml_dsa {
            return Ok(Self { signers, signature: MultiSignature::Bls(Codec::read(input)?) });
        }
        if signers.len() > Committee::MAX_ML_DSA_SIZE {
            return Err(Error::Malformed("a certificate of ml-dsa-65 has at most 50 signers"));
        }
        // A copy, as the input may be a much larger buffer.
        let shares = codec::take(input, signers.len() * ml_dsa::SIGNATURE_BYTES)?;
        Ok(Self { signers, signature: MultiSignature::MlDsa65(shares.as_chunks().0.into()) })
    }

    /// Checks that a quorum of `committee` signed `header` with shares of this kind. About a
    /// millisecond.
    pub fn verify(
        &self,
        committee: &Committee,
        kind: CertificateKind,
        header: &Header,
    ) -> Result<(), Error> {
        header.check(committee)?;
        committee.check_quorum(self.signers)?;
        if !committee.signed(self.signers, &kind.message(&header.digest()), &self.signature) {
            return Err(Error::BadSignature("certificate"));
        }
        Ok(())
    }
}

/// A later header that vouches for an earlier one through its history root.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Voucher {
    /// The later header, which the certificate signs.
    pub header: Header,
    /// From the earlier header to the later one's history root.
    pub path: Path,
}

codec_of_fields!(Voucher { header, path });

/// A header, and the claim that it has a final certificate. Trust it only after [`Self::verify`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CertifiedHeader {
    /// The header.
    pub header: Header,
    /// Present when the header missed its own quorum.
    pub voucher: Option<Voucher>,
    /// Signs the voucher's header if there is one, and otherwise `header`.
    pub certificate: Certificate,
}

impl CertifiedHeader {
    /// How far log time may be ahead of a verifier's clock.
    pub const MAX_CLOCK_ERROR_MS: u64 = 300_000;

    /// The same with no signers, if its certificate is of ML-DSA. It then never verifies, and is for
    /// a reader that has the certificate already, or something else that covers the header.
    #[must_use]
    pub fn without_long_certificate(&self) -> Self {
        let mut short = self.clone();
        if let MultiSignature::MlDsa65(shares) = &mut short.certificate.signature {
            (*shares, short.certificate.signers) = (Arc::new([]), MemberSet::default());
        }
        short
    }

    /// Checks that `committee` certified the header.
    pub fn verify(&self, committee: &Committee) -> Result<(), Error> {
        self.certificate.verify(committee, CertificateKind::Final, self.signed_header(committee)?)
    }

    /// The header that the certificate must sign, after checking the way from `header` to it.
    pub fn signed_header(&self, committee: &Committee) -> Result<&Header, Error> {
        self.header.check(committee)?;
        let Some(Voucher { header: later, path }) = &self.voucher else { return Ok(&self.header) };
        if later.epoch != self.header.epoch {
            return Err(Error::Malformed("no voucher crosses an epoch"));
        }
        later.check(committee)?;
        if !self.header.is_in_history(path, later.height.0 - 1, &later.history_root) {
            return Err(Error::Mismatch("the header's place in history"));
        }
        if !self.header.may_lead_to(later) {
            return Err(Error::Malformed("the voucher cannot come after its header"));
        }
        if later.height > self.header.height.plus(Header::MAX_LOOKBACK) {
            return Err(Error::Malformed("the voucher is over 256 heights above its header"));
        }
        Ok(later)
    }

    /// Refuses a header that is dated after the verifier's own clock, `now_ms`. A false header is
    /// certain to be exposed only once the settled log reaches its log time.
    pub fn check_clock(&self, now_ms: u64) -> Result<(), Error> {
        check_clock(self.voucher.as_ref().map_or(&self.header, |voucher| &voucher.header), now_ms)
    }
}

fn check_clock(signed: &Header, now_ms: u64) -> Result<(), Error> {
    let ahead_ms = signed.log_time_ms.saturating_sub(now_ms);
    if ahead_ms > CertifiedHeader::MAX_CLOCK_ERROR_MS {
        return Err(Error::FutureTime { ahead_ms });
    }
    Ok(())
}

impl Codec for CertifiedHeader {
    fn write(&self, out: &mut Vec<u8>) {
        self.header.write(out);
        let kind = if self.voucher.is_some() { VOUCHED } else { FINAL };
        self.certificate.write(kind, self.voucher.as_ref(), out);
    }

    fn read(input: &mut Bytes) -> Result<Self, Error> {
        match ConfirmedHeader::read(input)? {
            ConfirmedHeader::Final(certified) => Ok(Arc::unwrap_or_clone(certified)),
            ConfirmedHeader::Early(_) => Err(Error::NotFinal),
        }
    }
}

/// A header, and the claim that it has an early certificate. That vouches for no other header.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EarlyHeader {
    /// The header.
    pub header: Header,
    /// The sum of early shares.
    pub certificate: Certificate,
}

/// A header with a certificate of either kind. Trust it only after [`Self::verify`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ConfirmedHeader {
    /// With an early certificate.
    Early(Arc<EarlyHeader>),
    /// With a final certificate.
    Final(Arc<CertifiedHeader>),
}

impl ConfirmedHeader {
    /// The kind of its certificate.
    pub fn kind(&self) -> CertificateKind {
        match self {
            Self::Early(_) => CertificateKind::Early,
            Self::Final(_) => CertificateKind::Final,
        }
    }

    /// The header.
    pub fn header(&self) -> &Header {
        match self {
            Self::Early(early) => &early.header,
            Self::Final(certified) => &certified.header,
        }
    }

    /// Its certificate.
    pub fn certificate(&self) -> &Certificate {
        match self {
            Self::Early(early) => &early.certificate,
            Self::Final(certified) => &certified.certificate,
        }
    }

    /// The header with its final certificate, unless it has an early one.
    pub fn as_final(&self) -> Option<&Arc<CertifiedHeader>> {
        match self {
            Self::Early(_) => None,
            Self::Final(certified) => Some(certified),
        }
    }

    /// The later header that a final certificate signs, if it does not sign this one.
    pub fn voucher(&self) -> Option<&Voucher> {
        self.as_final()?.voucher.as_ref()
    }

    /// Checks that `committee` certified the header.
    pub fn verify(&self, committee: &Committee) -> Result<(), Error> {
        match self {
            Self::Early(early) => early.certificate.verify(committee, self.kind(), &early.header),
            Self::Final(certified) => certified.verify(committee),
        }
    }

    /// As [`CertifiedHeader::check_clock`].
    pub fn check_clock(&self, now_ms: u64) -> Result<(), Error> {
        check_clock(self.voucher().map_or(self.header(), |voucher| &voucher.header), now_ms)
    }
}

impl From<Arc<EarlyHeader>> for ConfirmedHeader {
    fn from(early: Arc<EarlyHeader>) -> Self {
        Self::Early(early)
    }
}

impl From<Arc<CertifiedHeader>> for ConfirmedHeader {
    fn from(certified: Arc<CertifiedHeader>) -> Self {
        Self::Final(certified)
    }
}

impl Codec for ConfirmedHeader {
    fn write(&self, out: &mut Vec<u8>) {
        match self {
            Self::Final(certified) => certified.write(out),
            Self::Early(early) => {
                early.header.write(out);
                early.certificate.write(EARLY, None, out);
            }
        }
    }

    fn read(input: &mut Bytes) -> Result<Self, Error> {
        let header = Header::read(input)?;
        let found = u8::read(input)?;
        let is_ml_dsa = found >= ML_DSA;
        let voucher = match if is_ml_dsa { found - ML_DSA } else { found } {
            FINAL => None,
            VOUCHED => Some(Voucher::read(input)?),
            EARLY => {
                let certificate = Certificate::read(is_ml_dsa, input)?;
                return Ok(Self::Early(Arc::new(EarlyHeader { header, certificate })));
            }
            _ => {
                return Err(Error::Version { format: "the certificate", found, expected: EARLY });
            }
        };
        let certificate = Certificate::read(is_ml_dsa, input)?;
        Ok(Self::Final(Arc::new(CertifiedHeader { header, voucher, certificate })))
    }
}
