# 2442. Model the verdict by acknowledgements

**Members do not follow these rules yet.** They change a rule of safety (K2), so they were modelled first. They were later [built, and not kept](2640-the-verdict-by-acknowledgements-built-and-not-kept.md).

## The idea

A member would acknowledge a bundle of a bulk lane only once it knows that the signatures are good: it has checked them, or f+1 members have acknowledged the bundle. The first honest acknowledgement then follows a check, so f+1 acknowledgements are a verdict.
A bundle would have its verdict before it is ordered, and a slow member could skip the checks that others have done.

## The model

`testing/model/src/verdicts.rs` has one lane of two cursors, each with a good bundle and a forged rival, and one block. The Byzantine members acknowledge and claim anything to anyone, and lead. The lane is theirs, or an honest member's. Honest members restart, and forget their checks and acknowledgements.
No forgery may be found good, members must reach one verdict, and a good lane must lose nothing. From every state, the honest members alone must be able to reach the verdict on a committed block.

`larkspur-model verdicts --faulty 1 --restarts 1` keeps all four, for either owner. The tests run that and the rows below in five seconds.
Two restarts in a Byzantine lane take 2.1 million states, and break nothing. With seven members, `--faulty 2`, it did not finish in a minute.

| without | what breaks |
|---|---|
| Knowing before acknowledging | A forgery is found good. So the rule cannot apply to light lanes, which are acknowledged on arrival. |
| f+1 acknowledgements, with f in their place | The same. |
| The whole name, so that a rival's acknowledgements count | The same. The lane shows honest members the good bundle, and has the forged one ordered. |
| The owner's explicit acknowledgement, if it is presumed | The same, for a bundle that a leader makes up in an honest lane. |
| The verdict by lane (S2) | One member keeps the good bundle beside a forged one, and another drops both. |
| The fallback (K3) | A committed block never gets its verdict. A Byzantine leader can order what nobody has acknowledged. Under an honest leader it takes one restart. |

The presumed owner does less harm than the others. Its bundle lacks the owner's signature, so no honest member votes for the block (V7). The verdict is false all the same, and safety should not rest on a second rule.

## What it leaves out

It shares no code with the member. It has one block, and no link that drops. It says nothing of how soon verdicts come, or of who checks.
A member that fetches an available bundle acknowledges it (L4). That fits the rule, as f+1 have acknowledged it before.
Verdicts by acknowledgements need `safety` to count them, as it counts claims: today only `protocol` does.
