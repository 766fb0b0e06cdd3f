//! A committee whose keys are all known, and logs certified by it. For tests only.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;

use crate::{Part, Signature, merkle::History, *};

/// A committee, with every secret.
#[derive(Clone)]
pub struct Fixture {
    /// The public side.
    pub committee: Arc<Committee>,
    /// Each member's identity key.
    pub identities: Vec<SecretKey>,
    /// Each member's certifying key.
    pub certifiers: Vec<CertifyingSecret>,
    /// The ledger's key.
    pub ledger: SecretKey,
    /// A sender's key.
    pub sender: SecretKey,
}

impl Fixture {
    /// A committee of `size` with the parameters of the published vectors.
    pub fn new(size: usize) -> Self {
        let parameters = Parameters { max_segment_length: 1 << 28, ..Parameters::default() };
        Self::with(size, NetworkId(*b"fixture1"), parameters)
    }

    /// The same with another greatest lifetime.
    pub fn with_lifetime(size: usize, max_lifetime_ms: u32) -> Self {
        let usual = Self::new(size).committee;
        Self::with(size, usual.network(), Parameters { max_lifetime_ms, ..*usual.parameters() })
    }

    /// The seed of one of member `member`'s keys, or of the ledger's for member 255.
    pub fn seed(member: u8) -> [u8; 32] {
        [member; 32]
    }

    /// The keys depend only on the members' numbers, so two networks can share them.
    pub fn with(size: usize, network: NetworkId, parameters: Parameters) -> Self {
        Self::of_members(0..size as u8, |file| {
            (file.network, file.parameters) = (network, parameters);
        })
    }

    /// The committee of the next epoch. Each of `members` has the name, keys and addresses that the
    /// member of that number has in a first epoch. `edit` may change the file.
    pub fn successor(&self, members: Range<u8>, edit: impl FnOnce(&mut CommitteeFile)) -> Self {
        Self::of_members(members, |file| {
            *file = CommitteeFile {
                version: self.committee.file().version.max(CommitteeFile::VERSION_WITH_PROTOCOL),
                epoch: self.committee.epoch() + 1,
                protocol: Some(10),
                members: std::mem::take(&mut file.members),
                ..self.committee.file().clone()
            };
            edit(file);
        })
    }

    /// The ledger's key of this number. All but the first are ML-DSA-65.
    pub fn ledger_key(&self, number: u8) -> crate::LedgerSecret {
        (1..=number).fold(self.ledger.clone().into(), |key, number| {
            let next = key.successor(self.committee.network(), Scheme::MlDsa65, &[number; 32]);
            next.expect("any key may become that scheme")
        })
    }

    /// Has `file` name [that key](Self::ledger_key), and so retire the earlier ones.
    pub fn name_ledger_key(&self, file: &mut CommitteeFile, number: u8) {
        let key = self.ledger_key(number);
        file.set_ledger_key(key.public(), key.successions().to_vec());
    }

    /// The same members, with certifying keys of ML-DSA-65.
    pub fn with_ml_dsa(&self) -> Self {
        let mut file = self.committee.file().clone();
        file.set_certifying_scheme(Scheme::MlDsa65, 11);
        let certifiers = Self::give_keys(&mut file);
        let committee = Arc::new(Committee::new(file).expect("the fixture is valid"));
        Self { committee, certifiers, ..self.clone() }
    }

    /// Gives each member an ML-DSA key, whose seed is its identity key.
    fn give_keys(file: &mut CommitteeFile) -> Vec<CertifyingSecret> {
        let give = |member: &mut MemberEntry| {
            let secret = CertifyingSecret::of_scheme(Scheme::MlDsa65, &member.identity_key.0);
            let secret = secret.expect("certificates can have that scheme");
            (member.certifying_key, member.possession) = (secret.public(), None);
            secret
        };
        file.members.iter_mut().map(give).collect()
    }

    /// The same committee, with a contract for its ledger. No chain has that contract.
    pub fn on_chain(&self) -> Self {
        let [chain_id, round_seconds] =
            [31_337_u32, 720].map(|it| it.try_into().expect("it is not 0"));
        let contract = Contract { chain_id, address: Address([0xab; 20]), round_seconds };
        self.with_contract(contract)
    }

    /// The same committee, with this contract for its ledger.
    pub fn with_contract(&self, contract: Contract) -> Self {
        let mut file = self.committee.file().clone();
        (file.version, file.protocol) = (CommitteeFile::VERSION_WITH_PROTOCOL, Some(10));
        file.ledger.id = LedgerId::Contract(contract);
        let committee = Arc::new(Committee::new(file).expect("the fixture is valid"));
        Self { committee, ..self.clone() }
    }

    /// The same committee, with the key `copies`.
    pub fn with_copies(&self, copies: u32) -> Self {
        let mut file = self.committee.file().clone();
        file.protocol.get_or_insert(11);
        file.set_copies(copies);
        let committee = Arc::new(Committee::new(file).expect("the fixture is valid"));
        Self { committee, ..self.clone() }
    }

