//! The committee file: the one thing that a verifier must get from a source it trusts.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{
    Batch, CertifyingKey, Digest, Domain, Error, Header, LedgerEntry, LedgerId, LedgerKey,
    MemberId, MemberSet, MultiSignature, NetworkId, Possession, PublicKey, Scheme, Schemes,
    Succession,
    certifying::ProvenKey,
    codec::{self, Codec},
    codec_of_fields,
    epochs::LastSuccessor,
    succession::RetiredKey,
};

/// Tags the fingerprint of a file of version 1.
const FLAT_FINGERPRINT_DOMAIN: Domain = Domain::new("larkspur/committee/v2");
const FINGERPRINT_DOMAIN: Domain = Domain::new("larkspur/committee/v3");
const DETAILS_DOMAIN: Domain = Domain::new("larkspur/committee-details/v1");
const DETAILS_WITH_SCHEMES_DOMAIN: Domain = Domain::new("larkspur/committee-details/v2");
/// From version 3 on, a file has a key with this prefix, which names the first release that reads it.
const NEEDS_PREFIX: &str = "needs-larkspur-";
const NO_WAY_BACK: &str = "no kind of key may move back to an earlier scheme";

/// The committee file as written, in JSON. [`Committee::new`] checks it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CommitteeFile {
    /// The format's version: [`Self::VERSION`], [`Self::VERSION_WITH_PROTOCOL`] or
    /// [`Self::VERSION_WITH_SCHEMES`].
    pub version: u8,
    /// True in version 3, and otherwise absent. An older release quotes this key when it refuses the file.
    #[serde(rename = "needs-larkspur-0.3", default, skip_serializing_if = "Option::is_none")]
    pub needs_release: Option<bool>,
    /// The network's identity.
    pub network: NetworkId,
    /// Which of the network's committees this is.
    pub epoch: u64,
    /// The version of the members' protocol in this epoch. Only a first epoch may leave it out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub protocol: Option<u32>,
    /// Limits that everyone must agree on.
    pub parameters: Parameters,
    /// In version 3, the scheme of each kind of key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub schemes: Option<Schemes>,
    /// In version 3, and only if the network has chosen it: see [`Committee::copies`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub copies: Option<u32>,
    /// The base ledger.
    pub ledger: LedgerEntry,
    /// In version 3, the latest successions of the ledger's key. The last names the present one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ledger_successions: Option<Vec<Succession>>,
    /// The members. A member's number is its place in this list.
    pub members: Vec<MemberEntry>,
}

impl CommitteeFile {
    /// The version of a file that names no protocol.
    pub const VERSION: u8 = 1;

    /// The version of a file that names one.
    pub const VERSION_WITH_PROTOCOL: u8 = 2;

    /// The version of a file that also names its schemes. It is the newest that this release reads.
    pub const VERSION_WITH_SCHEMES: u8 = 3;

    /// No [successor](Committee::successor)'s file is longer, so that it fits in a closing header's
    /// checkpoint, behind any state.
    pub const MAX_SUCCESSOR_BYTES: usize = 294_000;

    /// The same for one whose certifying keys are of BLS.
    pub const MAX_BLS_SUCCESSOR_BYTES: usize = 96_000;

    /// The scheme of each kind of key, in a file of any version.
    pub fn schemes(&self) -> Schemes {
        let ledger = self.ledger.contract().map_or(Scheme::Ed25519, |_| Scheme::Contract);
        self.schemes.unwrap_or(Schemes::with_ledger(ledger))
    }

    /// How often the ledger's key has been replaced.
    pub fn ledger_key_number(&self) -> u32 {
        Succession::last_number(self.ledger_successions.as_deref().unwrap_or_default())
    }

    /// Names `key` as the ledger's, which takes version 3. `successions` lead to it from the last
    /// epoch's key. The file must name its protocol.
    pub fn set_ledger_key(&mut self, key: LedgerKey, successions: Vec<Succession>) {
        self.schemes = Some(Schemes { ledger: key.scheme(), ..self.schemes() });
        (self.version, self.needs_release) = (Self::VERSION_WITH_SCHEMES, Some(true));
        (self.ledger.id, self.ledger_successions) = (LedgerId::Key(key), Some(successions));
    }

