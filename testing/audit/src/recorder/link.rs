//! One `Submit` stream to one member, opened again whenever it breaks.

use std::{
    collections::HashMap,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use prost::Message;
use tokio::{sync::mpsc, time::sleep};
use tokio_stream::wrappers::ReceiverStream;

use super::{Context, RECONNECT_PAUSE, load::Input};
use crate::{
    record::{Sending, What, asks_for_final},
    wire::{self, MemberClient, v1},
    workload::Signed,
};

/// A link with this many unanswered transactions takes no more.
const MAX_UNANSWERED: usize = 1 << 19;
/// A request that has reached this size is sent, which keeps it well under the limit of 1 MiB.
const FULL_REQUEST_BYTES: usize = 512 << 10;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Name {
    pub member: u8,
    /// Floods have their own connection, as another client's would.
    pub floods: bool,
}

/// The sending half of an open stream.
pub struct Link {
    stream: u32,
    requests: mpsc::Sender<v1::SubmitRequest>,
    request: v1::SubmitRequest,
    request_bytes: usize,
    sendings: Vec<Sending>,
    next_number: u64,
    pub unanswered: HashMap<u64, Sending>,
    /// When it last answered, or was sent something while it owed nothing.
    pub quiet_since_ms: u64,
    pub refused_ms: u64,
}

impl Link {
    pub fn has_room(&self) -> bool {
        self.requests.capacity() > 1 && self.unanswered.len() < MAX_UNANSWERED
    }

    /// Does nothing without room.
    pub fn push(&mut self, context: &Context, signed: &Signed, forged: bool) {
        if !self.has_room() {
            return;
        }
        let mut bytes = signed.bytes.clone();
        if forged {
            let mut spoilt = bytes.to_vec();
            spoilt[bytes.len() - 20] ^= 1;
            bytes = spoilt.into();
        }
        self.request_bytes += bytes.len();
        self.request.transactions.push(bytes);
        self.sendings.push(Sending { serial: signed.recipe.serial, forged });
        if self.request_bytes >= FULL_REQUEST_BYTES {
            self.flush(context);
        }
    }

    pub fn flush(&mut self, context: &Context) {
        if self.sendings.is_empty() {
            return;
        }
        let (mut request, sendings) =
            (std::mem::take(&mut self.request), self.sendings.split_off(0));
        self.request_bytes = 0;
        if asks_for_final(&sendings) {
            request.set_certificate(v1::CertificateKind::Final);
        }
        let Ok(permit) = self.requests.try_reserve() else { return };
        if self.unanswered.is_empty() {
            self.quiet_since_ms = context.now_ms();
        }
        self.unanswered.extend((self.next_number..).zip(sendings.iter().copied()));
        self.next_number += sendings.len() as u64;
        // Noted first, so that the record never has an answer before its question.
        context.note(What::Sent { stream: self.stream, sendings });
        permit.send(request);
    }
}

pub async fn keep_open(context: Arc<Context>, name: Name, inputs: mpsc::Sender<Input>) {
    while context.is_loading() {
        if let Ok(channel) = context.members[usize::from(name.member)].connect().await {
            let stream = context.calls.fetch_add(1, Relaxed);
            context.note(What::Opened { stream, member: name.member });
            let ended = converse(&context, MemberClient::new(channel), name, stream, &inputs).await;
            let code = ended.map_or_else(|status| wire::code(&status), |()| "ended".to_owned());
            context.note(What::Broke { stream, code });
            let _ = inputs.send(Input::Broke(name)).await;
        }
        sleep(RECONNECT_PAUSE).await;
    }
}

async fn converse(
    context: &Context,
    client: MemberClient<tonic::transport::Channel>,
    name: Name,
    stream: u32,
    inputs: &mpsc::Sender<Input>,
) -> tonic::Result<()> {
    let (requests, to_send) = mpsc::channel(1024);
    // The stream outlives the load, which stops taking inputs: answers are still owed on it.
    let _held_open = requests.clone();
    let link = Link {
        stream,
        requests,
        request: v1::SubmitRequest::default(),
        request_bytes: 0,
        sendings: Vec::new(),
        next_number: 0,
        unanswered: HashMap::new(),
        quiet_since_ms: 0,
        refused_ms: 0,
    };
    let _ = inputs.send(Input::Opened(name, link)).await;
    let mut client = client.max_decoding_message_size(usize::MAX);
    let mut responses = client.submit(ReceiverStream::new(to_send)).await?.into_inner();
    while let Some(response) = responses.message().await? {
        context.note(What::Answered { stream, response: response.encode_to_vec().into() });
        let _ = inputs.send(Input::Answered(name, response)).await;
    }
    Ok(())
}