    /// The round as this committee's ledger would make it final.
    pub fn finalize(&self, round: RoundHeader) -> FinalRound {
        match self.committee.file().ledger.id {
            LedgerId::Key(_) => round.sign(&self.ledger),
            LedgerId::Contract(_) => round.unsigned(),
        }
    }

    /// The committee file's text.
    pub fn json(&self) -> String {
        serde_json::to_string(self.committee.file()).expect("a committee file is JSON")
    }

    /// The plan to hand over to `next`, signed by every member of both committees.
    pub fn plan(&self, next: &Self, expiry_ms: u64) -> Plan {
        let current = &self.committee;
        let signed = Plan::new(current, next.json().into(), expiry_ms).and_then(|mut plan| {
            self.identities.iter().try_for_each(|key| plan.approve(current, key))?;
            next.identities.iter().try_for_each(|key| plan.accept(current, key, 0))?;
            Ok(plan)
        });
        signed.expect("`next` is a successor")
    }

    fn of_members(members: Range<u8>, edit: impl FnOnce(&mut CommitteeFile)) -> Self {
        let seeds = || members.clone().map(Self::seed);
        let identities: Vec<_> = seeds().map(|seed| SecretKey::from_seed(&seed)).collect();
        let certifiers: Vec<_> = seeds().map(|seed| CertifyingSecret::from_seed(&seed)).collect();
        let ledger = SecretKey::from_seed(&Self::seed(255));
        let entry = |(seat, member): (usize, usize)| MemberEntry {
            name: format!("member-{member}"),
            identity_key: identities[seat].public(),
            certifying_key: certifiers[seat].public(),
            possession: certifiers[seat].prove_possession(),
            peer_address: format!("127.0.0.1:{}", 7100 + member),
            url: format!("http://127.0.0.1:{}", 7200 + member),
        };
        let mut file = CommitteeFile {
            version: CommitteeFile::VERSION,
            network: NetworkId([0; 8]),
            epoch: 1,
            protocol: None,
            parameters: Parameters::default(),
            needs_release: None,
            schemes: None,
            copies: None,
            ledger_successions: None,
            ledger: LedgerEntry {
                id: LedgerId::Key(ledger.public().into()),
                url: "http://127.0.0.1:7000".into(),
            },
            members: members.map(usize::from).enumerate().map(entry).collect(),
        };
        edit(&mut file);
        let is_bls = file.schemes().certifying == Scheme::Bls;
        let certifiers = if is_bls { certifiers } else { Self::give_keys(&mut file) };
        let committee = Arc::new(Committee::new(file).expect("the fixture is valid"));
        let sender = SecretKey::from_seed(&Self::seed(254));
        Self { committee, identities, certifiers, ledger, sender }
    }

    /// A correctly signed transaction, different for each `salt`.
    pub fn transaction(&self, salt: u64, expiry_ms: u64) -> Transaction {
        let network = self.committee.network();
        TransactionDraft { network, via: Via::Either, expiry_ms, salt, payload: b"pay 5 to Bo" }
            .sign(&self.sender)
    }

    /// The sum of these members' final shares, whether or not they are a quorum.
    pub fn certificate(&self, header: &Header, signers: impl Iterator<Item = u8>) -> Certificate {
        self.sum(CertificateKind::Final.message(&header.digest()), signers)
    }

    /// `header` with the sum of these members' early shares, whether or not they are a quorum.
    pub fn early(&self, header: &Header, signers: impl Iterator<Item = u8>) -> Arc<EarlyHeader> {
        let certificate = self.sum(CertificateKind::Early.message(&header.digest()), signers);
        Arc::new(EarlyHeader { header: header.clone(), certificate })
    }

    /// These members' timeouts for `view`, each of which names `high`.
    pub fn tc(&self, view: View, high: Rank, signers: impl Iterator<Item = u8>) -> Tc {
        let signers: MemberSet = signers.map(MemberId).collect();
        let statement = Timeout::statement(&self.committee, view, high);
        let timeout = |member: MemberId| {
            let signature = self.identities[member.index()].sign(MEMBER_DOMAIN, &statement.0);
            Timeout { view, high, signature }
        };
        Tc { signers, timeouts: signers.iter().map(timeout).collect() }
    }

    fn sum(&self, message: Digest, signers: impl Iterator<Item = u8>) -> Certificate {
        let signers: Vec<_> = signers.map(MemberId).collect();
        let share = |member: &MemberId| self.certifiers[member.index()].share(&message);
        let shares: Vec<_> = signers.iter().map(share).collect();
        let signature = MultiSignature::sum(&shares).expect("somebody signs");
        Certificate { signers: signers.into_iter().collect(), signature }
    }

    /// An empty log, which the first quorum of members will certify.
    pub fn log(&self) -> Log {
        Log {
            signers: (0..self.committee.quorum() as u8).collect(),
            last: Header::genesis(&self.committee),
            history: History::default(),
            checkpoint: Bytes::from_static(b"fixture"),
            fixture: self.clone(),
        }
    }
}