    /// Names the scheme of the certifying keys, and takes version 3 if that or the ledger's key needs
    /// it. The file then names `protocol`, unless it has one.
    pub fn set_certifying_scheme(&mut self, certifying: Scheme, protocol: u32) {
        let schemes = Schemes { certifying, ledger: self.ledger.id.scheme(), ..self.schemes() };
        if schemes != self.schemes() {
            (self.schemes, self.protocol) = (Some(schemes), self.protocol.or(Some(protocol)));
            (self.version, self.needs_release) = (Self::VERSION_WITH_SCHEMES, Some(true));
            self.ledger_successions.get_or_insert_default();
        }
    }

    /// Chooses [`Committee::copies`], which takes version 3. The file must name its protocol.
    pub fn set_copies(&mut self, copies: u32) {
        (self.schemes, self.copies) = (Some(self.schemes()), Some(copies));
        (self.version, self.needs_release) = (Self::VERSION_WITH_SCHEMES, Some(true));
        self.ledger_successions.get_or_insert_default();
    }

    /// Checks that its version is the one that has its keys.
    fn check_version(&self) -> Result<(), Error> {
        if self.copies.is_some() && self.schemes.is_none() {
            return Err(Error::Committee("`copies` needs the other keys of version 3".into()));
        }
        let of_third = (self.needs_release, self.schemes, &self.ledger_successions);
        let (format, expected) = match (self.protocol, of_third) {
            (None, (None, None, None)) => ("a committee file without `protocol`", Self::VERSION),
            (Some(_), (None, None, None)) => {
                ("a committee file with `protocol`", Self::VERSION_WITH_PROTOCOL)
            }
            (Some(_), (Some(true), Some(_), Some(_))) => {
                ("a committee file with `schemes`", Self::VERSION_WITH_SCHEMES)
            }
            _ => return Err(Error::Committee("it has only some of the keys of version 3".into())),
        };
        let found = self.version;
        if found == expected { Ok(()) } else { Err(Error::Version { format, found, expected }) }
    }

    /// The part of a fingerprint of version 2 or 3 that a contract does not act on. It takes that as one
    /// digest, so later files may add to it.
    pub fn details(&self) -> Option<Digest> {
        let mut details = self.protocol?.to_bytes();
        let domain = if let Some(schemes) = self.schemes {
            details.extend(schemes.all().map(|scheme| scheme as u8));
            self.ledger_key_number().write(&mut details);
            DETAILS_WITH_SCHEMES_DOMAIN
        } else {
            self.ledger.id.kind().write(&mut details);
            DETAILS_DOMAIN
        };
        self.ledger.id.write(&mut details);
        self.members.iter().for_each(|member| member.write_identity(&mut details));
        self.copies.inspect(|copies| copies.write(&mut details));
        Some(domain.hash(&details))
    }

    fn fingerprint(&self) -> Digest {
        let mut bytes = self.network.to_bytes();
        self.epoch.write(&mut bytes);
        self.parameters.write(&mut bytes);
        let Some(details) = self.details() else {
            self.ledger.id.write(&mut bytes);
            for member in &self.members {
                member.write_identity(&mut bytes);
                bytes.extend(member.certifying_key.bytes());
            }
            return FLAT_FINGERPRINT_DOMAIN.hash(&bytes);
        };
        details.write(&mut bytes);
        self.members.iter().for_each(|member| bytes.extend(member.certifying_key.bytes()));
        FINGERPRINT_DOMAIN.hash(&bytes)
    }
}

/// Limits that members, the ledger and verifiers must agree on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    /// The largest payload.
    pub max_payload_bytes: u32,
    /// How far ahead of log time a transaction's expiry may be.
    pub max_lifetime_ms: u32,
    /// The most positions in one segment, forced ones included.
    pub max_segment_length: u32,
    /// The most transactions that the ledger accepts in one round.
    pub max_forced_per_round: u32,
}

codec_of_fields!(Parameters {
    max_payload_bytes,
    max_lifetime_ms,
    max_segment_length,
    max_forced_per_round
});

