# Quotas

## Problem

A caller could [declare low priority](priorities.md), but an operator could not impose it, or limit a job that had gone wrong. A limit must hold for the whole cluster, although a caller's load can be on one node or on sixty.

## Enforcing a rate

| Option | Verdict |
|---|---|
| Refuse the requests beyond it | A refused batch leaves a gap in its session, so all later ones are refused and sent again. Retries would multiply the load. Used only for HTTP, which has no sessions. |
| Hold them on the node | They take the credit of other callers, and one that expires there must still be logged. |
| The client paces itself | It binds only clients that cooperate. |
| Delay the connection's credit | Chosen. Requests wait at the client, as in an overload, and expire there without effect. |

Credit is in bytes and a quota in requests. A grant pays for 20 ms of the node's share at the connection's last bytes per request, and whatever arrives beyond that is a debt, so a client gains nothing by overstating its sizes.
The credit that a connection had before the quota is free: 2 MiB of small writes would otherwise be a debt of minutes at 100 writes/s (computed).

## Dividing it

Equal shares would give a caller with one hot bucket a sixtieth of its quota. So each node reports its use twice a second, and the controller's leader answers with a max-min fair share. It stores nothing, and without quotas no report is sent.

The first version measured use as the tokens that a bucket had produced. A node whose share had just grown then refilled its larger burst, seemed saturated, and took half of the quota from the one that needed it:
in `QuotaTest`, a caller got 8,280 of 10,000 writes/s. Use is now the tokens that were both produced and taken.

## Measurements

`QuotaTest` runs four nodes' credit and shares in virtual time. Twenty connections get 20, 1,000 and 100,000 writes/s within 5%, and one busy node beside a light one over 90%.

On three processes with TLS and a busy machine, one run of `QuotaIT` took 3.48 and 3.46 s for 1,500 writes at 500 a second, and 2.66 s for 3,000 lookups at 1,000 a second. The ideal is 2.75 s for each.
The writes were slower because they cover the nodes unevenly, I assume; that was not traced. The cost of a quota at the main job's rate was not measured. Without any quota, a frame costs a few reads of one volatile field.
