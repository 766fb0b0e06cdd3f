//! A private name server that is listed before a public one, which answers sooner. Both are on
//! loopback.

use std::{sync::LazyLock, time::Duration};

use larkspur_api::dial::{self, NameServer};
use tokio::{
    runtime::Runtime,
    time::{sleep, timeout},
};

/// Only something that is stuck takes this long.
const TIMEOUT: Duration = Duration::from_secs(30);

/// The process's name servers: the private one, and the public one.
fn servers() -> [NameServer; 2] {
    static SERVERS: LazyLock<([NameServer; 2], Runtime)> = LazyLock::new(|| {
        let start = || {
            let runtime = Runtime::new().unwrap();
            let private = runtime.block_on(NameServer::taking(Duration::from_millis(30)));
            let public = runtime.block_on(NameServer::start());
            dial::set_name_servers(vec![private.address, public.address]);
            ([private, public], runtime)
        };
        std::thread::spawn(start).join().unwrap()
    });
    SERVERS.0.clone()
}

async fn until_found(host: &str, address: &str) {
    let (expected, mut last) = ([address.parse::<std::net::IpAddr>().unwrap()], None);
    let polling = async {
        while !last.insert(dial::addresses(host).await).as_ref().is_ok_and(|it| *it == expected) {
            sleep(Duration::from_millis(20)).await;
        }
    };
    let found = timeout(TIMEOUT, polling).await;
    assert!(found.is_ok(), "{host} gives {last:?}");
}

#[tokio::test]
async fn the_server_that_is_listed_first_decides() {
    let [private, public] = servers();
    private.set("both.test", &["127.0.0.2"]);
    public.set("both.test", &["127.0.0.3"]);
    until_found("both.test", "127.0.0.2").await;
}

#[tokio::test]
async fn a_server_that_refuses_does_not_hide_another() {
    let [private, public] = servers();
    private.set("second-refuses.test", &["127.0.0.2"]);
    public.refuse("second-refuses.test");
    until_found("second-refuses.test", "127.0.0.2").await;
    private.refuse("first-refuses.test");
    public.set("first-refuses.test", &["127.0.0.3"]);
    until_found("first-refuses.test", "127.0.0.3").await;
}

#[tokio::test]
async fn a_server_that_knows_a_name_but_no_address_does_not_hide_another() {
    let [private, public] = servers();
    private.set("bare.test", &["127.0.0.2"]);
    public.set("bare.test", &[]);
    until_found("bare.test", "127.0.0.2").await;
}

/// Containers often have such names.
#[tokio::test]
async fn a_name_may_have_an_underscore() {
    servers()[0].set("member_1.test", &["127.0.0.2"]);
    until_found("member_1.test", "127.0.0.2").await;
}
