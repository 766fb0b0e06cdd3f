//! Every endpoint of every public port, under attack from one address beside a light client.
//!
//! The benchmark `ports` runs the same attacks, and measures the light client's latency.

mod attacks;
mod network;
mod wire;

use std::{
    collections::BTreeSet,
    path::Path,
    time::{Duration, Instant},
};

use self::{
    attacks::Flood,
    network::{Network, STATED_MEMORY_MIB, Server},
};
use crate::stage::{BINARY, cores, within};

/// A light client can be done before an attack has built up.
const LEAST_ATTACK: Duration = Duration::from_millis(500);
const PROTOS: [&str; 5] = [
    include_str!("../../../../api/proto/larkspur/v1/holder.proto"),
    include_str!("../../../../api/proto/larkspur/v1/follower.proto"),
    include_str!("../../../../api/proto/larkspur/v1/epochs.proto"),
    include_str!("../../../../api/proto/larkspur/v1/member.proto"),
    include_str!("../../../../api/proto/larkspur/v1/ledger.proto"),
];

/// A gRPC service has one route for all its methods.
fn endpoints(route: &str) -> Vec<String> {
    let Some((service, _)) = route[1..].split_once("/{").filter(|(name, _)| name.contains('.'))
    else {
        return vec![route.to_owned()];
    };
    let methods = match service.rsplit('.').next().unwrap() {
        "Health" => vec!["Check", "Watch"],
        "ServerReflection" => vec!["ServerReflectionInfo"],
        ours => {
            let proto = PROTOS.iter().find_map(|it| it.split_once(&format!("service {ours} ")));
            let lines = proto.expect(service).1.lines().take_while(|line| *line != "}");
            lines.filter_map(|it| it.trim().strip_prefix("rpc ")?.split('(').next()).collect()
        }
    };
    methods.iter().map(|method| format!("/{service}/{method}")).collect()
}

async fn attack_every_endpoint(server: Server) {
    let _seats = cores(10).await;
    let network = Network::start(Path::new(BINARY)).await;
    let attacks = attacks::against(server, &network);
    let served = BTreeSet::from_iter(network.routes(server).iter().flat_map(|it| endpoints(it)));
    let attacked = BTreeSet::from_iter(attacks.iter().map(|attack| attack.endpoint.clone()));
    let unmatched = Vec::from_iter(served.symmetric_difference(&attacked));
    assert!(unmatched.is_empty(), "each endpoint needs an attack in attacks.rs: {unmatched:?}");

    for attack in attacks {
        let what = format!("{} ({}) is {:?}", attack.endpoint, attack.name, attack.kind);
        let (flood, mut visits) = (Flood::start(&attack, network.address(server)), 0);
        let began = Instant::now();
        let visit = async {
            while visits < 10 || began.elapsed() < LEAST_ATTACK {
                match network.serve_a_light_client(server).await {
                    Ok(()) => visits += usize::from(flood.has_met_its_fate()),
                    // A busy machine can starve the committee.
                    Err(code) if code == "stalled" || code == "catching_up" => {}
                    Err(error) => panic!("the light client failed while {what}: {error}"),
                }
            }
        };
        within(&what, visit).await;
        let memory_mib = network.peak_memory_mib(server);
        eprintln!("{what}: {:?}, {memory_mib} MiB", flood.tally);
        assert!(memory_mib <= STATED_MEMORY_MIB);
    }
}

#[tokio::test]
async fn every_endpoint_of_a_member_serves_a_light_client_under_attack() {
    attack_every_endpoint(Server::Member).await;
}

#[tokio::test]
async fn every_endpoint_of_a_follower_serves_a_light_client_under_attack() {
    attack_every_endpoint(Server::Follower).await;
}

#[tokio::test]
async fn every_endpoint_of_the_ledger_serves_a_light_client_under_attack() {
    attack_every_endpoint(Server::Ledger).await;
}

#[tokio::test]
async fn every_endpoint_of_a_followers_ledger_port_serves_a_light_client_under_attack() {
    attack_every_endpoint(Server::FollowerAsLedger).await;
}
