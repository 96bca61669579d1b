# An undeleted volume's clients were disconnected when it changed threads (W7)

**How it showed.** An independent review found it at 6ad5a2e. After `undelete`, each move of the volume to another of a gateway's threads ended its connections.

**The cause.** A move passed on the record with which the route had first been made. If the gateway had adopted the volume while it was deleted, that record
said so for ever. Any other change since, such as a cap or a policy, was missing from it too until the next grant.

**The fix.** A route keeps the whole record with the highest revision (`gateway/ownership/limits`), and a move passes that on.

**Test.** `the_client_of_an_undeleted_volume_stays_connected_when_the_volume_changes_threads`.

**Cost.** None.

**An independent review** read this for records that arrive out of order, and for a gateway that learns of the deletion only from an eviction. It found nothing.
