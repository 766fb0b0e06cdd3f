# Success for what did not happen

## The problem

Using the product as a merchant would showed four answers that looked right and were not.

- `submit --file pay.lktx` signed the file as a new payload, under a throwaway key, and printed `certified`. The payment was never sent.
- A pipe from a command that had failed gave empty input, which was sequenced.
- `echo 'withdraw 5' | larkspur submit` signed the newline, so payments called it malformed. `verify` then cut the payload at 60 characters, before an order's number.
- Payments gave a balance of 2^53 + 1 as a JSON number, which JavaScript reads as 2^53.

## The choices

| case | options | chosen |
|---|---|---|
| A signed transaction as the payload | Send it, or refuse. | Refuse, and name `--again`. Sending it would ignore `--key`, `--lifetime` and `--committee-only`. It goes by content, where the old check went by an argument's extension. |
| A line ending | Keep it, refuse it, or always trim it. | Trim only if the input is one line of UTF-8 with no control character but tabs. Always trimming would corrupt binary payloads: the number 10 in eight bytes is valid UTF-8, and ends in a newline. |
| Large amounts | Refuse deposits above 2^53, add a second field, or use strings. | Strings. A limit would change the outcomes of logs that exist, and a second field would leave the first one wrong. |

`--raw` turns the first two off, for programs that pass arbitrary bytes.

We looked for other 64-bit numbers that a user chooses and that we put in JSON. There are none: salts and expiries appear only inside ids and encoded transactions,
positions are strings, and a token's lifetime is at most a day.
