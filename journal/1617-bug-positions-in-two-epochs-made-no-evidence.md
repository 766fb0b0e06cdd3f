# 1617. Bug: positions in two epochs made no evidence

**Found by** a review ([821](821-signers-answer-for-256-headers.md)).

**Seen.** Given two pre-confirmations of one transaction from two epochs, `larkspur evidence` wrote no file. A follower wrote one that no verifier accepted.

**Cause.** Evidence was verified against one committee.

**Fix.** For this conflict, each claim is verified against its own epoch's committee, in Rust (`Evidence::verify_in`), Python and TypeScript. The file's format is unchanged.

**It names nobody, and no pair of claims can.** The later quorum may have signed a repeat. Or the later claim is honest, and retired keys forged the earlier one afterwards. Both give the same two files.
Online, the command still looks first for a fork within one epoch, which names the forgers in the second case.

**Test.** `a_second_position_in_a_later_epoch_makes_a_file_that_proves_it` replaces the known issue, which asked for names. The vectors have three cases.

**Cost.** A verifier of 0.2.0 says `wrong_epoch` of such a file.
