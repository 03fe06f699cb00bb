# Telling the blob store from an empty directory

## Problem

"No marker" meant "no history". A node with an empty mount point served an empty Iceberg table. As the controller's leader, it published a new
table on its own disk, and all replicas then deleted their WAL.

## Options

| Option | Outcome |
|---|---|
| Compare `blob.location` between nodes | The strings are equal when only the mount is missing. |
| One identity object per store | Clusters share a location, and a new cluster restores from a lost one's. The identity is per cluster. |
| The first leader creates it | That may be the node with the wrong directory, and two leaders could bless two stores. |
| Check at startup | A volume can be unmounted later. |
| A claim, a controller entry, then the identity | Chosen. |

The entry makes the choice unique, and the identity lets nodes verify it without a controller. The evidence for a claim is the records that
nodes already wrote under `members/`, so no call was added. The claim waits for the first table, because a sole seed is its own majority.

## Cost

A read that succeeds needs no check, since names are unique. With S3, an upload, a listing or a lookup of a missing object costs one more HEAD request, and
a deletion two. With a directory each costs two `stat` calls, because a volume can also return between the request and the check.

## Copies

A complete but outdated copy of the store has the identity too. That [lost data](bugs/outdated-store-takes-commits.md), and led to generations.

## Details in release 0.4.0

### Identity

A cluster's store holds its identity, `clusters/CLUSTER_ID/`. A node that does not find it, as with an empty mount point, a mistyped
prefix or another cluster's store, treats the store as down and logs `is not the blob store of this cluster`. It checks with every upload,
deletion, listing and lookup of a missing object, and carries on as soon as the volume is mounted.

The controller creates the identity once, with the first table or restore. It chooses only a store in which a majority of the nodes has
registered, and which holds the newest commit of every table. To move a store, stop the nodes, copy all objects, and delete `clusters/` from the old copy.

An outdated copy, as on a stale mount or an asynchronous replica, counts as down too, and the node logs `is an outdated copy`. For this the controller writes a new
*generation* object before each commit and restore. Its other nodes look for that object, so a leader that alone has a fresh copy hands over. Tasks and tiering check the newest
generation; reads on a node outside the controller learn it within 10 s. A store with that generation also counts as the cluster's if it has lost its identity, which the controller's next leader writes again.

A node of the controller that cannot use its store votes against a leader with another `blob.location`, and otherwise abstains. After an upgrade from a release without generations,
the first one requires the newest commit of every table; until then the controller's leader logs `lacks commit`.
