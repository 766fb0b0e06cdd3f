//! Whom a client talks to in one epoch.

use std::sync::Arc;

use larkspur_api::{
    Channel, ChannelError, Code, MAX_MESSAGE_BYTES, Meter, Refusal, metered_channel,
    v1::{ledger_client::LedgerClient, member_client::MemberClient},
};
use larkspur_proof::Committee;

use crate::Options;

/// A member or a follower.
#[derive(Clone)]
pub(crate) struct Server {
    pub url: String,
    pub meter: Meter,
    /// `None` if a later committee file gives a URL that cannot be dialled.
    channel: Option<Channel>,
}

impl Server {
    fn at(url: &str) -> Result<Self, ChannelError> {
        let meter = Meter::default();
        Ok(Self { url: url.to_owned(), channel: Some(metered_channel(url, meter.clone())?), meter })
    }

    pub fn channel(&self) -> Result<Channel, Refusal> {
        let undialled = || Refusal::new(Code::Unreachable, format!("cannot dial {:?}", self.url));
        self.channel.clone().ok_or_else(undialled)
    }

    pub fn client(&self) -> Result<MemberClient<Channel>, Refusal> {
        Ok(MemberClient::new(self.channel()?).max_decoding_message_size(MAX_MESSAGE_BYTES))
    }
}

/// One committee's servers.
pub(crate) struct Roster {
    pub committee: Arc<Committee>,
    /// By member number.
    pub members: Vec<Server>,
    followers: Vec<Server>,
    pub ledger_channel: Channel,
    pub ledger_url: String,
    pub ledger_meter: Meter,
}

impl Roster {
    /// The pinned committee's servers, or those that `options` put in their place.
    pub fn pinned(committee: Arc<Committee>, options: &Options) -> Result<Self, ChannelError> {
        let file = committee.file();
        let members = committee.ids().zip(&file.members);
        let members = members.map(|(id, entry)| options.member_urls.get(&id).unwrap_or(&entry.url));
        let ledger_url = options.ledger_url.as_ref().unwrap_or(&file.ledger.url).clone();
        let ledger_meter = Meter::default();
        Ok(Self {
            members: members.map(|url| Server::at(url)).collect::<Result<_, _>>()?,
            followers: (options.follower_urls.iter().map(|url| Server::at(url)))
                .collect::<Result<_, _>>()?,
            ledger_channel: metered_channel(&ledger_url, ledger_meter.clone())?,
            ledger_meter,
            ledger_url,
            committee,
        })
    }

    /// The servers of a later committee. One whose URL in the file is unchanged keeps its
    /// connection, and whatever URL the options have put in its place.
    pub fn moved_to(&self, committee: Arc<Committee>, options: &Options) -> Self {
        let server = |url: &String| {
            let mut before = self.committee.file().members.iter().zip(&self.members);
            match before.find(|(entry, _)| entry.url == *url) {
                Some((_, server)) => server.clone(),
                None => Server::at(options.later_urls.get(url).unwrap_or(url)).unwrap_or(Server {
                    url: url.clone(),
                    meter: Meter::default(),
                    channel: None,
                }),
            }
        };
        let url = options.ledger_url.as_ref().unwrap_or(&committee.file().ledger.url);
        let ledger_meter = self.ledger_meter.clone();
        let dial = || metered_channel(url, ledger_meter.clone()).ok();
        let moved = (*url != self.ledger_url).then(dial).flatten();
        let (ledger_channel, ledger_url) = match moved {
            Some(channel) => (channel, url.clone()),
            None => (self.ledger_channel.clone(), self.ledger_url.clone()),
        };
        let members = committee.file().members.iter().map(|entry| server(&entry.url)).collect();
        let followers = self.followers.clone();
        Self { members, followers, ledger_channel, ledger_url, ledger_meter, committee }
    }

    /// Whom feeds read from: the followers if any are given, and otherwise the members.
    pub fn feed_sources(&self) -> &[Server] {
        if self.followers.is_empty() { &self.members } else { &self.followers }
    }

    /// The members and the followers.
    pub fn servers(&self) -> impl Iterator<Item = &Server> {
        self.members.iter().chain(&self.followers)
    }

    pub fn ledger(&self) -> LedgerClient<Channel> {
        LedgerClient::new(self.ledger_channel.clone()).max_decoding_message_size(MAX_MESSAGE_BYTES)
    }
}
