//! A narrow link towards the client.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy},
    net::{TcpListener, TcpStream},
    sync::Mutex,
    time::sleep,
};

const PACKET_BYTES: usize = 1_500;

/// Its connections take turns, a packet at a time.
#[derive(Clone)]
pub struct Link {
    bytes_per_s: u32,
    turn: Arc<Mutex<()>>,
}

impl Link {
    pub fn new(bytes_per_s: u32) -> Self {
        Self { bytes_per_s, turn: Arc::default() }
    }

    /// Makes `url` lead through this link. The result counts the bytes from that server.
    pub async fn relay(&self, url: &mut String) -> Arc<AtomicUsize> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let server = url.replace("http://", "");
        *url = format!("http://{}", listener.local_addr().unwrap());
        let (link, carried) = (self.clone(), Arc::<AtomicUsize>::default());
        let count = carried.clone();
        tokio::spawn(async move {
            while let Ok((near, _)) = listener.accept().await {
                let far = TcpStream::connect(&server).await.unwrap();
                tokio::spawn(link.clone().carry(near, far, count.clone()));
            }
        });
        carried
    }

    async fn carry(
        self,
        mut near: TcpStream,
        mut far: TcpStream,
        carried: Arc<AtomicUsize>,
    ) -> io::Result<()> {
        let ((mut requests, mut to_client), (mut responses, mut to_server)) =
            (near.split(), far.split());
        let down = async {
            let mut packet = [0; PACKET_BYTES];
            while let bytes @ 1.. = responses.read(&mut packet).await? {
                let turn = self.turn.lock().await;
                sleep(Duration::from_secs(bytes as u64) / self.bytes_per_s).await;
                drop(turn);
                carried.fetch_add(bytes, Ordering::SeqCst);
                to_client.write_all(&packet[..bytes]).await?;
            }
            Ok(())
        };
        tokio::select! {
            ended = down => ended,
            ended = copy(&mut requests, &mut to_server) => ended.map(drop),
        }
    }
}
