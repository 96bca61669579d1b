# 1,000 machines with standbys
<!-- The aim, and how near we are: eight cells on 1,000 machines as the guides deploy them, with a lost node, a lost rack and a blackout -->

## The question

Do eight cells, each with three controllers and five members of etcd, and a directory of three, start while their guests wait, lose a node and a rack, heal within their stated bounds, and give every block back?

One machine cannot answer it. What ended [the first try](connection-storms.md) was the cost of a thousand machines' connections to a controller that has one core, and only separate machines have that.
`scripts/many_cells` makes the run. It is rehearsed on one machine, and then on 64 hosts, where the 43 machines of the controllers, etcd and the directory have a host each and the others share 21.