impl Default for Parameters {
    fn default() -> Self {
        Self {
            max_payload_bytes: 64 << 10,
            max_lifetime_ms: 300_000,
            max_segment_length: 1 << 31,
            max_forced_per_round: 1 << 14,
        }
    }
}

/// What one operator publishes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MemberEntry {
    /// Who runs it: the name that evidence against it is reported under. No two are equal.
    pub name: String,
    /// Authenticates the member's links, bundles and votes.
    pub identity_key: PublicKey,
    /// Signs headers.
    pub certifying_key: CertifyingKey,
    /// Proves that the member knows the secret of `certifying_key`, if that is of BLS.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub possession: Option<Possession>,
    /// Where other members connect: `host:port`.
    pub peer_address: String,
    /// Where clients connect.
    pub url: String,
}

impl MemberEntry {
    fn write_identity(&self, out: &mut Vec<u8>) {
        codec::length(self.name.len()).write(out);
        out.extend_from_slice(self.name.as_bytes());
        self.identity_key.write(out);
    }
}

/// A committee file that has been checked, every proof of possession included.
#[derive(Clone, Debug)]
pub struct Committee {
    file: CommitteeFile,
    keys: Vec<ProvenKey>,
    fingerprint: Digest,
    last_successor: LastSuccessor,
    /// Oldest first. Only a committee that was learnt from closing proofs has any.
    retired_ledger_keys: Vec<RetiredKey>,
    /// Verified successors of the ledger's key, oldest first. Only the ledger itself knows any.
    later_ledger_keys: Vec<Succession>,
}

impl Committee {
    /// No committee has more members.
    pub const MAX_SIZE: usize = 100;

    /// Nor has one that certifies with ML-DSA-65, so that any closing proof is under 512 KiB.
    pub const MAX_ML_DSA_SIZE: usize = 50;

    /// Parses and checks a committee file.
    pub fn from_json(json: &str) -> Result<Self, Error> {
        if json.starts_with('\u{feff}') {
            let why = "it begins with a byte order mark: save it as UTF-8 without one";
            return Err(Error::Committee(why.to_owned()));
        }
        // The parser would quote the first digits of a key file that was given by mistake.
        if !json.trim_ascii_start().starts_with('{') {
            return Err(Error::Committee("it is not a JSON object".to_owned()));
        }
        let unreadable = |error: serde_json::Error| Error::Committee(error.to_string());
        let tree: serde_json::Value = serde_json::from_str(json).map_err(unreadable)?;
        let fields = || tree.as_object().into_iter().flatten();
        let mut releases = fields().filter_map(|(key, _)| key.strip_prefix(NEEDS_PREFIX));
        if let Some(release) = releases.find(|&release| release != "0.3") {
            return Err(Error::Committee(format!("it needs Larkspur {release:?} or later")));
        }
        let file = serde_json::from_str(json).map_err(unreadable)?;
        // Serde also takes an array for a structure, which no other verifier would.
        let members = tree["members"].as_array().into_iter().flatten();
        let mut parts =
            members.chain([&tree["parameters"], &tree["ledger"]]).chain(tree.get("schemes"));
        if !parts.all(|part| part.is_object()) {
            return Err(Error::Committee("an array stands for an object".to_owned()));
        }
        let entries = tree["members"].as_array().into_iter().flatten();
        let their_fields = entries.filter_map(|it| it.as_object()).flatten();
        if let Some((key, _)) = fields().chain(their_fields).find(|(_, value)| value.is_null()) {
            return Err(Error::Committee(format!("{key} is null")));
        }
        Self::new(file)
    }

    /// Checks the committee file of the next epoch, and that it may take over from this one.
    pub fn successor(&self, json: &[u8]) -> Result<Self, Error> {
        self.last_successor.or_check(json, || self.check_successor(json))
    }

