use larkspur_chain::ChainState;
use larkspur_proof::{
    SecretKey, TransactionDraft, Via,
    codec::Codec,
    fixtures::{Fixture, Log},
    merkle::History,
};
use tempfile::TempDir;

use super::*;
use crate::command::Outcome::*;

const ISSUER: u8 = 0;
const ADA: u8 = 1;
const BO: u8 = 2;

fn key(name: u8) -> SecretKey {
    SecretKey::from_seed(&[name; 32])
}

fn account(name: u8) -> PublicKey {
    key(name).public()
}

struct Rig {
    payments: Payments,
    log: Log,
    _dir: TempDir,
}

impl Rig {
    fn new() -> Self {
        let dir = tempfile::tempdir().unwrap();
        let payments = Payments::open(Database::open(dir.path()).unwrap(), account(ISSUER));
        Self { payments: payments.unwrap(), log: Fixture::new(4).log(), _dir: dir }
    }

    /// Executes one batch of payloads, each with its sender.
    fn execute(&mut self, payloads: &[(u8, String)]) -> Vec<Outcome> {
        let (network, last) = (self.log.last.network, &self.log.last);
        let sign = |((sender, text), salt): (&(u8, String), u64)| {
            let payload = text.as_bytes();
            TransactionDraft { network, via: Via::Either, expiry_ms: 1_000, salt, payload }
                .sign(&key(*sender))
        };
        let transactions = payloads.iter().zip(last.end_index()..).map(sign).collect();
        let batch = self.log.append(last.log_time_ms + 1, transactions);
        let earlier = self.payments.changes.receipts.len();
        self.payments.execute(&batch.into()).unwrap();
        self.payments.changes.receipts[earlier..].iter().map(|(_, it)| it.outcome).collect()
    }

    fn commit(&mut self) {
        let cursor = Cursor::from_bytes(&[self.log.last.to_bytes(), vec![0; 20]].concat());
        self.payments.commit(&cursor.unwrap()).unwrap();
    }

    fn balance(&self, name: u8) -> u64 {
        self.payments.database.snapshot().balance(&account(name)).unwrap()
    }
}

fn deposit(cents: u64, to: u8) -> (u8, String) {
    (ISSUER, format!("deposit {cents} {}", account(to)))
}

fn pay(from: u8, cents: u64, to: u8) -> (u8, String) {
    (from, format!("pay {cents} {} any memo", account(to)))
}

#[test]
fn money_is_spent_once_within_a_batch_and_across_uncommitted_ones() {
    let mut rig = Rig::new();
    let outcomes = rig.execute(&[deposit(10, ADA), pay(ADA, 6, BO), pay(ADA, 6, BO)]);
    assert_eq!(outcomes, [Succeeded, Succeeded, InsufficientFunds]);
    let outcomes = rig.execute(&[pay(ADA, 5, BO), pay(ADA, 4, ADA), (ADA, "withdraw 4".into())]);
    assert_eq!(outcomes, [InsufficientFunds, Succeeded, Succeeded]);
    rig.commit();
    assert_eq!((rig.balance(ADA), rig.balance(BO)), (0, 6));
    let summary = audit(&rig.payments.database).unwrap().unwrap();
    assert_eq!((summary.accounts, summary.supply), (1, 6));
}

fn once(reference: &str, (sender, command): (u8, String)) -> (u8, String) {
    (sender, format!("once {reference} {command}"))
}

#[test]
fn a_senders_reference_succeeds_once_within_a_batch_and_across_commits_and_restarts() {
    let mut rig = Rig::new();
    rig.execute(&[(ISSUER, "enable once".into()), deposit(10, ADA)]);
    let [large, small] = [11, 4].map(|cents| once("17", pay(ADA, cents, BO)));
    let outcomes = rig.execute(&[large.clone(), small.clone(), small.clone(), large]);
    assert_eq!(outcomes, [InsufficientFunds, Succeeded, Repeated, Repeated]);
    let others = [small.clone(), once("17", pay(BO, 1, ADA)), once("18", pay(ADA, 1, BO))];
    assert_eq!(rig.execute(&others), [Repeated, Succeeded, Succeeded]);
    rig.commit();
    drop(rig.payments);
    let database = Database::open(rig._dir.path()).unwrap();
    assert_eq!(audit(&database).unwrap().unwrap().supply, 10);
    rig.payments = Payments::open(database, account(ISSUER)).unwrap();
    let again = [small, once("", deposit(1, BO)), once(&"r".repeat(101), deposit(1, BO))];
    assert_eq!(rig.execute(&again), [Repeated, Malformed, Malformed]);
    assert_eq!((rig.balance(ADA), rig.balance(BO)), (6, 4));
}

#[test]
fn until_the_issuer_enables_references_a_log_gives_the_state_that_it_always_did() {
    let state_after = |payloads: [(u8, String); 2]| {
        let mut rig = Rig::new();
        rig.execute(&[deposit(10, ADA)]);
        assert_eq!(rig.execute(&payloads), [Malformed; 2]);
        rig.payments.summary.state_hash()
    };
    let new = [(ADA, "enable once".into()), once("17", pay(ADA, 4, BO))];
    assert_eq!(state_after(new), state_after([(ADA, "junk".into()), (ADA, "junk".into())]));
}

