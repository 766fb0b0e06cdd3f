//! A plan waits while some members cannot check the next committee (N14).

use std::sync::Arc;

use larkspur_proof::{MemberId, Plan, TxId, codec::Codec, fixtures::Fixture};
use larkspur_protocol::{
    Action, Event, IdIndex, IndexFailure, Keys, Message, Now, Recovered, Replica, Setup, Tuning,
    Verifier, View, initial_safety_state, leader,
};

const SIZE: u8 = 4;
const START_UNIX_MS: u64 = 1_000_000;
const MESSAGE_DELAY_MS: u64 = 5;
/// A check takes longer than a message does.
const CHECK_MS: u64 = 50;

struct NoIds;

impl IdIndex for NoIds {
    fn are_known(&self, ids: &[&TxId]) -> Result<Vec<bool>, IndexFailure> {
        Ok(vec![false; ids.len()])
    }

    fn claim(&self, _: &TxId, _: u64) -> Result<bool, IndexFailure> {
        Ok(true)
    }

    fn may_forget_before(&self, _: u64) {}
}

#[derive(Default)]
struct World {
    now_ms: u64,
    replicas: Vec<Replica>,
    /// Each event with its time and its recipient.
    pending: Vec<(u64, MemberId, Event)>,
    /// The members whose checks fail.
    cannot_check: Vec<MemberId>,
    /// A member that is cut off from the others.
    cut_off: Option<MemberId>,
    /// The links, as sender and recipient, over which no objection has any effect.
    unheeded: Vec<(MemberId, MemberId)>,
    /// How many checks were asked for by members that are not cut off.
    checks: usize,
    is_closed: bool,
}

fn members() -> impl Iterator<Item = MemberId> {
    (0..SIZE).map(MemberId)
}

/// The members in the order in which they first lead.
fn leaders() -> [MemberId; 4] {
    [1, 2, 3, 0].map(|view| leader(&Fixture::new(SIZE.into()).committee, View(view)))
}

fn rotation_ms() -> u64 {
    u64::from(SIZE) * Tuning::default().term_ms
}

fn plan(lasts_ms: u64) -> Arc<Plan> {
    let fixture = Fixture::new(SIZE.into());
    let next = fixture.successor(4..8, |_| ());
    let mut plan = fixture.plan(&next, START_UNIX_MS + lasts_ms);
    for key in &next.identities {
        plan.accept(&fixture.committee, key, 1).unwrap();
    }
    Arc::new(plan)
}

impl World {
    fn new(cannot_check: &[MemberId]) -> Self {
        let mut world = Self { cannot_check: cannot_check.into(), ..Self::default() };
        for me in members() {
            let Fixture { committee, mut identities, mut certifiers, .. } =
                Fixture::new(SIZE.into());
            let (identity, certifying) =
                (identities.remove(me.index()), certifiers.remove(me.index()));
            let safety_state = Some(initial_safety_state());
            let setup = Setup {
                is_first_start: true,
                me,
                tuning: Tuning::default(),
                keys: Box::new(Keys { identity, certifying }),
                verify: Box::new(Verifier::new(committee.clone(), [0; 32])),
                ids: Box::new(NoIds),
                recovered: Recovered { safety_state, ..Recovered::default() },
                seed: [me.0; 32],
                committees: committee.into(),
            };
            world.replicas.push(Replica::new(setup, world.now()).unwrap());
            members().filter(|&it| it != me).for_each(|it| world.tell(0, me, Event::LinkUp(it)));
        }
        world.run(100);
        world
    }

    fn now(&self) -> Now {
        Now { steady_ms: self.now_ms, unix_ms: START_UNIX_MS + self.now_ms }
    }

    fn tell(&mut self, after_ms: u64, member: MemberId, event: Event) {
        self.pending.push((self.now_ms + after_ms, member, event));
    }

    fn submit(&mut self, to: impl IntoIterator<Item = MemberId>, plan: &Arc<Plan>) {
        to.into_iter().for_each(|member| self.tell(0, member, Event::Plan(plan.clone())));
    }

    fn run(&mut self, for_ms: u64) {
        for _ in 0..for_ms {
            self.now_ms += 1;
            let now = self.now();
            for (_, member, event) in self.pending.extract_if(.., |it| it.0 <= now.steady_ms) {
                self.replicas[member.index()].handle(event, now);
            }
            for me in members() {
                if self.replicas[me.index()].wake_ms() <= self.now_ms && !self.is_closed {
                    let actions = self.replicas[me.index()].step(now).unwrap();
                    actions.into_iter().for_each(|action| self.carry_out(me, action));
                }
            }
        }
    }

    fn carry_out(&mut self, me: MemberId, action: Action) {
        match action {
            Action::Send(to, message) => {
                let peers = members().filter(|&it| it != me && to.includes(it));
                peers.for_each(|peer| self.send(me, peer, &message));
            }
            Action::Sync(sync) => {
                let Ok(synced) = sync.sync(|_| Ok::<_, std::convert::Infallible>(()));
                self.tell(0, me, Event::Synced(synced));
            }
            Action::Check(check) => self.tell(0, me, Event::Checked(check.run(|_| true))),
            Action::Run(job) => self.tell(0, me, Event::Finished(job.run())),
            Action::CheckPlan(plan) => {
                self.checks += usize::from(self.cut_off != Some(me));
                if !self.cannot_check.contains(&me) {
                    self.tell(CHECK_MS, me, Event::PlanReady(plan));
                }
            }
            Action::Closed(_) => self.is_closed = true,
            Action::Blame(peer, what) => panic!("{me} blames {peer} for {what}"),
            _ => {}
        }
    }