    fn check_successor(&self, json: &[u8]) -> Result<Self, Error> {
        let refused = |why: &str| Error::Committee(why.to_owned());
        let too_long =
            "a successor's file has at most 96000 bytes, or 294000 with ml-dsa-65 certificates";
        if json.len() > CommitteeFile::MAX_SUCCESSOR_BYTES {
            return Err(refused(too_long));
        }
        let next = Self::from_json(str::from_utf8(json).map_err(|_| refused("it is not UTF-8"))?)?;
        let (old, new) = (&self.file, &next.file);
        let kept = |limit: fn(&Parameters) -> u32| limit(&new.parameters) >= limit(&old.parameters);
        let mut schemes = old.schemes().all().into_iter().zip(new.schemes().all());
        let is_bls = new.schemes().certifying == Scheme::Bls;
        let rules = [
            (!is_bls || json.len() <= CommitteeFile::MAX_BLS_SUCCESSOR_BYTES, too_long),
            (new.protocol.is_some(), "a successor must name its protocol"),
            (new.network == old.network, "a successor must keep the network's id"),
            (Some(new.epoch) == old.epoch.checked_add(1), "a successor must have the next epoch"),
            (new.version >= old.version, "the file's version may not fall"),
            (schemes.all(|(old, new)| old.may_become(new)), NO_WAY_BACK),
            (
                self.hands_ledger_to(new),
                "a successor must keep the ledger's key or contract, unless that key has appointed the next",
            ),
            (kept(|it| it.max_payload_bytes), "max_payload_bytes may not fall"),
            (kept(|it| it.max_lifetime_ms), "max_lifetime_ms may not fall"),
            (kept(|it| it.max_segment_length), "max_segment_length may not fall"),
            (kept(|it| it.max_forced_per_round), "max_forced_per_round may not fall"),
        ];
        rules.iter().find(|(holds, _)| !holds).map_or(Ok(next), |(_, why)| Err(refused(why)))
    }

    /// Checks that a successor could have certifying keys of this scheme.
    pub fn check_next_scheme(&self, certifying: Scheme) -> Result<(), Error> {
        let present = self.file.schemes();
        let checked = match present.certifying.may_become(certifying) {
            true => Schemes { certifying, ..present }.check(present.ledger),
            false => Err(NO_WAY_BACK),
        };
        checked.map_err(|why| Error::Committee(why.into()))
    }

    /// Rule H4: members cannot appoint a ledger.
    fn hands_ledger_to(&self, next: &CommitteeFile) -> bool {
        let (number, successions) = (next.ledger_key_number(), next.ledger_successions.as_deref());
        if number <= self.file.ledger_key_number() {
            return number == self.file.ledger_key_number()
                && next.ledger.id == self.file.ledger.id;
        }
        let follow = |key| Succession::follow(self.network(), key, successions.unwrap_or_default());
        self.ledger_key().and_then(follow).is_ok_and(|last| Some(last) == next.ledger.key())
    }

    /// This successor of `old`, as one who has verified the `closing` header between them knows it.
    pub(crate) fn after(mut self, old: &Self, closing: &Header) -> Self {
        let retired = RetiredKey::by(closing, old, &self);
        self.retired_ledger_keys = old.retired_ledger_keys.iter().cloned().chain(retired).collect();
        self.with_ledger_keys(&old.later_ledger_keys)
    }

    /// Takes those of some verified successions that come after its key, unless they pass a rival of that.
    pub(crate) fn with_ledger_keys(mut self, verified: &[Succession]) -> Self {
        let named = self.ledger_key().ok().filter(|&it| Succession::claim_descent(verified, it));
        let is_later = |it: &&Succession| named.is_some_and(|(number, _)| it.number > number);
        self.later_ledger_keys = verified.iter().filter(is_later).cloned().collect();
        self
    }

