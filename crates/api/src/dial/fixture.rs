//! A name server on loopback, for tests.

use std::{
    collections::HashMap,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use hickory_resolver::proto::{
    op::{Message, ResponseCode},
    rr::{RData, Record},
};
use parking_lot::Mutex;
use tokio::{net::UdpSocket, time::sleep};

/// It serves until its runtime ends, and says "no such name" of any that it was not told about.
#[derive(Clone)]
pub struct NameServer {
    /// Where it listens.
    pub address: SocketAddr,
    zone: Arc<Mutex<HashMap<String, Entry>>>,
}

enum Entry {
    Addresses(Vec<IpAddr>),
    Silent { ignored: usize },
    Refused,
}

impl NameServer {
    /// A server that knows no name.
    pub async fn start() -> Self {
        Self::taking(Duration::ZERO).await
    }

    /// The same, but it takes `time` over each answer.
    pub async fn taking(time: Duration) -> Self {
        let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let server = Self { address: socket.local_addr().unwrap(), zone: Arc::default() };
        let (serving, mut packet) = (server.clone(), [0; 1_500]);
        tokio::spawn(async move {
            while let Ok((bytes, asker)) = socket.recv_from(&mut packet).await {
                if let Some(answer) = serving.answer(&packet[..bytes]) {
                    sleep(time).await;
                    _ = socket.send_to(&answer, asker).await;
                }
            }
        });
        server
    }

    /// Gives `name` these addresses.
    pub fn set(&self, name: &str, addresses: &[&str]) {
        let addresses = addresses.iter().map(|it| it.parse().unwrap()).collect();
        self.zone.lock().insert(format!("{name}."), Entry::Addresses(addresses));
    }

    /// Refuses queries for `name`, as a server does that is not meant for this client.
    pub fn refuse(&self, name: &str) {
        self.zone.lock().insert(format!("{name}."), Entry::Refused);
    }

    /// Answers no more queries for `name`.
    pub fn silence(&self, name: &str) {
        self.zone.lock().insert(format!("{name}."), Entry::Silent { ignored: 0 });
    }

    /// How many queries for `name` it has ignored since [`Self::silence`].
    pub fn ignored(&self, name: &str) -> usize {
        match self.zone.lock().get(&format!("{name}.")) {
            Some(Entry::Silent { ignored }) => *ignored,
            _ => 0,
        }
    }

    fn answer(&self, packet: &[u8]) -> Option<Vec<u8>> {
        let request = Message::from_vec(packet).ok()?;
        let query = request.queries.first()?.clone();
        let mut answer = Message::response(request.metadata.id, request.metadata.op_code);
        match self.zone.lock().get_mut(&query.name().to_ascii()) {
            None => answer.metadata.response_code = ResponseCode::NXDomain,
            Some(Entry::Refused) => answer.metadata.response_code = ResponseCode::Refused,
            Some(Entry::Silent { ignored }) => {
                *ignored += 1;
                return None;
            }
            Some(Entry::Addresses(addresses)) => {
                let all = addresses.iter().copied().map(RData::from);
                let wanted = all.filter(|it| it.record_type() == query.query_type());
                answer
                    .add_answers(wanted.map(|it| Record::from_rdata(query.name().clone(), 0, it)));
            }
        }
        answer.add_query(query).to_vec().ok()
    }
}
