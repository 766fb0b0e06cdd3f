# A member that lost its disk in an upgrade stayed down

**Who found it.** An independent tester, in the fix of [3408](3408-bug-a-member-that-restarted-in-an-upgrade-stayed-down.md).

**How it showed.** After the first step of an upgrade from 0.2.0, a member was started on an empty disk. The new binary wrote a store of version 8 and linked to nobody, and `larkspur.previous` then refused that store.

**The cause.** The new binary handed over to one that knows only an earlier version of the store only if it found such a store. An empty directory has no version.

**The fix.** A directory without a manifest suits any release, so the member hands over there too (N13). It does so only while `next_binary` is set, as the first step has it. A first epoch's file names no protocol, so a forgotten `larkspur.previous` would otherwise take over a member whose peers all run the new release.

**What it cost.** Nothing. Without `larkspur.previous`, a new binary still makes its own store on an empty disk.

**The test.** `a_member_that_loses_its_disk_before_the_upgrade_starts_the_previous_binary`.
