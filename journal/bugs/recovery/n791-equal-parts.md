# N791: a correction waited for a blob that repair counted twice

After drains and a wiped node, a correction waited for a blob that "no reachable node" had, while `status` showed two copies of everything. It was seen once.

Two checkpoints can have a part with equal content, such as idle flows, on different nodes. Repair counted the first holders of both references. A reader asked
only those of its own reference, and the *additional* holders, which exclude every node that a manifest names. So once its own two were gone, neither acted.

`LocateBlob` now returns what repair counts, through one function. Reporting such copies as additional would have cost every inventory a search of all manifests for each blob.

The cause was found by reading, and `part_whose_holders_are_gone_is_read_from_those_of_equal_content` fails without the fix. The original run was not reproduced.
