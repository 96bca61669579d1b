# A drain said to erase a node that had data

An independent test at 4c34823a put the store back during a drain, to a time when the same node had been empty. `node drain --wait` succeeded with up to 123 MiB on the node. `node replace` erases on the same word.

## The cause

The command read status, which any leader answers from any store, so that an operator can see what is wrong.

## The fix

The wait uses `GetSavedStatus`, which only a validated store answers, and only with what is saved. The reply also names the nodes that some credit still covers, since gateways may have put pieces there that status does not count.
A disk's drain needed no change, because the node itself reports what a disk holds. The test is `a_store_that_has_gone_back_does_not_say_that_a_node_is_empty`.

## What it cost

There is one more call. Under a leader of an earlier release, `node drain --wait` and `node replace` are refused before they begin. A drain without `--wait` still works there.

## What was rejected

The command could have looked for the warning `store_unvalidated`. That leaves out unsaved state and credit, and makes safety depend on a warning.
