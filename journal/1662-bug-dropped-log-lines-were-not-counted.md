# 1662. Bug: dropped log lines were not counted

**Seen.** A review noted that a node whose log is not read drops lines, and that nothing then shows the gap.

**Fix.** Once the reader has caught up, the node logs how many it dropped. **Cost.** None. An abort still loses the lines that were waiting, though not its own message.

**Test.** `dropped_lines_are_counted_in_the_log`.