    /// Checks a committee file.
    pub fn new(file: CommitteeFile) -> Result<Self, Error> {
        // A lenient decoder leaves this for bytes that are not UTF-8, and must reject them too.
        let texts = file.members.iter().flat_map(|it| [&it.name, &it.peer_address, &it.url]);
        let is_garbled = |text: &&String| text.contains(char::REPLACEMENT_CHARACTER);
        if let Some(text) = texts.chain([&file.ledger.url]).find(is_garbled) {
            return Err(Error::Committee(format!("{text:?} holds the character U+FFFD")));
        }
        file.check_version()?;
        file.schemes()
            .check(file.ledger.id.scheme())
            .map_err(|why| Error::Committee(why.into()))?;
        let (members, limits) = (&file.members, &file.parameters);
        let identities: BTreeSet<_> = members.iter().map(|member| member.identity_key).collect();
        let certifiers: BTreeSet<_> = members.iter().map(|member| &member.certifying_key).collect();
        let mut names = BTreeSet::new();
        if let Some(second) = members.iter().find(|member| !names.insert(&member.name)) {
            return Err(Error::Committee(format!("two members are named {:?}", second.name)));
        }
        let scheme = file.schemes().certifying;
        if let Some(other) = members.iter().find(|it| it.certifying_key.scheme() != scheme) {
            let (name, found) = (&other.name, other.certifying_key.scheme());
            return Err(Error::Committee(format!(
                "the certifying key of {name} is of {found}, and the file's scheme is {scheme}"
            )));
        }
        let forced_limit = limits.max_segment_length.min(1 << 14);
        let has_key = file.ledger.key().is_some();
        let last_succession = file.ledger_successions.iter().flatten().last();
        let rules = [
            (
                last_succession.is_none_or(|last| Some(&last.key) == file.ledger.key()),
                "the last succession must name the ledger's key",
            ),
            (has_key || file.protocol.is_some(), "a file with a contract must have version 2"),
            // Ethereum's nodes relay no transaction of 128 KiB, so a larger one could not be forced.
            (
                has_key || limits.max_payload_bytes <= 64 << 10,
                "with a contract, max_payload_bytes may be at most 65536",
            ),
            ((4..=Self::MAX_SIZE).contains(&members.len()), "it needs 4 to 100 members"),
            (
                scheme == Scheme::Bls || members.len() <= Self::MAX_ML_DSA_SIZE,
                "with ml-dsa-65 certificates, it may have at most 50 members",
            ),
            (identities.len() == members.len(), "two members share an identity key"),
            (certifiers.len() == members.len(), "two members share a certifying key"),
            (
                limits.max_payload_bytes as usize <= crate::Transaction::MAX_PAYLOAD_BYTES,
                "max_payload_bytes is over 131072",
            ),
            (limits.max_segment_length <= 1 << 31, "max_segment_length is over 2^31"),
            (
                (1..=forced_limit).contains(&limits.max_forced_per_round),
                "max_forced_per_round must be from 1 to 16384, and fit in a segment",
            ),
        ];
        if let Some((_, broken)) = rules.iter().find(|(holds, _)| !holds) {
            return Err(Error::Committee((*broken).to_owned()));
        }
        let prove = |member: &MemberEntry| {
            ProvenKey::new(&member.certifying_key, member.possession).ok_or_else(|| {
                Error::Committee(format!("the proof of possession of {} is wrong", member.name))
            })
        };
        let keys = members.iter().map(prove).collect::<Result<_, _>>()?;
        let (last_successor, retired_ledger_keys, later_ledger_keys) = Default::default();
        Ok(Self {
            keys,
            fingerprint: file.fingerprint(),
            file,
            last_successor,
            retired_ledger_keys,
            later_ledger_keys,
        })
    }

    /// The file as written.
    pub fn file(&self) -> &CommitteeFile {
        &self.file
    }

    /// The network's identity.
    pub fn network(&self) -> NetworkId {
        self.file.network
    }

    /// The committee's epoch.
    pub fn epoch(&self) -> u64 {
        self.file.epoch
    }

    /// The network's limits.
    pub fn parameters(&self) -> &Parameters {
        &self.file.parameters
    }

    /// How many headers before one that they sign the members answer for (A6), and so must fetch and
    /// keep (R18). An idle committee makes a batch a second. A network whose greatest lifetime is
    /// shorter than the look-back would take has chosen to keep little history, and has none.
    pub fn lookback(&self) -> u64 {
        let lifetime_seconds = u64::from(self.parameters().max_lifetime_ms) / 1_000;
        if lifetime_seconds >= Header::MAX_LOOKBACK { Header::MAX_LOOKBACK } else { 0 }
    }

    /// n: how many members there are.
    pub fn size(&self) -> usize {
        self.keys.len()
    }

    /// f: how many may be faulty.
    pub fn max_faulty(&self) -> usize {
        max_faulty_of(self.size())
    }

    /// The least number such that any two sets of it share f+1 members: 2f+1 when n = 3f+1.
    pub fn quorum(&self) -> usize {
        quorum_of(self.size())
    }

