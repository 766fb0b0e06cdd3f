//! How many pages each party is having read. A page takes several turns at the disk, and holds memory
//! between them. Without a limit, a party's many pages would all be half read, and none finished.

use std::collections::HashMap;

use larkspur_api::{Code, Refusal, fair_share::Party};
use parking_lot::Mutex;

const MAX_PAGES_A_PARTY: usize = 16;

/// It has only the parties with a page under way.
#[derive(Default)]
pub struct PageReaders(Mutex<HashMap<Party, usize>>);

/// One page under way, until it is dropped.
pub struct Reading<'a>(&'a PageReaders, Party);

impl PageReaders {
    pub fn begin(&self, party: Party) -> Result<Reading<'_>, Refusal> {
        let mut pages = self.0.lock();
        let own = pages.entry(party).or_default();
        if *own == MAX_PAGES_A_PARTY {
            return Err(Code::Overloaded.into());
        }
        *own += 1;
        Ok(Reading(self, party))
    }
}

impl Drop for Reading<'_> {
    fn drop(&mut self) {
        let mut pages = self.0.0.lock();
        if let Some(own @ 2..) = pages.remove(&self.1) {
            pages.insert(self.1, own - 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_party_is_refused_only_while_it_has_its_limit_of_pages_under_way() {
        let party = |last| Party::from(std::net::SocketAddr::from(([192, 0, 2, last], 1)));
        let readers = PageReaders::default();
        let mut pages = Vec::from_iter((0..MAX_PAGES_A_PARTY).map(|_| readers.begin(party(1))));
        assert!(pages.iter().all(Result::is_ok));
        assert_eq!(readers.begin(party(1)).err().map(|it| it.code), Some(Code::Overloaded));
        assert!(readers.begin(party(2)).is_ok());
        pages.pop();
        assert!(readers.begin(party(1)).is_ok());
        drop(pages);
        assert!(readers.0.lock().is_empty());
    }
}