#[test]
fn no_payload_makes_money_or_stops_the_application() {
    let (mut rig, bo) = (Rig::new(), account(BO));
    let outcomes = rig.execute(&[(ADA, deposit(1, ADA).1), deposit(u64::MAX, ADA), deposit(1, BO)]);
    assert_eq!(outcomes, [NotIssuer, Succeeded, Overflow]);
    let amounts = ["0", "01", "+1", "-1", "1.5", "", "18446744073709551616"];
    let others = ["", "pay", "pay 1", "pay 1 Bo", "withdraw", "burn 1"].map(String::from);
    for payload in amounts.map(|amount| format!("pay {amount} {bo}")).into_iter().chain(others) {
        assert_eq!(rig.execute(&[(ADA, payload.clone())]), [Malformed], "{payload}");
    }
}

#[test]
fn a_key_that_anybody_can_sign_for_neither_gets_nor_spends_money() {
    let (mut rig, zero) = (Rig::new(), PublicKey([0; 32]));
    let to_zero = [(ISSUER, format!("deposit 5 {zero}")), (ADA, format!("pay 5 {zero}"))];
    assert_eq!(rig.execute(&[deposit(10, ADA)]), [Succeeded]);
    assert_eq!(rig.execute(&to_zero), [WeakKey, WeakKey]);

    let mut balances = Balances::from([(zero, 5)]);
    let theft = Command::Pay { cents: 5, to: account(BO) };
    assert_eq!(rig.payments.apply(&mut balances, zero, theft), WeakKey);

    let dir = tempfile::tempdir().unwrap();
    assert!(Payments::open(Database::open(dir.path()).unwrap(), zero).is_err());
}

#[test]
fn the_state_hash_follows_the_log_and_not_the_commits() {
    let hash = |last: (u8, String), commits: bool| {
        let mut rig = Rig::new();
        for payload in [deposit(10, ADA), pay(ADA, 3, BO), last] {
            rig.execute(&[payload]);
            if commits {
                rig.commit();
            }
        }
        rig.payments.summary.state_hash()
    };
    assert_eq!(hash(pay(BO, 3, ADA), true), hash(pay(BO, 3, ADA), false));
    assert_ne!(hash(pay(BO, 3, ADA), true), hash(pay(BO, 2, ADA), true));
    assert_ne!(hash(pay(BO, 3, BO), true), hash(pay(BO, 4, BO), true), "only an outcome differs");
}

#[test]
fn the_audit_finds_balances_that_were_swapped() {
    let mut rig = Rig::new();
    rig.execute(&[deposit(1, ADA), deposit(2, BO)]);
    rig.payments.changes.balances.extend([(account(ADA), 2), (account(BO), 1)]);
    rig.commit();
    assert!(audit(&rig.payments.database).is_err());
}

/// A transaction that was forced just before an outage of the ledger is executed after it, and
/// meanwhile log time goes on.
#[test]
fn no_result_counts_as_dropped_until_the_log_has_absorbed_a_round_an_hour_past_its_expiry() {
    let (mut rig, fixture) = (Rig::new(), Fixture::new(4));
    let id = *fixture.transaction(0, 1_000).id();
    for (closed_ms, is_dropped) in [(0, false), (999, false), (3_601_000, false), (3_601_001, true)]
    {
        let state = ChainState { closed_ms, ..ChainState::genesis(&fixture.committee) };
        let (no_tc, no_nonces) = (None::<u8>.to_bytes(), Vec::<u64>::new().to_bytes());
        let fields =
            [no_tc, state.to_bytes(), no_nonces, History::default().to_bytes(), vec![0; 8]];
        let mut batch = rig.log.append(7_200_000 + closed_ms, Vec::new());
        batch.checkpoint = fields.concat().into();
        rig.payments.execute(&batch.into()).unwrap();
        rig.commit();
        assert_eq!(rig.payments.database.may_have_dropped(&id), is_dropped, "at {closed_ms}");

        drop(rig.payments);
        let database = Database::open(rig._dir.path()).unwrap();
        assert_eq!(database.may_have_dropped(&id), is_dropped, "after a restart at {closed_ms}");
        rig.payments = Payments::open(database, account(ISSUER)).unwrap();
    }
}

mod damage;
mod digests;

#[test]
fn an_ordered_transaction_is_executed_without_the_id_that_it_names() {
    let mut rig = Rig::new();
    let sign = |via, (sender, text): (u8, String)| {
        let (network, payload) = (rig.log.last.network, text.as_bytes());
        TransactionDraft { network, via, expiry_ms: 1_000, salt: 0, payload }.sign(&key(sender))
    };
    let first = sign(Via::Committee, deposit(10, ADA));
    let second = sign(Via::After(*first.id()), pay(ADA, 6, BO));
    rig.payments.execute(&rig.log.append(1, vec![first, second]).into()).unwrap();
    rig.commit();
    assert_eq!([rig.balance(ADA), rig.balance(BO)], [4, 6]);
}
