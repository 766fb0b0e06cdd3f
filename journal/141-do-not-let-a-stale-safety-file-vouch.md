# Do not let a stale safety file vouch for an older state

## The problem

A start used a safety state if either file had an older sector in the first 4 KiB of the next slot, as proof that
the next write was never completed ([journal 085](085-give-the-safety-state-its-own-files.md)). That was wrong in
both directions.

- A file that has missed writes has such a sector too. With one bad bit in the other file, the store returned
  the state before the last signature, and did not know.
- A state over 4 KiB, which is about 88 members, can be torn after its first block. No older sector was then left
  where the start looked, and a plain power loss cost the state.

The tests tore large writes at random sectors, which almost never spares the whole first block in both files.

## Options

| option | verdict |
|---|---|
| Require the proof from both files | Not built. One lost file would cost the state. |
| Write the files one after the other, or add a third | Not built. It adds a sync to every vote. |
| Both copies in one file, with one sync | Not built. One stale file would be a silent rollback. |
| **Say in each sector how long its write is, and weigh the two files against each other (W2)** | Chosen. It adds no write. |

The rule needs to know which writes were completed, so a write now begins only when the one before is synced in
both files. A start replaces each file atomically, with every sector labelled. It used to overwrite the slots, and
used an interrupted write's number again.

Some cases look the same on disk, and we chose a known loss over a possible rollback: a write that reached only
one file and was then damaged there now costs the state.

## What it costs

Less than before. A caller that saves only the state writes one file itself, so it wakes one thread and not two.
A member's commit whose state has not changed syncs only the log. `time target/release/examples/commits 8 32`
measures the first of these, in three alternating runs at a load average of 24:

| | p50 of a commit | CPU for 3,600 commits |
|---|---|---|
| before | 0.75, 0.74, 0.75 ms | 0.95, 0.89, 0.94 s |
| after | 0.70, 0.69, 0.78 ms | 0.75, 0.76, 0.75 s |

## How we know

`safety_faults.rs` mixes sizes up to 16 KiB, torn writes, stale files and damage. Its tests fail on the old code.