    /// How many members store each payload before its block can be certified: a quorum, unless the
    /// file's key `copies` says otherwise. A value outside [`Self::check_copies`] counts as a quorum.
    ///
    /// Fewer copies let a slow member vote from a ninth of the bytes, which about doubles what 31
    /// members can sequence. They are off by default because a payload then survives only `copies` − 1
    /// faulty members or lost disks until it is settled, and losing one ends the network. Choose them
    /// only for a load that the slowest link of a quorum cannot carry (journal 2880).
    pub fn copies(&self) -> usize {
        let chosen = self.file.copies.filter(|_| self.check_copies().is_ok());
        chosen.map_or(self.quorum(), |copies| copies as usize)
    }

    /// Whether [`Self::copies`] is less than a quorum.
    pub fn has_fewer_copies(&self) -> bool {
        self.copies() < self.quorum()
    }

    /// Checks that the file's `copies`, if it has that key, is from f+2 to a quorum. Members need that.
    /// A verifier takes any value, as no proof depends on it.
    pub fn check_copies(&self) -> Result<(), Error> {
        self.file.copies.map_or(Ok(()), |copies| Self::check_copies_of(self.size(), copies))
    }

    /// The same for a committee of `size` members that is yet to be made.
    pub fn check_copies_of(size: usize, copies: u32) -> Result<(), Error> {
        let (least, most) = (max_faulty_of(size) + 2, quorum_of(size));
        if (least..=most).contains(&(copies as usize)) {
            return Ok(());
        }
        let why = format!(
            "copies is {copies}, and with {size} members it must be from {least} to {most}"
        );
        Err(Error::Committee(why))
    }

    /// Every member's number.
    pub fn ids(&self) -> impl Iterator<Item = MemberId> + use<> {
        (0..self.size() as u8).map(MemberId)
    }

    /// A member's entry, if there is such a member.
    pub fn member(&self, id: MemberId) -> Option<&MemberEntry> {
        self.file.members.get(id.index())
    }

    /// A hash of everything that verification and evidence depend on. It leaves out addresses.
    pub fn fingerprint(&self) -> Digest {
        self.fingerprint
    }

    /// Whether `signature` is the sum of the shares of exactly `signers` over `message`.
    /// It does not ask for a quorum: see [`crate::Certificate::verify`].
    #[must_use]
    pub fn signed(&self, signers: MemberSet, message: &Digest, signature: &MultiSignature) -> bool {
        let keys: Option<Vec<_>> = signers.iter().map(|id| self.keys.get(id.index())).collect();
        keys.is_some_and(|keys| signature.verify(&keys, message))
    }

    pub(crate) fn check_quorum(&self, signers: MemberSet) -> Result<(), Error> {
        let (signers, quorum) = (signers.len(), self.quorum());
        if signers < quorum { Err(Error::TooFewSigners { signers, quorum }) } else { Ok(()) }
    }

    /// The ledger's key, after its number. It fails on Ethereum, where nothing that claims the
    /// ledger's signature can be checked offline.
    pub(crate) fn ledger_key(&self) -> Result<(u32, &LedgerKey), Error> {
        Ok((self.file.ledger_key_number(), self.file.ledger.key().ok_or(Error::NeedsChain)?))
    }

    pub(crate) fn retired_ledger_keys(&self) -> &[RetiredKey] {
        &self.retired_ledger_keys
    }

    pub(crate) fn later_ledger_keys(&self) -> &[Succession] {
        &self.later_ledger_keys
    }

    pub(crate) fn check_network(&self, found: NetworkId) -> Result<(), Error> {
        let expected = self.network();
        if found == expected { Ok(()) } else { Err(Error::WrongNetwork { found, expected }) }
    }
}

fn max_faulty_of(size: usize) -> usize {
    size.saturating_sub(1) / 3
}

fn quorum_of(size: usize) -> usize {
    (size + max_faulty_of(size)) / 2 + 1
}

const _: () = assert!(
    Batch::MAX_CHECKPOINT_BYTES + CommitteeFile::MAX_SUCCESSOR_BYTES + size_of::<u32>()
        <= Batch::MAX_CLOSING_CHECKPOINT_BYTES
);
