# 3352. Bug: `wallet export` called paid keys unpaid

**Found by** an independent tester, in two ways. In both, the answer that allows a payment was the default.

**A missing note.** A volume was rolled back, and exported from a shell without the service's `XDG_STATE_HOME`. A note that could not be read counted as one of length 0, which no tally is behind, and a snapshot keeps its inodes.
Now only a note that is exactly as long as the tally is evidence. A shorter one is not: the shell that made the wallet has its own, of length 1. Nor is that of a wallet with no key. A note that exists and cannot be read is an error.

**A garbled list.** Spreadsheets and database shells quote and pad a column. The line was then a key that the wallet had never seen.
Now such a line is `unknown` if it has quotes, padding, an outer separator or an invisible character, is a rounded number, or is too long for a key. So is one of which any run of columns matches a key of the wallet's, apart from case, punctuation and leading zeros.
Of 84 variants of two lists, one still passed a paid key for a new one: its accents were decomposed. Those are doubted too.

| option | verdict |
|---|---|
| Trim and unquote each line | A key could have any bytes, so this guesses, and could report the wrong key. |
| Never call a listed key unpaid | The user would have to pay for some other word, with the same result. |
| **Doubt the lines that may be garbled, and say why** | Chosen. |

**Tests.** `export_knows_a_directory_that_is_where_it_was_made`, which had expected trust with no note at all, and `export_calls_no_line_unpaid_that_may_stand_for_a_paid_key`.

**Cost.** A new key that differs from an old one only in case or punctuation is `unknown`, and its owner must decide. A wallet that could keep no note needs `--newest`.

**Left.** A snapshot that takes the note back too still passes for the original, as `known_issue_export_trusts_a_snapshot_of_the_whole_machine` shows. Only a search of the log could tell, and we have not built one.
