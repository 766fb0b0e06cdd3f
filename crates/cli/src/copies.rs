//! The flag that chooses a new network's copies.

use larkspur_proof::Committee;

use crate::common::{Advise, Result};

#[derive(clap::Args, Clone, Copy)]
pub struct CopiesArg {
    /// How many members store each payload, from f+2 to a quorum [default: a quorum]
    ///
    /// Fewer copies raise the load that slow links allow, and lower the number of disks that may be lost
    /// at once. See docs/operate/copies.md.
    // `Committee::copies` says what they gain, why they are off, and when to choose them (journal 2880).
    #[arg(long, value_name = "N")]
    copies: Option<u32>,
}

impl CopiesArg {
    /// The committee file's key, if it is in range for so many members.
    pub fn of(self, members: usize) -> Result<Option<u32>> {
        let checked = self.copies.map(|it| Committee::check_copies_of(members, it).map(|()| it));
        checked.transpose().advise("correct --copies, or leave it out for a quorum")
    }
}