/// The same entries in a batch of version 3. Each of `bundles` has a `1` for a transaction that has
/// the next slot, and a `0` for one that was dropped.
pub fn in_bundles(entries: Entries, bundles: &[&str]) -> Entries {
    let dropped = |(index, bit)| (bit == b'0').then_some(Signature([index as u8; _]));
    let parts = bundles.iter().map(|bits| Part::new(bits.bytes().enumerate().map(dropped)));
    entries.with_parts(Some(parts.collect()))
}

/// Certifies whatever it is given, one batch after another. Clone it to fork.
#[derive(Clone)]
pub struct Log {
    /// Who signs the next batch.
    pub signers: Vec<u8>,
    /// The last header.
    pub last: Header,
    /// All headers so far.
    pub history: History,
    /// The next batch's checkpoint.
    pub checkpoint: Bytes,
    fixture: Fixture,
}

impl Log {
    /// The first batch of `view`, whose checkpoint begins with `tc`. Later batches stay in that view.
    pub fn open(
        &mut self,
        view: View,
        tc: Option<Tc>,
        log_time_ms: u64,
        transactions: Vec<Transaction>,
    ) -> Batch {
        let checkpoint = [codec::Codec::to_bytes(&tc), self.checkpoint.to_vec()].concat();
        let usual = std::mem::replace(&mut self.checkpoint, checkpoint.into());
        let entries = Entries::new(transactions, Vec::new());
        let batch = self.append_with(log_time_ms, entries, |header| header.view = view);
        self.checkpoint = usual;
        batch
    }

    /// The next batch of the same segment.
    pub fn append(&mut self, log_time_ms: u64, transactions: Vec<Transaction>) -> Batch {
        self.append_with(log_time_ms, Entries::new(transactions, Vec::new()), |_| ())
    }

    /// The batch that closes the epoch. The first quorum of `next` certifies the batches after it.
    pub fn close(&mut self, log_time_ms: u64, next: &Fixture) -> Batch {
        let checkpoint = ClosingProof::checkpoint(&self.checkpoint, next.json().as_bytes());
        let usual = std::mem::replace(&mut self.checkpoint, checkpoint);
        let empty = Entries::new(Vec::new(), Vec::new());
        let batch =
            self.append_with(log_time_ms, empty, |it| it.next = next.committee.fingerprint());
        (self.checkpoint, self.signers, self.fixture) = (usual, next.log().signers, next.clone());
        batch
    }

    /// A final round that settles all of this log, and forces `forced`.
    pub fn round(
        &self,
        round: Round,
        closed_ms: u64,
        parent: Digest,
        forced: Vec<Transaction>,
    ) -> Inbox {
        let count = codec::length(forced.len());
        let entries = Entries::new(forced, Vec::new());
        let header = RoundHeader {
            network: self.fixture.committee.network(),
            round,
            closed_ms,
            parent,
            forced: count,
            forced_root: entries.tree().root(),
            forced_signatures: entries.signatures(count),
            settled_height: self.last.height,
            settled_head: self.last.end(),
            settled_root: self.history.root(),
            settled_digest: self.last.digest(),
            settled_log_time_ms: self.last.log_time_ms,
        };
        Inbox { round: self.fixture.finalize(header), entries: Arc::new(entries) }
    }

    /// The first batch of the segment that `inbox` opens.
    pub fn absorb(&mut self, log_time_ms: u64, inbox: &Inbox, voids: Vec<u32>) -> Batch {
        let round = &inbox.round.header;
        let entries = Entries::new(inbox.entries.transactions().to_vec(), voids);
        self.append_with(log_time_ms, entries, |header| {
            header.first = Position { round: round.round, offset: 0 };
            header.forced = round.forced;
            header.inbox = round.digest();
        })
    }

    /// The next batch, with its header changed by `edit` before it is signed. Unless `edit` sets
    /// `signatures`, that follows `forced`.
    pub fn append_with(
        &mut self,
        log_time_ms: u64,
        entries: Entries,
        edit: impl FnOnce(&mut Header),
    ) -> Batch {
        let checkpoint = self.checkpoint.clone();
        let (epoch, opened_by) = self.last.epoch_of_child().expect("epochs do not run out");
        let mut header = Header {
            epoch,
            opened_by,
            next: Digest::ZERO,
            height: self.last.height.next(),
            log_time_ms,
            first: self.last.end(),
            count: codec::length(entries.transactions().len()),
            forced: 0,
            first_index: self.last.end_index(),
            parent: self.last.digest(),
            entries_root: entries.tree().root(),
            signatures: entries.signatures(0),
            history_root: self.history.root(),
            checkpoint: Batch::checkpoint_digest(&checkpoint),
            ..self.last.clone()
        };
        edit(&mut header);
        if header.signatures == entries.signatures(0) {
            header.signatures = entries.signatures(header.forced);
        }
        self.history.push(&header.digest());
        self.last = header.clone();
        let certificate = self.fixture.certificate(&header, self.signers.iter().copied());
        let certified = Arc::new(CertifiedHeader { header, voucher: None, certificate });
        Batch { certified, checkpoint, entries: Arc::new(entries) }
    }
}
