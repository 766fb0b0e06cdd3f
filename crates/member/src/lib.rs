//! One member's process: peers, disk, client API, posting.
