# A gateway went by an operator's word that had ended

An independent test of cold starts at 5b947c8b gave the advised `weir go-on` while two nodes were late. Volumes with both copies on those two went on waiting.
One of the two then returned with older disks, while the gateways could not reach the controller for 2.5 s. The leader ended the word, but a gateway ended the logs by it, and 5 to 7 volumes served older bytes in each of three runs.

## The cause

[A restart ends the word](word-outlived-its-blackout.md) at the leader, and the restarted node answers fences as soon as the leader has accepted it. The gateway put that new answer together with its older copy of the word.

## The fix

When a log's end would rest on the word, the gateway keeps the answers that it has, and waits for the reply to a renewal that it has sent after them. Then it looks at the word again.
The leader knew of each restart before that node answered, so a word that still stands covers those answers.

| Option | Verdict |
|---|---|
| Count only answers from the incarnations that the gateway knows | The answer to a fence names no incarnation. That needs a new field, and a second rule until the upgrade is finished |
| The leader refuses an end that rests on an ended word | That needs a new field too |
| Go by the time of the lease's last renewal | Our first idea, and wrong. A late reply renews the lease without bringing the nodes, so these have a time of their own |
| **Look again after a later renewal** | Chosen. No message or record changes |

## What it costs

Each log that ends at a word waits for up to two renewals, which come every 0.4 s, and for as long as no leader answers. We did not measure that. Other logs end as before.

## What is left

By reading, two other uses of a word get no second look. `has_waited_out_silence` takes an excused copy for a failed one, which matters if a slot of the log's tail is also damaged on every copy that answers. And a holder of a credit's notes that has been given up at a word stays so after a restart. We tried neither.

## Test

`a_word_ends_at_a_restart_of_which_the_gateway_has_yet_to_hear` fails without the fix.
