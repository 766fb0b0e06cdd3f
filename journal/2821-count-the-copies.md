# 2821. Count the copies of every payload, and attack them

**The problem.** With fewer copies no disk has a whole batch, so the simulator's old check, that some honest disk has it, says nothing. And no network may choose fewer copies until the rules have been attacked by someone who did not write them.

**The oracle** reads the simulated disks after every write, and checks two things until a batch has settled:

1. From the moment that a block has enough honest votes for a QC, `copies` less the dishonest members have each of its payloads.
2. An honest member has every payload that it has claimed.

A member that has lost its disk stands for what it had until it says that it is ready, and counts toward f meanwhile. The first check is the promise. The second found every bug below:
lanes have spare holders, so one lost copy seldom takes the count under the least.

**What it found,** in its first thousand seeds:

| seeds | what happened | also by default |
|---|---|---|
| 2 | A holder entered the next epoch while it was behind, and then took the old epoch's batches as bare parts. The new epoch's tree had none of the old blocks, so it dropped payloads that it had claimed. | No |
| none: by reading that one | A member that left the committee while behind took only whole batches, and served nothing from its blocks. If the honest holders of a part had all left so, its batch could never settle. | No |
| 3 | A member said that it was ready before the batches below its fresh block were on disk. A sync of the safety state alone had overtaken the log's, and completed the start. | **Yes** |

All three are mended. The last showed only through empty bundles, which we had nearly left out of the count as having nothing to lose.

Three of the next 1,500 seeds broke the liveness bound. Payloads that followed a manifest were sent only once, so one lost message halted an honest lane for as long as manifests stayed on.
With that mended, 2,500 seeds pass, in which 3,551 disks were lost or damaged and then restored.

**What attackers still gain.** One simulated run each, of 31 members with 12 copies at 300,000 a second, with `--scale 50 --signature-us 1 --mbit 2600 --ms 4000 --from-view 12`:

| `--attack` | p50/p99 in ms | honest leaders |
|---|---|---|
| `empty-claims`, `fewest-copies` | 176/224, 188/243 | |
| `manifest-stockpile`, `drop-duties` | 184/302, 184/333 | |
| `forged-manifests`, `unchecked-manifests` | 212/283, 261/395 | |
| `never-whole` | 204/785 | |
| `acknowledge-to-owners` | 189/534 | Six were found slow, and handed over. |
| `unclaimed-lanes` | 205/807 | Four were deposed, before members had volunteered for those lanes. |

**Where the oracle was wrong.** It held members to claims for blocks whose *ancestors* had lost to a rival, and it compared a batch that had been fetched whole by its certificate, of which there can be several.

**Six losses are planted,** and a test or a campaign must see each: a vote with one claim too few, a claim before its sync, dropping claimed payloads, owing nothing after an old disk, a mark that is not stored, and being ready before the fresh block.
A seventh, bare parts after a start by default, stopped losing anything once such batches were owed (R24). An older planted bug covers taking them without owing them.

The model of [700](700-vote-without-the-payload.md)'s rules is removed, as nothing that was built rests on it.
