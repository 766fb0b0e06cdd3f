# 841. Operators sign with their own command

## Who signs a plan

| option | outcome |
|---|---|
| The running member, when its admin port is asked | That port has no credentials, and monitoring reaches it. Whoever reached a quorum of them could replace the committee. |
| The command alone, with the key file | An acceptance would not show that any process has the keys, or has caught up. |
| **The command, after it has asked the member** | Chosen. The member checks that it is ready, and returns its nonce (N8). It answers only for a plan that its own key has signed. |

`sign` needs the digest that `show` printed, so a file that is swapped between the two is not signed.

## Two guards

- An operator can approve a plan that gives its own name to somebody else's key, and take it for a rotation. So that needs `--give-up-seat`.
- The protocol needs only a quorum of acceptances, but a member that has not accepted may use up a fault from the start. So `submit` wants all of them, unless it is given `--quorum`.

## Keys that are not in files

A client for each secrets manager would add a dependency for each. All of them have a command that prints a secret, so `key_command` runs one, and `--print-secret` feeds one.
A systemd credential is a file, and needs no code of its own.

## Plans are not stored

A member holds a plan in memory. One leader that has it is enough, and submitting again is safe.
