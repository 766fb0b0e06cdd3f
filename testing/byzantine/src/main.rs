//! A Byzantine member, for `larkspur bench --attack`. It is the production member, with the
//! simulator's attacker around its replica. Nothing here is linked into `larkspur`.

mod engine;
mod floods;
mod names;
mod poster;

use std::{fs, path::PathBuf, sync::LazyLock};

use clap::Parser;
use larkspur_base::Backend;
use larkspur_ledger::StandInBackend;
use larkspur_member::{Config, Keys, RunError};
use larkspur_proof::{MemberId, MemberSet, SecretKey, Transaction, TransactionDraft};
use larkspur_protocol::{Halt, Now, Replica, Setup};
use larkspur_sim::{Attacker, AttackerSetup, policy::Rule};
use tokio_util::sync::CancellationToken;

use crate::{engine::ByzantineEngine, floods::Flooder, names::Named};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A Byzantine member, which attacks its committee from the first transaction on. For tests only.
#[derive(Parser)]
#[command(after_long_help = names::help())]
struct Args {
    /// Print the attacks' names, one a line, and exit
    #[arg(long)]
    list: bool,
    /// The attacks to run together, as in slow-leader,censor-lanes
    #[arg(long, value_name = "NAME", value_delimiter = ',', value_parser = names::parse)]
    attack: Vec<Named>,
    /// Rules to follow too, as the simulator's search prints them
    #[arg(long, value_delimiter = ',')]
    rules: Vec<Rule>,
    /// The percentage of the time for which it floods. A small one may never be throttled
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u64).range(1..=100))]
    percent: u64,
    /// With flood-lane: flood at once, and report ready only when the flood has reached the log
    // Makes sure that a short test meets the flood. Off because it delays readiness. Use it when
    // testing flood-lane. Not measured, and no journal entry.
    #[arg(long)]
    head_start: bool,
    /// How many honest members, from the lowest number, an attack singles out [default: f]
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..))]
    victims: Option<u8>,
    /// The numbers of all Byzantine members, this one included
    #[arg(long, value_delimiter = ',', required_unless_present = "list")]
    #[arg(value_parser = clap::value_parser!(u8).range(..100))]
    attackers: Vec<u8>,
    /// The member's configuration file
    #[arg(long, value_name = "FILE", required_unless_present = "list", conflicts_with = "list")]
    config: Option<PathBuf>,
}

fn well_signed(draft: TransactionDraft) -> Transaction {
    static SENDER: LazyLock<SecretKey> = LazyLock::new(|| SecretKey::from_seed(&rand::random()));
    draft.sign(&SENDER)
}

fn start(args: &Args, keys: &Keys, setup: Setup, now: Now) -> Result<ByzantineEngine, Halt> {
    let (committee, me) = (setup.committees.newest().clone(), setup.me);
    let is_honest = |member: &MemberId| !args.attackers.contains(&member.0);
    let honest: MemberSet = committee.ids().filter(is_honest).collect();
    let victims = args.victims.map_or(committee.max_faulty(), usize::from);
    let secrets = || larkspur_protocol::Keys {
        identity: keys.identity(),
        certifying: keys.certifying().expect("an attacker has its own key"),
    };
    let (mut attacks, mut client_attack, mut flood) = (Vec::new(), None, None);
    for &named in &args.attack {
        match named {
            Named::Protocol(attack) => attacks.push(attack),
            Named::Clients(attack) => client_attack = Some(attack),
            Named::Flood(kind) => flood = Some(kind),
            Named::Poster(_) => {}
        }
    }
    let flooder =
        flood.map(|flood| Flooder::new(flood, args.percent, committee.clone(), me, secrets()));
    let attacker = Attacker::new(AttackerSetup {
        committee,
        me,
        keys: Box::new(secrets()),
        well_signed,
        attacks: &attacks,
        rules: &args.rules,
        honest,
        victims: honest.iter().take(victims).collect(),
        seed: rand::random(),
    });
    let peers = setup.committees.newest().ids().filter(|&member| member != me).collect();
    let replica = Replica::new(Setup { tuning: attacker.tuning(setup.tuning), ..setup }, now)?;
    Ok(ByzantineEngine::new(replica, peers, attacker, flooder, client_attack, args.head_start))
}

fn backend(args: &Args) -> &dyn Backend {
    for named in &args.attack {
        if let Named::Poster(attack) = named {
            return attack;
        }
    }
    &StandInBackend
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    let Some(config) = &args.config else {
        names::all().for_each(|(name, ..)| println!("{name}"));
        return Ok(());
    };
    let config = Config::load(config)?;
    let (_, settings) = tokio::sync::watch::channel(config.clone());
    let (keys, never) = (Keys::load(&config.key)?, CancellationToken::new());
    loop {
        match larkspur_member::run_with(
            &settings,
            backend(&args),
            &Default::default(),
            &never,
            |setup, now| start(&args, &keys, setup, now),
        ) {
            // A replica believes its own lane, so the log of a member that forges diverges.
            Err(RunError::Halt(_)) => fs::remove_dir_all(&config.data)?,
            ended => return Ok(ended?),
        }
    }
}
