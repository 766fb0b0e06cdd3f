# 1658. Bug: an alert paged on a healthy network

**Seen.** An independent tester ran the shipped rules in Prometheus, with rounds of 12 minutes. `LarkspurNotSettling` paged for every member, from 5 minutes after the first scrape until the next round.

**Cause.** A series that has just begun has had no changes in the last 30 minutes either, and the rule held that for only 5.

**Fix.** It looks back 15 minutes, and must hold for 20. The other rules of that form already wait longer than what they watch. `LarkspurWaitsForArchives` now covers the ledger too, which the tester found without an alert.

**Cost.** None: a real stall still pages after 35 minutes. **Test.** Two more cases in `alerts.test.yml`.
