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
