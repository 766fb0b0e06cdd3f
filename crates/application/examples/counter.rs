//! A whole application: a counter that `add N` raises, kept in one file.

use std::{collections::BTreeMap, env, fs, io, io::Write, sync::Arc};

use larkspur_application::{
    Application, Batch, BoxError, Cursor, Finality, Runner,
    client::{
        Client, Options,
        proof::{Committee, Digest, Height},
    },
};

#[derive(Default)]
struct Counter {
    total: u64,
    cursor: Option<Cursor>,
    digests: BTreeMap<Height, Digest>,
}

impl Counter {
    fn open() -> Result<Self, BoxError> {
        let bytes = match fs::read("counter.state") {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Self::default()),
            read => read?,
        };
        let (total, rest) = bytes.split_first_chunk().ok_or("counter.state is too short")?;
        let (cursor, digests) = Cursor::split_from(rest)?;
        let heights = (1..=cursor.executed().height.0).rev().map(Height);
        let digests = heights.zip(digests.as_chunks().0.iter().copied().map(Digest)).collect();
        Ok(Self { total: u64::from_be_bytes(*total), cursor: Some(cursor), digests })
    }
}

fn parse(payload: &[u8]) -> Option<u64> {
    str::from_utf8(payload).ok()?.strip_prefix("add ")?.parse().ok()
}

impl Application for Counter {
    fn cursor(&self) -> Result<Option<Cursor>, BoxError> {
        Ok(self.cursor.clone())
    }

    fn digest_at(&self, height: Height) -> Result<Option<Digest>, BoxError> {
        Ok(self.digests.get(&height).copied())
    }

    fn execute(&mut self, batch: &Batch) -> Result<(), BoxError> {
        self.digests.insert(batch.height(), batch.digest());
        for entry in batch.entries() {
            // Anyone can submit anything, so a bad payload must not stop the application.
            let Some(amount) = parse(entry.transaction.payload()) else { continue };
            self.total = self.total.saturating_add(amount);
            println!("{}: added {amount}, total {}", entry.position, self.total);
        }
        Ok(())
    }

    /// Renaming a synced file replaces the total, the cursor and the digests together.
    fn commit(&mut self, cursor: &Cursor) -> Result<(), BoxError> {
        self.digests = self.digests.split_off(&cursor.oldest_digest_needed());
        let newest_first = Vec::from_iter(self.digests.values().rev().flat_map(|digest| digest.0));
        let mut file = fs::File::create("counter.state.new")?;
        file.write_all(&self.total.to_be_bytes())?;
        file.write_all(&cursor.to_bytes())?;
        file.write_all(&newest_first)?;
        file.sync_all()?;
        fs::rename("counter.state.new", "counter.state")?;
        Ok(fs::File::open(".")?.sync_all()?)
    }
}

#[tokio::main]
async fn main() -> Result<(), BoxError> {
    let path = env::var("LARKSPUR_COMMITTEE").map_err(|_| "set LARKSPUR_COMMITTEE")?;
    let committee = Arc::new(Committee::from_json(&fs::read_to_string(path)?)?);
    // Any arguments are the URLs of followers. Without them it reads from the members.
    let options = Options { follower_urls: env::args().skip(1).collect(), ..Options::default() };
    let counter = Counter::open()?;
    println!("starting with total {}", counter.total);
    let runner = Runner::new(Client::new(committee, options)?, Finality::Certified);
    let Err(error) = runner.run(counter).await;
    Err(error.to_string().into())
}