    fn send(&mut self, from: MemberId, to: MemberId, message: &Message) {
        let mut message = Message::from_bytes(message.to_bytes()).unwrap();
        if let Message::Complaint(complaint) = &mut message {
            complaint.objects_to_plan &= !self.unheeded.contains(&(from, to));
        }
        if ![Some(from), Some(to)].contains(&self.cut_off) {
            self.tell(MESSAGE_DELAY_MS, to, Event::Message(from, message));
        }
    }

    fn failed_views(&self) -> u64 {
        self.replicas.iter().map(|it| it.status().failed_views).max().unwrap()
    }

    /// No view may fail while the plan waits, and it must go through soon after all can check it.
    fn wait_and_then_repair(&mut self) {
        let failed_before = self.failed_views();
        self.run(2 * rotation_ms());
        assert!(!self.is_closed, "the plan has gone through unchecked");
        assert_eq!(self.failed_views(), failed_before, "honest leaders were deposed");
        self.cannot_check.clear();
        self.run(1_000);
        assert!(self.is_closed, "the plan still waits");
    }
}

#[test]
fn no_leader_loses_its_view_while_over_f_members_cannot_check_a_plan() {
    let mut world = World::new(&leaders()[2..]);
    world.submit(members(), &plan(3_600_000));
    world.wait_and_then_repair();
}

#[test]
fn members_that_were_not_given_the_plan_cost_one_view_in_all() {
    let mut world = World::new(&leaders()[2..]);
    world.submit(leaders()[..2].to_vec(), &plan(3_600_000));
    world.run(2 * rotation_ms());
    assert_eq!((world.failed_views(), world.is_closed), (1, false));
    world.cannot_check.clear();
    // Only a leader that was given the plan proposes it.
    world.run(2 * Tuning::default().term_ms + 1_000);
    assert!(world.is_closed, "the plan still waits");
}

#[test]
fn a_member_that_is_down_counts_with_those_that_cannot_check() {
    let [_, _, unable, down] = leaders();
    let mut world = World::new(&[unable]);
    world.cut_off = Some(down);
    world.run(3_000);
    world.submit(members(), &plan(3_600_000));
    world.run(3_000);
    assert_eq!((world.failed_views(), world.is_closed), (0, false));
    world.cannot_check.clear();
    world.run(1_000);
    assert!(world.is_closed, "the plan still waits");
}

#[test]
fn f_members_that_cannot_check_a_plan_do_not_hold_it_up() {
    let mut world = World::new(&leaders()[3..]);
    world.submit(members(), &plan(3_600_000));
    world.run(500);
    assert_eq!((world.failed_views(), world.is_closed), (0, true));
}

#[test]
fn a_plan_that_has_expired_is_checked_no_more() {
    let mut world = World::new(&leaders());
    world.submit(members(), &plan(2_000));
    world.run(2_000 + 2 * Tuning::default().idle_ms);
    world.checks = 0;
    world.run(5_000);
    assert_eq!(world.checks, 0);
}

/// The others have the plan only from a block, as after their restarts, and then its last holder
/// goes down. Each check has the next committee open this plan's links in place of any other's.
#[test]
#[should_panic(expected = "a plan that nobody holds is still checked")]
fn known_issue_a_dropped_plan_is_checked_until_it_expires() {
    let holder = leaders()[0];
    let mut world = World::new(&leaders()[2..]);
    world.submit([holder], &plan(3_600_000));
    world.run(rotation_ms());
    assert_eq!((world.failed_views(), world.is_closed), (1, false));
    world.cut_off = Some(holder);
    world.run(3 * rotation_ms());
    world.checks = 0;
    world.run(rotation_ms());
    assert_eq!(world.checks, 0, "a plan that nobody holds is still checked");
}

/// Like a leader of 0.2.0, this one takes no notice of objections.
#[test]
#[should_panic(expected = "honest leaders were deposed")]
fn known_issue_a_leader_of_0_2_0_loses_its_views_while_a_plan_waits() {
    let mut world = World::new(&leaders()[2..]);
    world.unheeded = members().map(|from| (from, leaders()[1])).collect();
    world.submit(members(), &plan(3_600_000));
    world.wait_and_then_repair();
}

/// One member cannot check the plan. A Byzantine one withholds its vote too, but does not object.
#[test]
#[should_panic(expected = "honest leaders were deposed")]
fn known_issue_a_byzantine_member_and_one_that_cannot_check_a_plan_depose_honest_leaders() {
    let mut world = World::new(&leaders()[2..]);
    world.unheeded = members().map(|to| (leaders()[3], to)).collect();
    world.submit(members(), &plan(3_600_000));
    world.wait_and_then_repair();
}
