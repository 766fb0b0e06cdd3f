# 3358. Bug: a payload could leave its cell, and a day lost a millisecond

**Found by** independent testers.

**The cell.** A spreadsheet that splits only at semicolons does not see the report's quotes, so `a;=1+1` gave a cell with a formula. A payload with a semicolon or a vertical bar now goes into `payload_base64`, as one with a control character did.
So does one of over 32,000 bytes, which Excel may continue in another cell. Its base64 is longer still, but has no character with which to call a function. File names lose the same characters. No real spreadsheet was run.

**The millisecond.** `--until 23:59:59.999999` was rounded down, and so left out the log time `23:59:59.999`. Both ends of a span that is closed below and open above must round up.

**Tests.** `a_payload_stays_text_in_the_csv`, which had expected the semicolon to stay, and `a_day_that_ends_at_its_last_microsecond_has_its_last_millisecond`.

**Cost.** People cannot read those payloads in the CSV.
