# Bytes that never became a message cost no tokens

**How it showed.** Three members of ten sent one byte in each TLS record, of a frame that never ended. The median rose to 1.2 to 4.3 s, 12 to 42% of the load
was refused, and nobody was throttled. Others sent false batches of 16 MiB and made a new link while each was being decoded. That took three cores, and nobody was banned.

**Cause.** Only the replica takes tokens and bans, and it heard only of whole messages, on a link that was still up.

**Fix.** Every byte that leaves the socket is now accounted for (F1, F5).

- `links/meter.rs` lets TLS read only a little more than the frames that come out of it. A peer that needs more is banned. That covers tiny records,
  padding and key updates alike. Charging tokens for them would not do: at one token a byte, ten members could still send over a million records a second.
- A frame that is cut short takes tokens for what was read.
- A frame that was read is decoded though its link ends, and the next link waits for the verdict.

**Tests.** `a_peer_that_puts_one_byte_in_each_tls_record_is_blamed`, `a_frame_that_never_ends_takes_tokens` and
`a_peer_that_ends_its_link_while_its_frame_is_decoded_is_still_blamed`. `the_smallest_messages_may_each_have_a_tls_record` is the honest worst case.

**Cost.** A link that breaks during a large batch comes back only once that is decoded.

**What failed.** The first meter banned honest peers, because one read from TLS fills the whole buffer that it is given, and so ran 512 KiB ahead of its credit. A frame is
now read 32 KiB at a time.
