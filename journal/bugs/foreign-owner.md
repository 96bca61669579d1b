# A gateway of another cluster was taken for a volume's owner (L8)

**How it showed.** An independent review found it at 6ad5a2e. An owner died, and a gateway of another cluster was started at its address. A client whose requests were being forwarded
then read and wrote that cluster's volume. In the same way, gateways and nodes stayed with another cluster's controller at a dead one's address.

**Cause.** Calls name a volume by its number and epoch, which are small counts that every cluster has.

**Fix.** Links between gateways, and from gateways and standbys to controllers, name the cell's store, [as links to nodes do](swapped-addresses.md).
A gateway that has not seen that store rejects the connection. A controller of another store answers that it is not the active one. It still looks
at `Join` and `Renew`, and refuses them, because that is how status learns of an empty or wrong store. After such a refusal, gateways and nodes
ask the next controller.

**Tests.** `a_gateway_of_another_cluster_at_a_dead_owners_address_is_not_taken_for_the_owner` and
`a_controller_of_another_cluster_at_the_address_of_a_dead_one_is_passed_over`.

**Cost.** That of the addressee. A process that has never been answered knows no store, and joins whichever cluster is at the addresses that it was
given. A cluster that was made from another's backup has the same store, and is not told apart.

**What failed.** Nothing was tried and given up.

**An independent review** read the fix, and found nothing new. The links of the directory and of commands still name no store, so they take another cluster's controller at a dead one's address for their own.
