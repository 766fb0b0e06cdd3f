//! The proxy as a program, for the fault player.

use std::{future, io, net::SocketAddr};

use clap::Parser;
use larkspur_provider::Node;
use tokio::net::TcpListener;

/// Pass JSON-RPC calls on to a local chain, with the faults that were last posted to /faults as JSON
#[derive(Parser)]
struct Args {
    /// Where to serve
    #[arg(long, value_name = "ADDR")]
    listen: SocketAddr,
    /// The chain
    #[arg(long, value_name = "URL")]
    chain: String,
}

#[tokio::main(worker_threads = 2)]
async fn main() -> io::Result<()> {
    let Args { listen, chain } = Args::parse();
    let _node = Node::serve(TcpListener::bind(listen).await?, chain);
    future::pending().await
}
