//! A member's gateway, with the sample's log and a replica that has no room.

use std::{net::SocketAddr, sync::LazyLock, thread};

use larkspur_api::{
    Code,
    token::{Claims, Issuer},
    v1,
};
use larkspur_member::{
    Clients, Config, Status,
    gateway::{Context, Gateway},
};
use larkspur_proof::{MemberId, Transaction};
use tokio::sync::{mpsc, watch};

use super::{grpc, is_served, post_json, reads, unexpired};
use crate::{
    Target,
    files::{append, open_store},
    sample::{SAMPLE, committee},
};

pub const MEMBER_API: Target = Target {
    name: "member_api",
    seeds: || {
        let transactions = [&unexpired(9), &SAMPLE.transactions[0]].map(|tx| tx.bytes().clone());
        let submit = grpc("Member/Submit", &v1::SubmitRequest::of(transactions.into()));
        let claims = Claims { expiry_seconds: 1, ..Claims::new("acme", Default::default()) };
        let token = issuer().issue(committee().network(), &claims);
        let renew = grpc("Member/Submit", &v1::SubmitRequest { token, ..Default::default() });
        [
            reads("Member"),
            vec![submit, renew, post_json("/v1/transactions", &SAMPLE.transactions[0])],
        ]
        .concat()
    },
    run: |input| is_served(GATEWAY.api, input),
};

fn issuer() -> Issuer {
    Issuer::from_seed(&[1; 32])
}

pub struct Ports {
    api: SocketAddr,
    pub admin: SocketAddr,
}

pub static GATEWAY: LazyLock<Ports> = LazyLock::new(|| {
    let dir = tempfile::tempdir().expect("there is a temporary directory");
    let mut store = open_store(dir.path()).expect("it is empty");
    SAMPLE.batches.iter().for_each(|batch| append(&mut store, batch));
    let any_port = ([127, 0, 0, 1], 0).into();
    let status = watch::Sender::new(Status {
        refusing: None,
        voting: true,
        ..Status::new(committee().clone(), Some(MemberId(0)))
    });
    let (submissions, mut taken) =
        mpsc::channel::<(larkspur_chain::LaneKind, Vec<Transaction>)>(256);
    let clients = Clients { issuers: vec![issuer().public()], ..Clients::default() };
    let config = Config { clients, ..Config::new(any_port, any_port, any_port) };
    let context = Context {
        budget: Default::default(),
        pool: larkspur_member::Pool::start(&config, &Default::default())
            .expect("there are threads"),
        openings: Default::default(),
        committees: watch::channel(std::sync::Arc::new(committee().clone().into())).1,
        routes: Default::default(),
        config,
        batches: store.reader.clone().into(),
        ids: store.ids.clone(),
        submissions,
        status: status.subscribe(),
        registry: Default::default(),
    };
    let gateway = Gateway::start(context).expect("a port is free");
    let ports = Ports { api: gateway.api_address(), admin: gateway.admin_address() };
    thread::spawn(move || {
        let _kept = (dir, store, status);
        while let Some((_, transactions)) = taken.blocking_recv() {
            gateway.dropped(transactions.iter().map(|tx| *tx.id()).collect(), Code::Overloaded);
        }
    });
    ports
});
