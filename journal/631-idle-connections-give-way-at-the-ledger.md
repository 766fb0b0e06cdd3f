# Idle connections give way at the ledger

## The problem

A feed in a browser did not ask the ledger for its round, so members on a rejected log could keep it there. That was a choice ([560](560-feeds-ask-the-ledger.md)): a page cannot
close a connection, the ledger has 2,000, and among addresses with one each the newest gave way. So 2,000 open pages would have kept everyone from forcing.

## Options

| option | verdict |
|---|---|
| The oldest connection gives way. | It would close feeds and calls in progress, and keep connections that do nothing. |
| The longest idle connection of anyone gives way. | One address that holds all the rest, and keeps connecting, would close every honest connection between two of its calls. |
| **The same, unless some address has more than 16.** | Chosen. That address then gives way as before, with its idle connections first. 16 is the most that one feed uses. |

A connection is idle once it has had a call and has none in progress. One that has not spoken yet is not, or a burst of newcomers would push each other out before their
first requests. Members and followers do not use the rule: a request that crosses the closing gets no answer, and they promise an explicit refusal.

The test opens 2,050 connections from as many addresses, polls once on each, and then forces. Without the rule, that gets `overloaded`.
An attacker with 2,000 addresses can still keep a call open on each, which is the known issue about thousands of addresses.
