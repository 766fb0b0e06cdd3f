# Sign only from the directory that set-up made

## The problem

The ledger made its directory if there was none. After a volume failed to mount, or a backup was restored, it signed rounds and gave out slots again.
That contradicts its receipts and its proofs of finality. Only a warning in the operator's page stood in the way.

## Options

These were weighed on paper.

| for an empty directory | verdict |
|---|---|
| A flag for the first start. | It would stay in the service's unit. |
| A permit beside the key, which the first start spends. | The key's directory is read-only under systemd and in containers. |
| **Set-up makes the directory together with the key.** | Chosen (G21). The ledger's own files do not depend on the committee, so they can be made first. Their labels name the key. |

| for an old copy | verdict |
|---|---|
| Wait for a quorum of members after each start. | Forcing must work while the whole committee is silent (P8). |
| Stop when a certified batch absorbs an unknown round. | That would work after members restart too, but a Byzantine quorum could stop forcing. |
| **Callers show the ledger's own signatures, and it waits a moment for them.** | Chosen (G22). Nobody can forge the reason to stop. |

The round travels in a header, so one check covers every call, in gRPC and HTTP. It is usually the ledger's newest, and then costs one comparison.
The wait is 2 s, or half a round: members try again every 250 ms, and a distant one needs a few round trips to connect.

## What it cannot do

A directory cannot tell that it is old, so someone else must. Members remember the newest round only in memory, and never see receipts.
[The specification](../docs/spec/ledger.md#what-the-stand-in-does-not-do) lists the cases that remain. A ledger that is restarted more often than
it waits never closes a round, whereas before it closed an overdue one at once.
